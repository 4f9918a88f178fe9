# A suspended job blocked other users' requests above 2 KiB

- **Found by:** a model testing isolation between users.
- **Symptom:** While 16 ranks were stopped in the middle of large puts, another user's put of 3,000 bytes took 30 s or more.
- **Cause:** The one frame that may exceed the input budget also filled it, and the budget had no share for each user.
- **Fix:** The totals omit that frame, and a restricted user gets half of the budget. While another user waits, its exempt frame must advance by 2 MiB in 2 s, and other users get the next turn.
- **Cost:** A restricted user's slow large request is closed sooner under contention. Its client retries.
- **Tests:** `TestSuspendedUserLeavesInputBudgetForOthers` and `TestSlowExemptFrameYieldsToAnotherUser`.
