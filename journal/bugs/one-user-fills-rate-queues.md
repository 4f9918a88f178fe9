# One user's rate-limited commits make a user without a rate fail with "0 commits ... wait for its rate limit"

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** no fault. A user has a rate of 2 on `array/1/`, and 200 jobs below it. Their 800 callers on one broker put values of 34 kB. Another user, who has no rate, puts 40 kB.
- **Symptom:** exit 75, `overloaded: 0 commits of user 5002 already wait for its rate limit`. The puts that succeeded took 3.5 to 4.4 s.
- **Cause:** internal/server/ratequeue.go:164 gives a share of the 4 MiB to each queue, and a user has a queue for each set of written grants. An empty queue always passes, so 128 of them exceed the total. Every restricted commit above 32 KiB needs a queue, with or without a rate (`needsReservation`), and is then refused.
- **Fix:** the queues' bytes are counted by user, and a user without a waiting commit always passes. Only a refusal by a rate now starts queueing, not any `ErrOverloaded`.
- **Test:** `TestQueuesOfOneUserLeaveMemoryForAnother`, `TestRefusalByRateDiffersFromOtherOverload`, and the scenario of this name.
