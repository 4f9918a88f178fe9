# `list` of one key was refused above 140 commands a second

- **Found by:** a model testing the command line as a restricted user.
- **Symptom:** after 2,048 `list` commands in 15 s on a busy store, the next exited with status 75.
- **Cause:** the command always opened a snapshot handle, whose pin outlasts the process by 15 s.
- **Fix:** without `--at`, it uses `Session.List`, which pins only for a second page or a large value. An empty read precedes that: the listing's context has no deadline, so alone it reported a version that never came as "no reply".
- **Cost:** the token of a one-page `list --json` stays readable for the documented 10 s, in place of 15 s.
- **Test:** `checkListWithoutPin`.
