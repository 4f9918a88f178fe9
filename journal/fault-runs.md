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
