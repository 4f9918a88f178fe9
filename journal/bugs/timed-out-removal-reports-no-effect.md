# A change of the members that times out reports that it had no effect

- **Found by:** a model as tester.
- **Symptom.** `member remove kv2 --timeout 190ms` exits with 75, which command-line.md defines as no effect. But kv2 is removed, and the store has two voters.
  `member add` of a machine that has not started also exits with 75 at its timeout, and leaves a learner in the store. Both messages do say to repeat the command.
- **Cause.** `Client.completeChange` returns `CodeUnavailable` at every timeout, even after an attempt that was proposed or had an unknown outcome.
- **Fix.** After such an attempt, an edit of the cluster file, or a removal whose denial then fails, the outcome is unknown, and the status is 3.
- **Test:** the scenario of this name, and `TestTimedOutChangeIsRetryableOnlyWithoutEffect`. Tests that expected 75 from a waiting `member add` now expect 3.
- **Cost.** A script that repeats these commands on 75 must also do so on 3.
