# `member add --spare` fails once the spare is promoted, and advises removing the new voter

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** an ordinary fault. kv1 has been dead for `--spare-delay`. `member add kv4=ADDRESS --spare` times out before kv4 is installed. kv4 starts, the leader promotes it, and the operator repeats the command, as its error says.
- **Symptom:** exit 2, `member "kv4" is a voter: remove it, and add it again as a learner or a spare with an empty data directory`. That advice would erase one of the three working voters. The file keeps kv4 as a spare and kv1 as a voter.
- **Cause:** `addMember` (internal/member/adminserver/change.go:155) cannot tell a promoted spare from a voter that the operator wants to demote.
- **Fix:** The leader takes a voter as the result of adding a spare. The command says so, and records the roles. It still fails, without that advice, if its argument is only the name of a listed voter.
- **Test:** the scenario of this name, and `TestPromotedSpareCompletesItsAddition`.
- **Cost:** `member add NAME=ADDRESS --spare` exits with 0 for any voter, and prints that it is one.
