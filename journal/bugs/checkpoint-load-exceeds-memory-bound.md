# Loading a checkpoint with large values took 6.5 times the data

**Found by** a model testing resource limits.

**Symptom.** A restart with 44 adjacent values of 16 MiB peaked at 4.5 GiB.

**Cause.** `tree.Importer` appended all chunks of a leaf to one buffer, and kept slices of each outgrown array. The next buffer started with the same capacity.

**Fix.** A full buffer is followed by a new one of fixed size. The same restart now peaks at 1.5 GiB. A received checkpoint, `restore` and `backup --verify` use the same importer.

**Test.** `TestImportOfLargeValuesAllocatesTheirSizeOnce` (internal/model/tree).
