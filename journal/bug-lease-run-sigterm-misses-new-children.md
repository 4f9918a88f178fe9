# SIGTERM to `lease run` missed processes that started during its scan

- **Found by** a model testing `lease run`. With a new child every 5 ms, an orphan kept the lease for the whole grace period in 30 of 30 runs.
- **Cause.** SIGTERM went to the IDs of one scan. The program shares the group of its caller, so no group signal covered the rest.
- **Fix.** The tree is stopped with SIGSTOP, parents first, until two scans find no change. Then come SIGTERM and SIGCONT, children first. Signalling each new process of later scans would not do: it would also end the steps that a SIGTERM handler starts.
- **Cost and limits.** Programs of `lease run` and `exec` pause for a few scans of `/proc`, about 1 s at most, and get SIGCONT with their SIGTERM.
- **Test.** `TestLeaseRunTermination/new_children` in test/e2e.
