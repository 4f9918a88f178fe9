# An error of a direct log write was dropped

- **Found by:** a model reviewing the design.
- **Symptom:** With `EIO` injected into the direct write, the member logged nothing and stayed in service. Tests that inject disk errors turn that path off.
- **Cause:** The write reported only success or failure, and every failure was repeated through the page cache.
- **Fix:** Its error is a disk failure. Only `EINVAL` ends direct I/O, once and with a log message. Votes, seals and commit indexes are now direct writes too, because XFS can write back a whole block or folio for a buffered one, with acknowledged frames in it.
  The rewrite of a last frame at a start is still buffered.
- **Tests:** The scenario of this name, `TestErrorOfBlockingDirectWriteFailsStore`, `TestErrorOfPreparedWriteFailsStoreUnlessItRefusesAlignment`, `TestAsynchronousWriteReportsItsError`, `TestNoFramePassesThroughPageCache`.
