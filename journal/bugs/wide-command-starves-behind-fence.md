# Job commands could starve a command on a wide prefix

- **Found by:** a model reading the fence of administrators' requests.
- **Symptom:** in a simulated cluster in which a job starts during each of its handshakes, every attempt of a `grant` on `job/` was refused.
- **Cause:** an admitted request supersedes each overlapping one whose connection is older, and nothing ordered the retries.
- **Fix:** a caller that is refused twice for one prefix gets a reservation. Until its next attempt, or for 3 s, other overlapping requests are refused and retry.
- **Cost:** job commands under that prefix wait for as long.
- **Test:** `TestWideAdminRequestIsNotStarvedByJobs`.
