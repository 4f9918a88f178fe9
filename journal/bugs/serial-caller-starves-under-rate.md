# Under a rate, a serial caller gets one commit for each cycle of the busy brokers

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** plain use. One user has `--rate 5000`. Ten brokers have 200 callers each. An eleventh has one serial caller, with a timeout of 60 ms.
- **Symptom:** 90% of its puts fail with `ErrOverloaded`, and 2 a second succeed. With a timeout of 10 s, it makes 858, 288 and 7 commits a second beside 1, 3 and 10 busy brokers. With 30 ms, it makes 5 beside 3.
- **Cause:** internal/server/ratequeue.go:247-252 reserves only the one commit that waits. internal/platform/flow/ratelimit.go:39-48 schedules it behind a turn of at least 10 ms for each busy broker. Each reply with a delay extends `endTimes` (ratequeue.go:265), so the broker never sends directly again.
- **Fix:** a reservation that is shorter than a turn precedes the turns, and the turns yield the burst that unreserved commits have used. See [rate-reservations.md](../rate-reservations.md).
- **Test:** `TestSerialCallerPrecedesTheTurnsOfBusyBrokers`. The scenario of this name has a timeout of 60 ms, so it runs only by name.
