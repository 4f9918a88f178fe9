# A grant of `P/` showed and aborted the barrier `P`

**Found by** a model testing grants.

**How it showed.** A user with only `job/7/worker/` saw another user's barrier `job/7/worker` in `job inspect`, and aborted it by deleting its own prefix.

**Cause.** Both include the barrier that has the directory's name, and checked only the prefix with its slash.

**Fix.** Both check each barrier's name against the user's grants. The deletion does so from level 4.

**Cost.** None.

**Test.** `TestGrantOfDirectoryDoesNotCoverBarrierWithItsName`.
