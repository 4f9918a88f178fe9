# A second SIGTERM ended the step of a checkpoint

- **Found by** a model testing the fixes of `lease run`. If `lease run` and `exec` were nested, or SIGTERM went to the process group of `lease run`, the step that the program's handler started died of SIGTERM.
- **Cause.** The program and the inner command got the signal together. The handler started its step before the inner command scanned `/proc`, and the first scan signalled every process.
- **Fix,** for nested commands. A command holds a record lock on its `/proc/PID`. An outer command signals it by its ID, and leaves its tree to it until SIGKILL.
- **Cost and limits.** If the two commands have different mounts of `/proc`, the signal is repeated.
- **Still open** (`broadcast-sigterm-kills-checkpoint-step`): a signal to the group of `lease run`, or to every process of a job. The kernel keeps no record of a handled signal.
- **Failed attempt** (c7f9981). An idle shell in the group detected a signal to the group, which was then not repeated. But a signal to a list of processes reaches that shell too, and a model testing the change showed that the processes that the list lacked got no SIGTERM. That is worse than a second one.
- **Rejected.** A cutoff at the command's own signal only narrows the race. A process group for the program would take the terminal from it.
- **Test.** `TestProgramGetsOneSIGTERM` in test/e2e.
