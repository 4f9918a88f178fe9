# A trial on one failed voter's machine stops the live majority, also after the trial has ended

- **Found by:** a model testing the fixes of release 0.10.0.
- **Trigger:** kv3 is emptied, and bootstrapped with t1 and t2 under the same CA. No file of kv1 or kv2 changes, and no broker accepts the trial. It runs for 5 s. kv3 then starts empty, with the live store's file.
- **Symptom:** Both log "the member's store was replaced", and no put succeeds in the 20 s after the trial. Their remedy is `force-recover`, which invalidates all tokens.
- **Cause:** internal/member/recovery/announcer.go:53 calls any serving bootstrap of several voters current. `ObserveGeneration` (rejoin/generation.go) then marks each intact disk as damaged, durably, on the word of one voter.
- **State:** open.
- **Test:** the scenario of this name, which is expected to fail.
