# No lease expires while a member exits during each recovery

- **Found by:** a model as tester, when a member of release 0.9.0 was added again after the feature level had risen.
- **Symptom:** a learner that refuses the store is restarted every 2 s, as by its unit. The lock of a killed holder with a TTL of 5 s has not passed on after 27 s. In a longer run, leases of 2 s lasted for over 200 s.
- **Cause:** each start begins a recovery, which fences a new epoch before the member receives any data. That costs an election, and an election renews every lease.
- **Not affected:** a member that keeps running with a disk that is too small caused one election. A learner that exits for lack of memory was not reproduced.
- **Why it stays:** a limit on how often elections renew one lease would break the promise that each does, on which live clients rely after an outage with several elections.
  The alternative, a learner that recovers without a fence, changes the rejoin protocol and its model. It was not tried. Stopping the member ends the delay.
- **Test:** the scenario `restarting-learner-keeps-leases`.
