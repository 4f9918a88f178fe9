# A second SIGTERM ended the step of a checkpoint

- **Found by** a model testing the fixes of `lease run`. If `lease run` and `exec` were nested, or SIGTERM went to the process group of `lease run`, the step that the program's handler started died of SIGTERM.
- **Cause.** The program and the inner command got the signal together. The handler started its step before the inner command scanned `/proc`, and the first scan signalled every process.
- **Fix.** A command omits the processes that have another sender. The kernel keeps no record of a handled signal, so each sender needs its own evidence:
  - A command holds a record lock on its `/proc/PID`. An outer command signals it, and leaves its tree to it until SIGKILL.
  - `lease run` keeps an idle shell in its group. If that has had SIGTERM within the last second, so has the group.
- **Cost and limits.** One more process for each `lease run`. Without `/bin/sh`, or if the two commands have different mounts of `/proc`, the signal is repeated. If the shell alone gets SIGTERM within a second before the termination, the group gets only SIGKILL.
- **Still open** (`broadcast-sigterm-kills-checkpoint-step`). After a signal to the group, a step in a new group looks like an earlier descendant, which must get SIGTERM. And `exec` cannot learn that a scheduler has signalled its ranks: no sentinel can join their sessions.
- **Rejected.** A cutoff at the command's own signal only narrows the race. A process group for the program would take the terminal from it.
- **Test.** `TestProgramGetsOneSIGTERM` in test/e2e.
