# A trial on one failed voter's machine stops the live majority, also after the trial has ended

- **Found by:** a model testing the fixes of release 0.10.0.
- **Trigger:** kv3 is emptied, and bootstrapped with t1 and t2 under the same CA. No file of kv1 or kv2 changes, and no broker accepts the trial. It runs for 5 s. kv3 then starts empty, with the live store's file.
- **Symptom:** Both log "the member's store was replaced", and no put succeeds in the 20 s after the trial. Their remedy is `force-recover`, which invalidates all tokens.
- **Cause:** internal/member/recovery/announcer.go:53 calls any serving bootstrap of several voters current. `ObserveGeneration` (rejoin/generation.go) then marks each intact disk as damaged, durably, on the word of one voter.
- **Fix:** The trial no longer starts. A provisional member withholds its confirmation while a voter of a running store, which has it as a voter too, dials it (recovery/bootstrapcheck.go). It first listens for 0.5 s; such voters redial every 0.1 s.
- **What remains, and why:** If no live voter reaches that machine before the confirmation, the trial serves, and stops the live store when they meet. [No rule can undo that stop safely](../bootstrap-replacement.md#why-a-stop-is-final).
- **Test:** the scenario of this name, and `TestVoterOfRunningStoreConfirmsNoBootstrap`. `TestBootstrappedStoreStopsOmittedMembers` now cuts the omitted members off during the bootstrap.
- **Cost:** a bootstrap of several voters starts up to 0.5 s later. One that omits running members waits until they are stopped or denied, as the manual already required.
