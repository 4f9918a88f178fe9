# SIGTERM to every process of a job ends the step of its checkpoint

- **Found by** a model testing the fixes of `lease run`.
- **Cause.** The command and its program get SIGTERM together. The handler starts a step before the command forwards its own signal, which then reaches both.
- **Why no rule is right in both cases.** The command must forward a signal that only it got, and must not forward one that the program got too. It cannot tell them apart:
  - `siginfo` names the sender, but not the other targets. Slurm and systemd signal each process by its ID, in any order and with any delay, so the program's signal may precede the command's or still be to come.
  - Linux keeps no record of a handled signal. A child that a handler started looks like one that the program started just before.
- **Failed attempt** (c7f9981). An [idle process in the group](second-sigterm-kills-checkpoint-step.md) proves only that it got the signal itself. Processes that the sender omitted then got none.
- **Rejected.** `ptrace` sees each delivery, but excludes debuggers and set-user-ID programs. Kernel tracing needs privileges. Sparing recent processes leaves new workers running until SIGKILL.
- **Test.** The expected failure `broadcast-sigterm-kills-checkpoint-step`.

This is now [a stated limit](../inherent-limits.md).
