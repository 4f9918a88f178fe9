# Two promoted spares refuse a forced recovery

- **Found by:** a model as tester.
- **Symptom.** Twice, one of three voters is removed, the leader promotes the spare, and a new spare is added. After a power loss with one voter down, `force-recover` says that the voter count may be as low as 1. Release 0.9.0 accepts it.
- **Cause.** `recordLostVotes` [creates `NAME.removed` for each spare](force-recover-misses-removed-spare.md). Only a command that names the promoted spare deletes it, and that needs a leader.
- **Fix.** A completed `member add` or `replace` deletes the records of all voters, as a repeated `member add` of each would. A completed removal creates its records again, in case such a command ran beside it.
- **Cost that stays.** With two spares during a removal, which failovers both promote before the next such command, a recovery needs all three voters (seen). An empty member counts.
- **Test:** the scenario of this name.
