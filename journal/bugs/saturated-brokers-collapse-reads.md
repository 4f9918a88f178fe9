# Reads collapse while the brokers' machines stay saturated (open)

- **Found by:** a run of `jobs` at the target load on 12,100 brokers, in which each relay shared 8 vCPUs with 109 leaves and their clients.
- **Symptom:** completed reads fell from 8M offered to 1.8M a second within a minute, and stayed there while the members were a third idle. No answer was wrong, and the store recovered as soon as the load fell.
- **Seen there:** leaves changed parents 657,000 times, each with a TLS handshake and the loss of their cache, and each relay got 0.4 cores. Over 20 s, release 0.9.0 completed fewer reads than 0.10.0; it was not run for longer.
- **Causes:** [two reproduce](../saturated-relays.md). Leaves moved among equally starved relays. And a relay gets no more CPU time than each leaf on its cores, so its reads occupy all 1,024 workers of the generator.
- **Fix:** only for the first: the silence after which a broker moves doubles while it recurs. A higher priority for relays was tried for the second.
- **Tests:** `TestLeavesOfStarvedRelaysKeepReadingAndRarelyMove`, and for the second cause the scenario of this name, which is expected to fail and runs only by name. [where-the-time-goes.md](../where-the-time-goes.md#what-stands-in-the-way) has the large run.
