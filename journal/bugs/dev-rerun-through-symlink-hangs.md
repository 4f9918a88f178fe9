# `dev` hung after a run through a symbolic link

**Found by** a model testing `rootcast dev`.

**How it showed.** After runs by the real path and by a link, the next run by the real path never became ready.

**Cause.** The witnesses were named after the unresolved path, so the second run left the first one's stale.

**Fix.** They are named after the resolved path, and those of any other path to the same directory are removed.

**Cost.** None.

**Test.** `TestWitnessesDoNotDependOnThePathToTheDirectory`.
