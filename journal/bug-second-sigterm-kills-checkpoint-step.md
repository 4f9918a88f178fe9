# A second SIGTERM ends the step of a checkpoint (open)

- **Found by** a model testing the fixes of `lease run`. If `lease run` and `exec` are nested, or SIGTERM goes to the process group of `lease run`, the step that the program's handler starts dies of SIGTERM.
- **Cause.** The program and the inner command get the signal together. The handler starts its step before the inner command scans `/proc`, and the first scan signals every process.
- **Fix.** None. Two were considered, and neither was implemented:
  - A cutoff taken when the command receives the signal only narrows the race. It would also withhold SIGTERM from the new children of a program without a handler.
  - The outer command could leave the inner command's subtree to it until SIGKILL. That needs a way to identify the inner command, and does not cover a signal to the group.
- **Workaround.** Start such steps with SIGTERM ignored.
