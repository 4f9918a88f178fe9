# A Go client's own commits made its lease expire

- **Found by:** a model testing the Go client.
- **Symptom:** while 1,000 goroutines put 1 MiB each, the same client's lease of 10 s expired on a healthy store.
- **Cause:** at the limit of 64 MiB in flight, a renewal backed off like any call, and the commits took all space that became free.
- **Fix:** `Renew` and `Pin` have a limit of 128 MiB, which other requests cannot reach.
- **Cost:** a type switch for each request.
- **Test:** `TestRenewalsPassTheLimitOfRequestsInFlight`.
