# A waiting `rootcast lock` that gets SIGTERM blocks the lock

- **Found by:** a model testing the clients of release 0.10.0.
- **Symptom:** Its key stays, so the free lock is unavailable for up to `--ttl` and 7 s.
- **Cause:** `runProgram` catches signals only after the wait for the lock (internal/cli/leaserun.go), so the command dies without revoking its lease.
- **Fix:** it catches them from the lease's grant on. A stop signal ends the wait and revokes the lease, and the status is 128 plus the signal's number.
- **Cost:** none.
- **Test:** `TestLockCommandServesContendersInOrder`, and the scenario of this name.
