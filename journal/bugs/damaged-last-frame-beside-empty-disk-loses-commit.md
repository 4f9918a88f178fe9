# A member that had dropped a damaged frame vouched for the log

- **Found by:** a model testing recoveries with real processes.
- **Symptom:** One voter was stale. A power loss destroyed the second's disk and one bit of the third's last frame. The next put returned the lost commit's token.
- **Cause:** The dropped frame was neither logged nor recorded, and the first write replaced it.
- **Fix:** That write now records it until the member has recovered. Beside a damaged disk, such a disk does not count. A frame with one wrong bit or damaged padding is repaired instead, which also covers two damaged last frames. See [the rules](../recovery-evidence.md).
- **Cost:** `force-recover` after a power loss that destroys one of three disks and tears another's write. Two last frames that cannot be repaired still look like torn writes.
- **Tests:** `TestDroppedFrameDoesNotVouchBesideEmptyDisk`, `TestDamagedPaddingOfTwoLastFramesLosesNoCommit`, `TestPowerLossThatTearsEveryLogRecovers`, `TestBitFlipInEveryByte`, and the model with `droppedFrames`.
