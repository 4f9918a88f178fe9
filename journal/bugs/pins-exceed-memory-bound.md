# Pins retained four times their limit

- **Found by:** a model testing memory bounds.
- **Symptom:** With commits that mix a large value and 5,000 small keys, 18 pins retained 4.4 GiB instead of 1 GiB.
- **Cause:** A pin's charge came from a sample of four keys of each update, which almost never had the large value.
- **Fix:** The builder lists the manifests and chunks that it replaces, with the generation that created them. Each is charged exactly, to the pins from that generation on. Paths are still sampled.
- **Cost:** One list entry for each replaced large value.
- **Tests:** `TestPinsAreChargedForEveryLargeValue`.
