# A signal killed `lease run` while it revoked its lease

- **Found by** a model testing `rootcast lease run` with a broker that was paused at the program's exit. The program's status was lost.
- **Cause.** The command stopped catching signals before the revocation.
- **Fix.** They stay caught until the lease is revoked and the session is saved. SIGINT, SIGTERM or SIGHUP cuts the wait for the revocation to 5 s.
- **Cost and limits.** In an outage, the command outlasts such a signal by that time.
- **Test.** `TestSIGTERMAfterLastExitKeepsStatus/lease_run` in test/e2e.
