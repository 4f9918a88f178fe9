# Backup and restore

**Choice.** A backup is a checkpoint stream that a follower sends from memory. A restore is a bootstrap over the network:
the administrator sends the records to every running, empty member, and tells them to write only once all have verified.

## Where a backup comes from

| Option | Why not |
|---|---|
| Copy a member's data directory | Checkpoint parts and log segments are deleted and reused during the copy, and nothing says which commits it covers |
| List the store through a broker | Has no leases, TTLs or grants, pins a snapshot on the members, and evicts the brokers' caches |
| Send the last checkpoint's files, and the log | Reads from the disk that syncs the log, and a restore must replay |
| **Export the state in memory** | Chosen. It is immutable, and a transfer to a lagging member already does this |

The member asks the leader for its commit index, and captures its state once it has applied that. It exports 256 KiB
only when the previous chunk has left its queue, and at most at a checkpoint's pace. Like a checkpoint, it releases
subtrees as it goes: a retained root keeps every node that later commits replace. For the same reason a stream that stalls
for a minute is closed, and a member sends one backup at a time. The leader refuses the first round of requests.

## How all members get one new store ID

It must be equal on all members, and never be used twice: two histories under one ID make tokens wrong.

| Option | Why not |
|---|---|
| Restore offline on each member, with an ID derived from the file | Two restores of one file get the same ID |
| Offline, with `--store-id` or a new `store_id` in the cluster file | Repeating the command repeats the ID. A member restored again after it has voted forgets its votes. `admin.pem` would have to be on the members, and the check would be a formality |
| Restore one member, then force a recovery | Two operations, with a store that needs an operator between them. The others then wait for a second transfer |
| **Send it to all running members** | Chosen. The ID exists only in one run of the command, and TLS enforces the role |

A member that accepts a restore stops its own recovery until the call ends. Otherwise a slow member could see the other
two form the new store, start to join it as an empty disk, and then be bootstrapped over its votes. If it misses the last
step, ordinary recovery brings it in. The command requires all members, not a majority, because one that still held the old
store would go on serving eventual reads from it.

Open barrier rounds are aborted: a requeued job that reused a name would be released by arrivals from before the restore.
Leases are kept. Dropping them with their keys would make the restored root differ from the backup's, which is the
operator's check, and they end after one TTL anyway.

## Measurements

5M keys of 26 bytes with random values of 100 bytes: 601 MiB, and a file of 553 MiB. Three members with `GOMAXPROCS=2` on
one 32-core machine whose load average was 19 to 44 from other work, so wall times are rough. Three runs at bd1ce5f:

| | Wall time | CPU of the command | CPU of a member | Peak RSS of a member |
|---|---|---|---|---|
| `backup` | 9.1 to 9.3 s, set by the pace | 3.0 to 3.4 s | 2.0 to 2.3 s; others 0.1 s | At most 12 MiB more |
| `backup --verify` | 0.5 to 0.8 s | | | |
| `restore`, until there is a leader | 4.8 to 6.2 s | 2.0 to 2.2 s | 4.2 to 5.3 s | 789 to 797 MiB |

At 2,000 commits/s, commit p99 was 9.6, 8.7 and 6.0 ms without a backup, and 11.5, 7.9 and 2.1 ms during one. The difference
is below this machine's noise. It was not measured at 40,000 commits/s or with 50M keys.

The first restore took 15.8 s, and 17.8 s of CPU in the command. I expected the members' hashing to be the limit, but the
command cloned each record, and encoded and copied each 1 MiB step once for every member, into new memory. Encoding once
into reused buffers gave 5.2 to 7.2 s, and 1.9 to 2.0 s of CPU.

## Packages

`dpkg-deb` and `tar` build both kinds from one staged tree, in a 60-line script. nfpm would add RPMs, for another module of
tools; it was not tried. Two builds of one commit had equal checksums. The package restarts nothing, against Debian's
convention, because configuration management upgrades all members at once. The release number is a constant in the source,
since Go's module version is `(devel)` wherever `-buildvcs` is off or there is no repository.

The packages copy the licence files of Go and of each linked module with `go list` and `find`. go-licenses classifies licences, which
nothing here needs, and would be another tool to pin.

## Recovering from a learner

A forced recovery made a learner discard its log, even if that was the only copy of acknowledged commits.

| Option | Verdict |
|---|---|
| Force a promotion, as etcd's `--force-new-cluster` forces a configuration | It leaves four voters, and adds a kind of membership change that the rejoin model does not cover |
| Let the learner send its log to a voter | A second replication path, outside Raft, that almost never runs |
| Read the stopped learner's directory into a backup, and restore that (chosen) | About 60 lines on code that every restart and restore runs. It also recovers from one voter of five. It costs a restart of every member |

None of the others was built. The backup includes the uncommitted end of the log, as a forced recovery does, since a follower
writes the commit index late. `force-recover` now refuses while a running learner is ahead, and stopping that learner overrides it.
Two member tests forced a recovery in that state, and their operator now stops the learner first.
