# Fault runs on real processes

The simulation replaces sockets, TLS, files, signals and the Go client. Something had to test those under faults.
docs/testing.md describes the runner that does.

## Mechanisms

| Fault | Choice | Rejected |
|---|---|---|
| Partitions | A TCP proxy for each link, which holds data and delivers it late or resets | Packet filters need root, and concurrent runs would share them |
| Full disk | `RLIMIT_FSIZE`, which gives real short writes inside preallocated segments | A small tmpfs needs a mount |
| Slow or failing disk, clock jumps | Hooks under the `mutation` tag, which follow a JSON file | The real clock and block devices are shared by the whole machine |
| Power loss, wall clock | Separate machines only | SIGKILL keeps the page cache, so it shows nothing about syncs |

- **Progress without a speed assertion.** A fixed recovery time would fail on a loaded machine. The runner waits until all
  members serve, and from then on every call must succeed within 30 s. The longest wait for the members was 1.2 s.
- **Blocked sessions stop testing.** Sessions that wait for their last call are all stuck a few milliseconds into a fault.
  Short sessions therefore start at a fixed rate. They found the first bug below.
- **Two faults are scripted.** A rolled-back disk matters only if that member and a lagging minority hold an election
  alone, and a deposed leader only if a broker stays with it. `damage-quorum` and `depose-leader` build those states.

## Runs on one machine

32 shared cores, with a load average of 30 to 190 from other work. Half of the seeds have 3 members, and half have 5.

| Commit | Seeds | Failed runs | Successful calls | Of them commits | Unknown outcomes |
|---|---|---|---|---|---|
| 2522fae | 1 to 200 | 0 | 1,185,939 | 387,732 | 22,824 |
| b7cc049, before its rebase | 201 to 440 | 3: seeds 206, 243, 438 | 920,301 | 293,963 | 45,194 |
| e3e2eec, with that fixed | 201 to 500 | 0 | 1,086,360 | 344,349 | 61,571 |
| 0446725 | 501 to 700 | 0 | 660,932 | 210,219 | 40,420 |
| 0446725, `-race` | 1001 to 1048 | 0 | 159,172 | 50,127 | 11,656 |
| e58e7a9 | 701 to 740 | 0 | 208,665 | 67,453 | 5,169 |

Calls are those of the runs that passed. Commits include failed conditions.

No failure in the first 200 runs suggested that the faults had no effect, so the logs of the next 240 were counted: 2,997
faults with at least 60 of each kind, 737 recoveries, 540 installed checkpoints and 127 disk failures.

## Runs on separate machines

Commit d46fbac without the `mutation` tag, and a checkpoint threshold of 256 KiB. Each member had a 2-core virtual machine.
Two more ran relays, and two 4-core machines each ran three brokers and a recorder. The tree had three levels.

Both runs had, in sequence: three full and three one-way partitions; pauses of members, a relay and other brokers; power
loss of minorities, of both relays, and three times of all members (once with their disks capped at 100 operations a second),
always with the witnesses removed; one disk capped at 10 operations a second; full disks on a minority and on all members;
two wiped members; a rolled-back member without its witness; `date -s` by a day, forward or backward, on every machine;
5% packet loss with reordering; and broker restarts.

| Members | Length | Successful calls | Of them commits | Unknown outcomes (applied) | Result |
|---|---|---|---|---|---|
| 5 | 282 s | 378,070 | 123,749 | 7,558 (5,485) | No violation, equal roots, no exit |
| 3 | 206 s | 275,769 | 91,204 | 3,724 (2,172) | No violation, equal roots, no exit |
| 3, `acknowledge-before-sync`, one power loss of all | 46 s | 14,863 | 5,424 | 59 (8) | Caught: 7,982 `lost-write`, 1,148 `version-reused` and more |
| 3, the same steps without that bug | 16 s | 28,999 | 9,769 | 100 (38) | No violation |

The last two used the default checkpoint threshold. After a power loss of all members that lasted 3 s, commits stopped for
3.5 to 3.7 s. The machines used 4.9 core-hours in all.

### Release 0.2.0

Commit f272cc1, on the same machines and tree, plus one for a new member. Each run had 71 s of faults: two full partitions and a
one-way one, each around the leader; pauses of the leader and a relay; power loss of the leader; and three power losses of all
members, the last with their disks capped at 100 operations a second. Witnesses were always removed. After the first of those three, a new
member was added and the leader was removed. The removed member restarted with the others, and logged its removal. With 3 members,
both relays also lost power, and with 5, a second member.

| Members | Successful calls | Of them commits | Unknown outcomes (applied) | Result |
|---|---|---|---|---|
| 3 | 524,243 | 157,906 | 10,583 (7,237) | No violation, equal roots, no exit |
| 5 | 258,412 | 78,482 | 6,332 (4,769) | No violation, equal roots, no exit |
| 3, `acknowledge-before-sync`, one power loss of all | 12,226 | 3,973 | 201 (86) | Caught: 10,023 `lost-write`, 114 `version-reused` and more |

