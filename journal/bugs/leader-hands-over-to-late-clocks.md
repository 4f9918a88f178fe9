# A leader with the right clock hands over to followers whose clocks are behind

- **Found by:** a model as tester, once. It is a regression of the [handover for a wrong clock](leader-with-wrong-clock-stops-job-commands.md).
- **Symptom.** Both followers' clocks are five days behind. The leader hands over, and `job start` exits with 2.
- **Cause.** The ranking counted a clock as valid if it was before a certificate's expiry, and ignored the start. So the majority decided.
- **Fix.** Members report `certificate_start`. A clock before the latest one ranks as invalid.
- **Test:** `TestLeaderHandsOverOnlyToBetterClock`.
- **Limit.** If all members' certificates are older than the error, the majority still decides, and its leader refuses a newer certificate of an administrator.
