# A second restore of old disks passed the witness

**Found by** a model testing disk rollbacks.

**How it showed.** Old copies of the data directories were detected once. After they were put in place again, the store resumed under its ID and reused a lost commit's token.

**Cause.** The member moved the evidence onto the untrusted disk and deleted its witness, so the next disk looked like a reboot. A wipe and a change of store deleted it too.

**Fix.** The product never deletes a witness. A revoked one follows the log until recovery ends, so any other disk counts as rolled back. A witness that matches no log was rejected: a restart after a forced recovery would have marked a good disk as damaged.

**Cost.** An earlier release takes a revoked witness for a rollback, so a member that returns to it during a recovery counts as damaged.

**Test.** `TestRepeatedRollbackIsDetected`, `TestWipeKeepsEvidenceOfRollback`.
