# `rootcast lock` that starts during an outage exits with 3, with or without `--timeout`

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** an ordinary fault. Two of three members pause for 12 s, and `lock` starts just afterwards.
- **Symptom:** both exit with 3 ("outcome unknown"), the first after 10 s. Neither program ran. A script that retries on 75 gives up, and cannot tell this from its program's status 3.
- **Cause:** internal/cli/leaserun.go:58 grants the first lease under the default timeout of 10 s, before internal/cli/lock.go:39 lifts that. It also passes on the grant's unknown outcome, although an unused lease has no effect. `acquireLock` handles both only for a replacement lease.
- **Fix:** without `--timeout`, the dial, the grant and the renewal before the program's start have no deadline. A grant with an unknown outcome is repeated, and is retryable at the deadline, also in `lease run` and `exec`.
- **Cost:** `lock` with a mistyped endpoint waits, and says so after 10 s.
- **Test:** the scenario of this name.
