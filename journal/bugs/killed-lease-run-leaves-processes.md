# SIGKILL to the group or supervisor of `lease run` left the work running

- **Found by** a model testing `lease run`. The work ran on after a second holder had the lock.
- **Cause.** The supervisor was in the killed group. And `lease run` took the supervisor's death for the end of all descendants.
- **Fix.** The supervisor leaves the group once it has started the program there. `lease run` is a subreaper too, and terminates what it adopts before it revokes. It then exits with 2.
- **Cost and limits.** SIGKILL to both processes ends only the program itself. Covering that needs a cgroup or a PID namespace, which an ordinary user may not have.
- **Test.** `TestLeaseRunEndsBeforeItsLease/group_killed` and `supervisor_killed` in test/e2e.
