# A broker outage shorter than `--ttl` failed a job

- **Found by** a model testing `rootcast exec`. An outage of 24 s failed a job with a `--ttl` of 30 s.
- **Cause.** The outage can begin a third of the TTL after the last renewal.
- **Fix.** The launcher's lease has 1.5 times `--ttl`.
- **Cost and limits.** A dead node fails its job after 30 to 45 s by default, in place of 20 to 30 s.
- **Test.** `TestExecLeaseCoversAnOutageOfTTL` in test/e2e.
