# Large commits take seconds while small ones saturate the members (open)

- **Found by:** a model testing large commits under overload.
- **Trigger:** 3,000 callers repeat commits of 20 small puts, while 10 puts of 200 KB start each second.
- **Symptom:** the large puts took a median of 3.4 to 7.4 s, against 1.4 s with release 0.9.0, and 10 ms beside 200 callers. In one of two runs, 19 of 120 timed out at 10 s.
- **Likely cause, not confirmed:** `Stager.observeProgress` takes the time from a large entry's commit to its apply as that commit's own work, up to 1 µs a byte. That time includes the backlog of small commits before it. The next large commit then pauses for about six times as long.
- **Test:** the scenario of this name, which is expected to fail and runs only by name. It fails if a put does, or if the median exceeds 2 s, as in eight of ten runs on four shared cores. The ten medians were 0.7 to 7.1 s, with up to 35 failed puts. On 14 cores it passed six of six runs, so it limits itself to four.
