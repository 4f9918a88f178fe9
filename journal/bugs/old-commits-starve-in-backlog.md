# The oldest commits failed while a backlog drained

- **Found by:** a model that paused all members for 4 s at about 70% of their capacity. 379 commits failed at their deadline of 10 s, while newer ones succeeded within 1.5 s. All 379 had an unknown outcome, and 355 were applied.
- **Cause.** A broker refused every attempt that had queued for 1.5 s, and the retry went to the end of the queue. While the backlog was longer than that, each attempt succeeded by chance, whatever its call's age.
- **Fix.** An attempt may queue for three quarters of its timeout, which the client doubles after each such refusal. A retry whose first call is still open passes the queue. [overload-0.10.0.md](../overload-0.10.0.md) has the measurements and the limit.
- **Tests.** `TestCommitWaitsForThreeQuartersOfItsTimeout` and `TestRetryOfForwardedCommitPassesTheQueue` in broker. The first replaces a test that required a refusal after 1.5 s whatever the timeout.
