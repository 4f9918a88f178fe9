# A hedged write has an unknown outcome long after the loss of the majority

- **Found by:** a model checking records of requests against the promises.
- **Symptom:** Two of three members were killed, below 40 writers on 10 brokers in three levels, on an overloaded machine. Of 1,120 puts that started seconds later,
  3 got `ErrOutcomeUnknown` in place of `ErrUnavailable`, in 2 of 7 runs. Release 0.7.0 had 8 of 973. The error is on the safe side.
- **Cause:** It is `errHedged` in internal/broker/commits.go. Why a relay's result was no refusal was not traced. Both copies may reach one upper relay, which fails the earlier with `errRetried`.
  [A related case](hedge-turns-refusal-into-unknown.md) is fixed.
- **Fix:** None was tried.
- **Test:** The case `hedged-write-unknown-without-majority` sets up that fault, and checks for that error. **It has not shown the bug yet**, in ten runs with various pauses.

This is now [a stated limit](../inherent-limits.md).
