# Replaying many small operations took more than a member's documented memory

**Found by** a model testing resource limits.

**Symptom.** A member with 280 MiB of data took 4.3 to 5.9 GiB to replay 23M additions, which it had applied within 900 MiB.

**Cause.** A replay built the tree after each 128 MiB of entries. Until then an operation takes about 170 bytes of memory, even if it has 5 in the log.

**Fix.** A batch also ends after 2²⁰ writes, which is checked after each entry. The same replay now peaks at 778 MiB, and takes 14 s in place of 34 to 46.

**Test.** `TestReplayEndsBatchOfSmallOperations` (internal/member/apply).
