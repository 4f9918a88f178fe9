# `force-recover` was refused if it followed the members' start at once

- **Found by:** a model following "Undo a restore" in release 0.9.0.
- **Symptom:** the command exited with 2, a final error, and "try again in a few seconds".
- **Cause:** a member accepts only after some seconds without a leader, and the command took every refusal for final.
- **Fix:** it repeats all its checks and the request while a member gives that refusal, and exits with 75 at its timeout. A member that awaits nobody has another message, which stays final.
- **Cost:** another refusal is reported up to a few seconds later. Members of 0.9.0 have one message for both cases, so there it can take the whole timeout.
- **Test:** `TestForceRecoverWaitsForMemberThatHasJustStarted`.