The last row has one of two recordings: a second SIGTERM killed the other recorder while it was finishing. Its final listing needed a restart of
the brokers, which were ahead of the members. The machines used about 3.2 core-hours.

### Release 0.3.0

Commit c0f8e13, with 5 members, on the machines and tree of 0.2.0. The load now has bursts of wide reads. The run had 86 s of faults: two full
partitions and a one-way one, each around the leader; a partition between two pairs of followers, which both still reached the leader; pauses of the
leader and a relay; power loss of the leader and a follower, and of both relays; and three power losses of all members, the last with their disks
capped at 100 operations a second. Witnesses were always removed. After the first of those three, a member was added and the leader was removed.

| Members | Successful calls | Of them commits | Unknown outcomes (applied) | Result |
|---|---|---|---|---|
| 5 | 502,177 | 148,351 | 10,736 (8,129) | No violation, equal roots, no exit |
| 5, `acknowledge-before-sync`, one power loss of all, one recorder | 11,798 | 4,226 | 80 (30) | Caught: 5,551 `lost-write`, 1,156 `version-reused` and more |

Copies spared the leaders at least 25 MB of appends. In the partition between followers, 32 appends were dropped for lack of their copy.
The machines used about 2.3 core-hours.

## Bugs found

| Symptom | Cause | Fix and test |
|---|---|---|
| A new session's read missed an acknowledged commit (rule `latest`; seeds 206, 243, 438) | The session's first read got its reply at Latest, and then timed out while it fetched a chunked value. The reply had already ended the session's reading at Latest. The caller saw only a retryable error, and its next read was answered at the old version | Only a call that succeeds as a whole ends it. `TestFailedFirstReadLeavesSessionAtLatest` |
| A new leader closed a follower's control connection: 85 times in 540 runs. No rule was violated, and only the logs showed it | A ReadIndex request reached a member that no longer led. Raft forwarded it under the first sender's ID, which the leader refuses as forged | Followers drop the request, and its sender retries. `TestMisdirectedReadIndexClosesNoConnection`. 0 times in the next 200 runs |

## What these runs missed

Commit 2522fae could lose a committed write when a new leader crashed before its term was durable (member-bugs.md). It
passed 200 runs, and the simulation found the bug. A few hundred runs of 11 s do not hit so narrow a window.

At 8150230, with watches, leases, the Redis gateway, filtered announcements and the epoll loop, another 200 runs
passed, half with 3 members and half with 5.

## Deliberate bugs

- The first plan for `skip-token-check` gave only 2 violations. The handed-off keys include a new marker, which misses the
  entry cache, and a miss reads at the parent's newest version. With `--read-path tree` it gives over 50.
- With `-race` on two loaded cores, the first attempt caught the expected rule in 54 of 55 tests. The exception was
  `vote-with-rolled-back-disk`, which needed three. The first two runs failed too, but the diverged store could not serve
  the final listing that the rule `lost-write` needs.

## Coverage in release 0.9.0

With `--previous-binary`, each start of a node runs that build with a chance of one in three. With an odd seed the first member always runs it, which keeps the feature level down. With an even seed only brokers do.

### What a seed selects

- 3 members for an even seed, and 5 for an odd one, with one or two serving loops each.
- 3 to 7 brokers, two or three levels deep. Each draws its own read path, cache size, delays and other flags.
- A checkpoint threshold from 8 KiB to the default.
- Three concurrent sequences of faults. Two hit leaders and followers, and one hits relays and leaves.

### The load

The load has 12 long sessions, and up to 100 new ones a second. A session moves to another broker after one call in ten.
Half of the clients fail over between brokers. Timeouts range from 20 ms to 3 s until the faults have healed.

Three of the long sessions call `Allgather` in place of a barrier. Six more sessions commit, read and meet at barriers and fences on one `client.Pipeline`. Each second it also sends 160 commits through one
broker, and 48 reads of 65 to 600 keys through one, which fill a relay's send windows.

Ten watches last through all faults, and stall at times. After each batch, the watcher's copy of its target must equal the
model at that version, and the last change must arrive. Three sessions grant, renew, revoke and abandon leases, none of which
may end early, in part or never.

Three sessions contend for one `Lock`, unless a node may run the previous release. Holders unlock, revoke their lease or let it expire.

One session appends to a series of keys, and two others `Follow` each key, resuming at their offset through other brokers.
The bytes that they have read must equal the model at each entry's version, and they must reach the last append.

Another nine sessions commit and read with go-redis, through the socket that `--resp-socket` defaults to. They hold no token, and
reconnect to a random broker after an error or one call in ten. The same rules apply to them. Three in each read mode also pipeline
plain `GET`s, which the broker's entry cache can answer and which return no version. For each, the checker takes the lowest
version that has the value and that the session and the mode allow. One must exist, and the session's later reads must be as new.

### The faults

