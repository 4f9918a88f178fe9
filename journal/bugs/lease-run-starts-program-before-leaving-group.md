# A signal to the group of `lease run` could reach its supervisor

- **Found by:** one failure of `TestLeaseRunEndsBeforeItsLease` on a busy machine, whose message was not kept. 76 runs on overloaded cores passed.
  A delay of 0.5 s in the supervisor fails that test, so this cause is probable and not proven.
- **Symptom:** SIGKILL or SIGSTOP to the process group, just after the program's start, left descendants running after the lease had expired.
- **Cause:** The supervisor left the group only after it had started the program.
- **Fix:** It leaves first, and the program joins the former group.
- **Limit:** In a session leader's group the supervisor must leave the session, and no process can join a group of another session. There the window remains, as the manual says.
  Closing it takes a third process that waits and then executes the program, which was not built.
- **Test:** the scenario `lease-run-starts-program-before-leaving-group`.
