# Interrupted removals make a forced recovery refuse

- **Found by:** a model as tester. Release 0.9.0 does not have it.
- **Symptom.** Two of three voters fail, and `member remove` of each is interrupted while it finds no leader. With one of them started empty, `force-recover` refuses, although no member was removed.
- **Cause.** `removeMember` creates `NAME.removed` before any leader has answered, and a signal skips the deletion that follows a failure.
- **Fix.** The command creates the record once a leader has answered a read. It still precedes the removal.
- **Cost.** One more request. A command that is interrupted after that answer leaves the record, since the removal may have happened.
- **Test:** the scenario of this name.
