# A leader whose disk hung kept leading while a follower was behind

**Found by** a model testing disk faults.

**Symptom.** With two healthy followers, one of them behind, no write succeeded for as long as the leader's disk hung.

**Cause.** A stalled leader handed over only once the others had committed past its log. That needed both followers, and the lagging one could
catch up only through the leader's disk.

**Fix.** `progressMonitor` also hands over if nothing has committed for 3 s, the leader's write is as old, and a voter has synced an entry that the leader has not.
If all disks hang, the leader stays.

A model testing this fix found that with one of three members down, the successor needed the vote of the hung disk, so Latest reads stopped too.
The handover now needs a majority of responsive voters without the leader.

**Tests.** `TestLeaderWithHungDiskHandsOverWhileFollowerLags`, `TestLeaderStaysWhileAllDisksHang` (internal/member).

The leader cannot tell a follower that is down from one that only it cannot reach. [The followers decide that case](hung-leader-with-cut-link-keeps-leading.md).
