# With `hidepid`, `lease run` terminated a set-group-ID child of its caller

- **Found by** a model testing `lease run`, as a lead. After `service & exec rootcast lease run ...`, the service ended with the program.
- **Cause.** The list of inherited children omitted hidden ones, and matched by a start time that is unreadable once a child hides. The [limit marker](lease-run-kills-adopted-daemon.md) of such a process is unreadable too.
- **Fix.** The list includes hidden children. A child matches by its ID alone, and leaves the list when it is reaped.
- **Cost and limits.** With `hidepid` and inherited children, the start probes the IDs that were allocated since the caller's own. A hidden set-group-ID *orphan* of an inherited child is still terminated: nothing distinguishes it from one of the program, which must not outlive the lease.
- **Test.** `TestLeaseRunTermination/hidden_processes` in test/e2e, which needs root.
