# A learner that was added again counts in every forced recovery

- **Found by:** a model as tester.
- **Symptom.** A learner gets a new address by `member remove --deny` and `member add --learner`. While it is down, `force-recover` refuses with two of three voters running, although the log has the file's members and roles.
- **Cause.** Only a promotion deletes `NAME.removed`, and `matchesClusterFile` is false while any listed member has that record.
- **Fix.** That comparison ignores the records. A removed voter already lowers the bound on the voters, and the enumeration passes without the condition.
- **Test:** the scenario of this name.
