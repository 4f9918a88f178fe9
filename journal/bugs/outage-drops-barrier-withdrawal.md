# A broker gave a withdrawal up during an outage

**Found by** a model testing barriers.

**How it showed.** A rank exited while the members had no majority. After an outage of over 10 s, its peer was released alone.

**Cause.** The broker stopped repeating the withdrawal after 10 s on its own clock. A hold expires in log time, which the outage had stopped.

**Fix.** The broker repeats a withdrawal until any copy is answered, or fails with a final error. That alone leaves a race: the peer
retries too, and its arrival can be the first entry after the outage. So from level 4 a leader's first entry makes every hold provisional.
A round then completes only with holds that were sent again. Emptying the holds would also work, but would list waiting ranks as missing.

Leases and pins were read for the same mistake. Clients use their clock only as a lower bound on a lease's life, which is safe
because log time is never faster. Pins never use log time.

**Cost.** During an outage, a broker sends up to 5 requests a second for each barrier with a pending withdrawal. An election takes time linear in the
number of holds, and a round that completes just after it can take one more log entry.

**Test.** `TestWithdrawalIsRepeatedUntilTheStoreAnswers`, `TestOnlyResentHoldCompletesRoundAfterInterruption`. The checker's rule `barrier-withdrawal`
catches the mutation `skip-withdrawal`. It applies to calls that began after healing, because a fault can delay an arrival without bound.
Its first two probes missed the mutation: one had both ranks on one broker, and one a timeout that ended the hold by itself.
