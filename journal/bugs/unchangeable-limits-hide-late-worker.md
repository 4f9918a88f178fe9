# A late worker of a process that can hold no mark gets only SIGKILL (open)

- **Found by:** a model that fixed [the case of real limits](unmarked-responder-hides-new-workers.md).
- **Trigger:** a worker is forked at the instant of its parent's SIGTERM. The parent has another user or group, so the launcher may not change its limits, or it has a real `RLIMIT_RTTIME` and an `RLIMIT_RSS` below 16 MiB.
- **Why it stays:** that orphan and another process's step have the same parent, limits and start time, to the kernel's 10 ms. Signaling both kills checkpoints, and stopping the tree [bred worse bugs](../sigterm-without-stopping.md).
- **Test:** the scenario of this name, which is expected to fail.
