# A rank was released by a round of another size

**Found by** a model testing the core with a checker of its own.

**Symptom.** Rank 0 of 4 retried after a timeout, while another client completed rounds of size 1 under the same name. Within 10 calls it was released alone.

**Cause.** A broker's call stays pending at the member after its arrival is withdrawn. The empty round then took the other size and completed, and the
member gave that outcome to every pending call of the name. The broker passed it on to the retry.

**Fix.** The member answers a pending call of another size with a size mismatch, as the state machine answers a new arrival for that round. The log is applied as before.

**Test.** `TestRoundOfAnotherSizeDoesNotEndWait` (internal/member/frontend).
