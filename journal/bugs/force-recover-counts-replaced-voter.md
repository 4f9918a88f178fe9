# A forced recovery takes the word of a replaced voter

- **Found by:** a model as tester.
- **Symptom.** kv1 is down, `member replace kv1 kv4` times out, and the leader completes it, so the cluster file lists four voters. Later kv1 returns, kv2 loses its disk, and both are cut off from kv3 and kv4, which serve.
  `member force-recover` continues the log of kv1. Both stores confirm commits, and all since kv1 went down are lost. The command of release 0.9.0 refuses.
- **Cause.** `checkReports` counts kv1 as an answering voter, and takes its log as the only evidence that kv4 has no vote. Its test that the silent members are no majority counts both kv1 and kv4, so two of four pass, although they are two of the store's three.
- **Test:** the scenario of this name.
