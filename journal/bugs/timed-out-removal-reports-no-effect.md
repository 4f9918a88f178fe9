# A change of the members that times out reports that it had no effect (open)

- **Found by:** a model as tester.
- **Symptom.** `member remove kv2 --timeout 190ms` exits with 75, which command-line.md defines as no effect. But kv2 is removed, and the store has two voters.
  `member add` of a machine that has not started also exits with 75 at its timeout, and leaves a learner in the store. Both messages do say to repeat the command.
- **Cause.** `Client.completeChange` returns `CodeUnavailable` at every timeout, even after an attempt that was proposed or had an unknown outcome.
- **Test:** the scenario of this name, which is expected to fail.
