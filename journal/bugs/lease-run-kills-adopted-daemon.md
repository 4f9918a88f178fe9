# `lease run` and `exec` terminated a daemon of their caller

- **Found by** a model testing the fixes of `lease run`. After `service & exec rootcast lease run ...`, the service detached and was terminated with the program.
- **Cause.** A subreaper also adopts the orphans of the children that it has inherited, and the kernel does not record an orphan's first parent.
- **Fix.** A command that starts with children lowers `RLIMIT_LOCKS`, and ignores adopted processes that have a higher value. An environment variable would not do: `env -i` removes it, and it is unreadable in a process that is not dumpable.
- **Cost and limits.** Only in that situation: `ulimit -x unlimited` fails in the program, and an orphan whose limit a privileged process has raised is not terminated.
- **Test.** `TestLeaseRunTermination/unrelated_daemon` in test/e2e.
