# After a mistaken mount was undone, members waited for that volume

- **Found by:** a model testing [the wait for an unmounted volume](repaired-volumes-lose-later-commits.md), before its release.
- **Symptom:** An empty volume was mounted over each data directory, and unmounted again. The members logged that it was not mounted, and served nothing until they restarted.
- **Cause:** They awaited the mount point of any directory that they had locked, whatever its unmount had uncovered.
- **Fix:** A member waits only if the path holds no store. The witness tells whether an uncovered one is current.
- **Test:** The scenario of this name.
