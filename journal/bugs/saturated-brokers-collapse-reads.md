# Reads collapse while the brokers' machines stay saturated (open)

- **Found by:** a run of `jobs` at the target load on 12,100 brokers, in which each relay shared 8 vCPUs with 109 leaves and their clients.
- **Symptom:** completed reads fell from 8M offered to 1.8M a second within a minute, and stayed there while the members were a third idle. No answer was wrong, and the store recovered as soon as the load fell.
- **Cause:** not isolated. Leaves changed parents 657,000 times, each with a TLS handshake and the loss of their cache, and each relay got 0.4 cores. Over 20 s, release 0.9.0 completed fewer reads than 0.10.0; it was not run for longer.
- **Test:** none yet. [where-the-time-goes.md](../where-the-time-goes.md#what-stands-in-the-way) has the run.
