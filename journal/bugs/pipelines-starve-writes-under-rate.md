# Under `grant --rate`, short Redis pipelines make writes fail although their turn is under 1 s away

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** plain use. A user with `--rate 100` keeps 8 pipelines of 10 `SET`s, and one single `SET`, in flight on two brokers. That is a backlog of 0.8 s; the timeout is 4 s.
- **Symptom:** 10 to 13% get `TRYAGAIN overloaded`, and so do 23 of the 36 single `SET`s. The total rate stays 100.
- **Cause:** a reservation covers about 10 ms of the rate (internal/platform/flow/ratelimit.go:47), here one turn. internal/server/ratequeue.go:229 releases a merged commit of 10 calls against that one turn. The leader charges all 10, and so refuses the commits that were released after it. Those lose their position in the queue, repeatedly, until their deadline.
- **Fix:** a broker reserves whole commits, and sends one only if its reservation covers all its writes. See [rate-reservations.md](../rate-reservations.md).
- **Test:** `TestMergedCommitWaitsForAllOfItsTurns`, and the scenario of this name.
