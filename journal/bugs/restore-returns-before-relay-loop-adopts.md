# `restore` returned while a relay's loop still served the replaced store

- **Found by:** a model testing recovery and restores.
- **Symptom:** Right after the command, a relay with 8 loops answered an old token with a discarded value.
- **Cause:** Each loop has its own parent and answers surveys under the relay's name. The first answer counted for all.
- **Fix:** An answer has its loop's index and the number of loops. A relay has answered once all have, for `restore`, `force-recover` and `status --brokers`.
- **Tests:** `TestRelayHasAnsweredOnlyWhenAllItsLoopsHave` and `TestRestoreWaitsForEveryLoopOfRelay`.