| Fault | Mechanism |
|---|---|
| `kill`, `kill-all`, `terminate`, `pause` | SIGKILL, SIGTERM, SIGSTOP |
| `reboot`, `reboot-all` | SIGKILL, and removal of the witness |
| `isolate`, `split`, `block-link`; one-way `block-input`, `block-output` | A TCP proxy for each link, set with `--peer-address`. It holds the data, and then delivers it late or closes the connection |
| `slow-links`, `reset-connections` | The same proxies: up to 400 ms of latency and down to 50 KB/s; replies that are lost |
| `slow-output`, `disconnect-slow-relay` | Only in `test/faults`: 80 ms of latency on all that a node sends; stalls of a relay that reaches no parent |
| `upgrade` | Only in `go test ./test/faults -previous-binary PATH`: the cluster starts on that release, and is upgraded while nodes fail, which raises the feature level |
| `full-disk` | `RLIMIT_FSIZE` below 16 KiB, which truncates or refuses writes. It can cut the member's log output too |
| `slow-disk`, `failing-disk` | A hook delays writes and syncs, or fails them with `EIO` |
| `jump-clock` | A hook advances the event loops' clock by up to a day, as a suspension would |
| `depose-leader` | The leader is paused and partitioned with its brokers, and resumes after its successor has committed |
| `damage-disk` | The data directory is wiped or rolled back, or a file is truncated, removed or has a bit flipped, with or without the witness |
| `damage-quorum` | The same damage. Then only that member and a lagging minority run: a majority that lacks acknowledged commits |
| `wipe-minority` | One of 3, or two of 5, data directories are wiped together |

Disk damage stays within the fault model: the runner waits for one to be repaired before it causes the next. Only the build
tag `mutation` compiles the hooks.

### The deliberate bugs

| Name | Fault that exposes it on real processes | Rule that catches it |
|---|---|---|
| `skip-token-check` | Delayed announcements | `token` |
| `drop-fingerprint` | None needed | `snapshot` |
| `skip-deduplication` | `reset-connections` | `applied-twice` |
| `skip-withdrawal` | None: after the faults, a rank on each broker cancels its call | `barrier-withdrawal` |
| `stale-leader-latest` | `depose-leader` | `latest` |
| `vote-with-rolled-back-disk` | `damage-quorum` | `lost-write` |
| `hedge-without-version` | `block-link` and `slow-output` | `snapshot` |
| `ignore-hedged-commit` | `disconnect-slow-relay` | `refused-write` |
| `keep-filtered-cache` | `slow-output` | `snapshot` |
| `drop-staged-fragments` | `kill` during large commits | The members' comparison of their state |
| `acknowledge-before-sync` | Power loss of all members, on several machines | `lost-write` |
| `commit-announced-index` | None | The members' comparison of committed entries |

The simulation's tests require that each is caught, and so does `test/faults` for all but the last two. Only `test/faults` requires it of `skip-withdrawal`.

### Leases under one lasting fault

The faults above last up to 3 s, so none could cost a lease. `--leases` runs one fault for 12 s, and checks a lease of 10 s on every broker. The proxies model a wrong MTU by
holding a stream at its first read of more than 1,400 or 8,000 bytes. Only the second size lets a new connection complete its handshake.

A renewal that waits in the log during hung disks keeps its lease whatever the clock does, so that fault also checks leases which nobody renews.
A quiet run still polls the status, and sends one large commit through each broker when large packets are dropped.

### The promise audit

- `TestPromisesHoldUnderFaults` drives the Go client, the command line, the Redis gateway and `exec` while members and
  brokers fail. `-first-seed`, `-seeds` (8) and `-fault-duration` (25 s) select the runs. With `-tags mutation`,
  `ROOTCAST_MUTATION` enables a deliberate bug.
- `TestPromisesHoldDuringOperations` takes the same flags. It also removes and adds members while they fail, grants and revokes prefixes
  that are in use, fills a quota, and writes values of 4 to 16 MiB through Go and Redis. It takes backups, restores the last, and compares that with the model.
- `TestPromisesHoldOnSlowMachines` takes them too. It adds duty cycles of SIGSTOP, staged commits, wide reads, Redis pipelines,
  resent Redis barriers, and barrier calls that end early and must stop counting. It logs the hedges, moves and handovers.
- `TestPromisesHoldWithAbandonedCommits` adds large commits that are canceled or lose their connections, and concurrent reads of their values.
- `TestBrokerSurvivesCombinedOverloads` combines native and Redis overloads on a leaf and on a relay. It fails if a leaf passes 128 MiB of resident memory, or a relay 1 GiB.
  `TestLeafStaysWithinItsMemoryBound` checks one such overload without `-audit`. Neither checks memory under `-race`.
- `TestGreedyClientDoesNotStarveAnother` overloads a broker in 15 ways. Another client's calls must succeed within 5 s
  meanwhile, and within 0.5 s from 2 s afterwards. It asserts on time, so it needs a machine with idle cores.
