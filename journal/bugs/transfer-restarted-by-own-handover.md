# A checkpoint transfer caused a handover, which restarted it

**Found by** a model testing disk replacement over limited links.

**Symptom.** Among five equal machines, a transfer of 25 s was discarded after 5 s and again after 20 s.

**Cause.** The followers' echoes waited behind the chunks, so the leader looked slow, and a new term aborts every transfer.

**Fix.** A leader does not hand over for slowness while the chunk replies of a transfer are less than 3 s apart.

Counting the chunks as delivered log was tried first. It passed in simulation and failed on real processes, probably because the writes before
the transfer had raised the usual load that it is compared with.

**Test.** `TestTransferThatFillsTheLinkCausesNoHandover` (internal/member).

**Cost.** A leader that really is slow stays until its transfer ends.
