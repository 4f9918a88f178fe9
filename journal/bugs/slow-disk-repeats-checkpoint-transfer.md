# A new disk with slow syncs installed one checkpoint after another

**Found by** a model testing the members' fixes. Release 0.5.0 has it too.

**Symptom.** Under 25 MiB/s of writes, an emptied member whose syncs took 100 ms never reached the log, although it could follow that log once it had the data.

**Cause.** A received checkpoint was synced every 256 KiB, and the log in batches of up to 16 MiB. During a transfer, the log outgrew what the leader keeps.

**Fix.** A received checkpoint is synced every 16 MiB, and at its end.

**Test.** `TestReceivedCheckpointTakesFewSyncsAndIsDurable` (internal/member).
