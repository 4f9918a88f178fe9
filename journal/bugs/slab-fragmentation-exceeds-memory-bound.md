# A member's memory grew with every job that left a few records behind

**Found by** a model testing resource limits.

**Symptom.** After 22 jobs that each wrote 200 MiB of records of another size and kept every 20th, a member was resident with 5.1 GiB for 221 MiB of data.

**Cause.** A slab returned to the pool only when all its slots were free, a free slot serves only its size class, and blocks never move.

**Fix.** Once the free slots of partial slabs exceed 256 MiB and a quarter of the live bytes, `trimSparseSlabs` releases the pages that hold
only free slots. The same jobs now leave 1.4 GiB. Below that threshold nothing changes, so a steady load keeps its huge pages.

A surviving block still keeps the one or two pages that it touches. By calculation, a store of 2 KiB records that shrinks at random to a twentieth
keeps about four times its remaining data, which is far below its earlier size. Moving blocks would remove that, but needs a rebuild of the tree
under its readers, and was not tried.

**Test.** `TestSparseSlabsReleaseTheirFreePages` (internal/platform/slab).

**Cost.** A region with a trimmed slab gets no huge pages until that slab is full or reused.
