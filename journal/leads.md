# Suspected bugs and recorded problems without a script

A model went through two lists that were made by reading release 0.4.0. *Tried* means that it ran something. *Read* means that the verdict
comes from the code or the journal alone. Timings are from a machine with a load average of 60 to 80. The leads on recovery are in
[recovery-leads.md](recovery-leads.md).

## Crashes, hangs and bounds

| Suspicion | Verdict |
|---|---|
| A million leaves overflow `shape.level` | Tried in the builder, and [fixed](bugs/tree-level-overflows.md) |
| A resumed leader with a live link to an omitted machine stops that machine's replacement | Tried, and [open](bugs/omitted-majority-stops-forced-store.md) |
| `force-recover` keeps failing with "needs no recovery", with one voter absent and one wiped | Tried in 8 variants, in a loop: only until the leader stepped down, which took at most 0.72 s and 37 attempts. The command then succeeded within 12 s in each |
| `backup --data-dir` only warns about a directory that lacks writes | Read: true, and no bug. The backup is one snapshot with a correct token. A lagging member's directory lacks writes without any sign, so a refusal could promise nothing more. It would block the last resort after a torn write, and the backup of a replaced store |
| A read error at start ends the member | Tried, and [fixed](bugs/unreadable-file-stops-member.md) |
| `backup` needs hard links | Tried, and [fixed](bugs/backup-needs-hard-links.md) |
| `IfUnchangedSince` on keys of slashes stalls others | Tried, and [fixed](bugs/raw-prefix-deletion-fails-unrelated-condition.md), unless the user also deletes prefixes of many lengths |
| One user fills the inspection slots | Read, and [fixed](bugs/one-user-fills-inspection-queue.md) |
| A barrier of 7.4 million callers breaks checkpoints; a relay merges holds without a bound | Read: fixed [earlier](bugs/largest-barrier-breaks-checkpoint-transfer.md), [both](bugs/oversized-arrival-drops-parent-link.md) |
| Large values are fetched without a pin | Read: fixed earlier. `fetchChunkedValues` and `fetchRange` serve all four calls, and both pin a long transfer |
| Ended watches fill a relay | [Fixed for leaves](bugs/ended-watches-take-all-request-memory.md). Tried once with 7,000 open watches on each of 40 leaves: another user's 100 watches delivered. The relay's use of its budget was not measured |
| The leader has no backpressure from its own apply | Tried in the simulated cluster, with the leader's apply worker stalled: of 1,500 commits of 200 KiB, it took 16 MiB. For small commits, Raft's limit of 56 MiB is released only after the apply (read). That leader kept leading for the 15 s of the trial |
| A backup, a checkpoint and overwrites hold three trees | Not tried. It needs all data to be overwritten twice during a backup of about a minute |
| Each renewal scans the keys that root attached | Tried with 65,000 keys: another client's slowest commit took 64 and 69 ms. Only root can attach such keys, and no promise is broken |
| Long barrier names lower the limits on rounds and outcomes | Read: true, by the limits on bytes. Past them, calls are refused or aborted, and never released. The manual now has the figures |
| `member add` records addresses from the leader's start-up file | Read: those are the addresses that it dials, and the manual says that a member's list changes only at a restart |
| `backup --data-dir` fails on a read-only mount | Read: true, since it locks and syncs the directory. It changes nothing, and the runbook says to use a copy |
| A launcher that is killed during start-up is noticed only at `--timeout` | Tried: true. All others exit with 2 and name its node. Before all have joined, it cannot always be told from one that is late. The manual now says so |
| `init` accepts one address in two spellings, and a broker named `scheduler` | Read: the first is refused since 0.5.0. The second is a valid host name, which `push scheduler` serves. The runbook now says so |
| `dev.toml` gives leaves no host | Read: only a hand edit of that generated file makes a leaf a relay, and the edit can add the host. The listener requires a certificate |
| SIGHUP during a node's start ends it without a log line | Tried: only in the first 10 to 20 ms, before the program has installed its handler, which no Go program can do at once. The units have `Type=notify`, so systemd reloads a node only once it is ready. Other supervisors must wait for the first log line |
| A key that has left a lease at a revocation expires although its grant returns | Tried: true, and the lease and its other keys stay. The manual promises that deadline, and now says that a put attaches the key again, which was tried too |

## Limits that entered the documents after a failing run

| Item | Verdict |
|---|---|
| K24: the gateway closes the connection of a large command that may be applied | Tried: a bug. With 3,900 newly busy connections, a transaction of 31 MiB was applied and got no reply in 3 of 3 runs. Clients resend that. It is the case `redis-evicted-commit-gets-no-reply` |
| K47: a jump of the leader's clock of up to 150 ms counts, and the checker allows leases to end 300 ms early | Tried: with no allowance, and jumps of at least 160 ms, all 200 schedules of `TestSchedules` passed. So the allowance hides nothing else there, and the promise audit has none. A shorter jump cannot be told from a late tick. The manual now states the assumption on the clock's rate |

## The marginal seed (K59)

`TestRandomReadsEqualTheTree` requires answers to half of 1,500 reads, from a client that never retries. All failures are retryable errors of
reads that are in flight at one of its three resets. On the tree path, its cache of 128 KiB evicts nodes while a read waits for others, so reads
take many round trips, and a third or more of the 0.5 s between two resets. The limit therefore measures latency under eviction, which any change of the fetches redraws.

| Variant, all 54 seeds | Failed reads | In the worst seed |
|---|---|---|
| Unchanged | 8,525 | 670 |
| A cache of 64 MiB | 2,970 | 174 |
| No resets | 0 | 0 |

The limit stays. The test now also requires that each failure is `ErrUnavailable`, and that the read succeeds with the right items when repeated.
The MPI test that failed once on 2 cores was not tried again: its workload had been restored.

## Changed tests (K60), all read

| Change | Verdict |
|---|---|
| Follow's terminator; `revoke` that finds no grant after an unknown outcome | The tests were wrong: an unknown outcome may be applied, also later. Two checks in [promise-check.md](promise-check.md) agree |
| No promotion after an abandoned removal | The test was wrong to expect a removed member's disk to serve. But the sequence that it dropped had a bug: the abandoned removal could [apply after a later `member add`](bugs/abandoned-removal-applies-after-member-add.md). That is fixed, with its own test |
| The doubled quota | `exec` reserves about 1 KiB, which is documented, and the oversized value was doubled too |
| A leaf returns to its relay after 18 minutes | A change of the product, which architecture.md states. The test still requires the move away within 1 s, and right answers in each phase |
| `TestMutations` has five attempts | Each must fail with the planted bug's own rule, so a retry hides no bug of the product |
| Fewer seeds and keys, a larger disk bound, untimed small connections | Not after failures. promise-check.md records that the old seeds and sizes passed |

## The other items

All were only read, unless the verdict says otherwise.

| Item | Verdict |
|---|---|
| K11: `force-recover` cannot use a learner's log | It refuses, and the runbook's backup keeps those commits. The store ID changes either way |
| K13, K32: a rebooted member waits; certified nodes are trusted | Limits by design, which consistency.md states beside K10 |
| K20, K21, K42 to K45, K54: failed calls or stalls in single runs on starved machines | **Unexplained still.** Their logs or machines are gone. None recorded a wrong answer |
| K22: calls past their deadlines | [Traced to the fault runner's load](bugs/fault-runs-miss-deadlines.md) |
| K23, K46: large operations are slow under overload, or delay others | No rates are promised. The parts that reproduced have their own files, such as [this one](bugs/slow-reader-blocks-wide-reads.md). Recovery in 3.6 s was not measured again |
| K31: a cut-off broker serves a revoked user; a restore brings grants back; a denial needs a reload | Each needs information that the node cannot have, and each is documented. [A key wait that returned later data](bugs/key-wait-returns-write-after-revoke.md) is fixed |
| K35: cycles with a broker of the first release; a skipped step of a CA rotation | A rolling upgrade starts from 0.3.0. A node that missed a step rejoins after `push` |
| K36: a slow leader that never handed over | Seen with a variant that was not kept. [A related case](bugs/leader-without-replication-keeps-leading.md) is fixed |
| K39: the window of deduplication | A later retry gets `ErrOutcomeUnknown`, and is not applied again. consistency.md now states the window |
| K51: `status` without a leader, needless deletions of `WatchAfter`, `Follow` at a deletion, unknown missing ranks | Each is documented, and none misreports a snapshot |
| K52: `malloc` aborts; watches wait; short TTLs | Documented. A lease that cannot be renewed is reported as unconfirmed before it can expire |
| K55, K56, K57, K61: gaps of the tests and models | Gaps, and no known bug. [Some are closed](tests-that-could-not-fail.md), and CI now raises the feature level under faults. The simulation still has no grants or forced recovery |
| K58: a handover during a catch-up, with three members | Tried with seeds 1 to 3: no election. **One seed still fails**, with a handoff p99 of 28.8 ms against a limit of 26.3. CI runs five members |

## Documents

A rank's script cannot run MPICH 4 twice, under `exec` or under MPICH's `mpiexec` (tried). Of the 17 differences between the documents and the requirements, most
were unclear wording or a missing condition, and are corrected. These stay, and are documented: a write in flight at the loss of the majority has an unknown outcome;
a barrier's timeout and an expired snapshot are final errors; a broker's memory bound is soft; and the resends of Redis clients
[cannot be recognized](bugs/redis-go-client-resend-applies-twice.md). operation-costs.md names the release of its figures.

## Leads of release 0.7.0

- In 2 of 21 additions beside a running trial member, the joining member logged "store was replaced". [Fixed](bugs/joining-member-believes-trial.md).
- `TestPromisesHoldWithAbandonedCommits` failed its `no-success` rule on four cores. No bug of the product: [the test was wrong](restored-test-checks.md#canceled-commits-that-had-to-succeed).
- `TestFollowersCatchUpWithSpareBandwidth/1.2` misses its latency bound at seed 2, of seeds 1 to 6. No bug of the catch-up: the bound, 26.9 ms there, is within the noise of a link at 83% load.
  Without any pause, the handoff p99 of 15 periods was 22.8 to 36.7 ms, and 7 were above the bound. After the pause it was 23.2 to 36.2 ms, and 5 were. The test is unchanged, so any change of the traffic can fail it.
- A signal left the temporary file of a backup: [fixed](bugs/signal-leaves-temporary-backup.md).
- `cert rotate-ca drop` once gave a scheduler's calls in flight an unknown outcome. That was a bug of 0.6.0, which [0.7.0 had already fixed](bugs/scheduler-keeps-removed-members.md). It now has a test.

## Leads of release 0.8.0 that are no bugs

- After `lease renew` with a new session file, `get` can return a stale value. The lease's name is a token, and the file is the same as after `--token` with it.
  A session that was handed a token no longer reads at Latest. command-line.md now says so.
- `cert rotate-ca drop` does not check that `reissue` finished. It issues the remaining certificates itself: after a `reissue` that failed on one broker's file,
  `drop` and a reload, that broker served writes. Whether the nodes have received their files is the operator's check.
- MPICH 5's `MPI_Comm_create_from_group` hangs for 2 of a node's 3 ranks in a program without `MPI_Init`. It also hangs under MPICH's own `mpiexec`.
  With all ranks, or after `MPI_Init`, it works under both. mpi.md now says so.
- `list` now pins only after its first page, which was suspected to outlast the history window. A broker ends a page that has entries at half of the request's timeout.
  With link delays of 300 to 600 ms, and overwrites of up to about 75 MB/s, four listings of 4 to 59 s completed, none slower than with 0.7.0. A higher write rate, which shortens the window further, was not reached.

## Open leads of release 0.8.0

- A renewal of a pin that one member forwards to another names no user, so it counts against no share (read only).
- One restricted user's thousands of concurrent commits and exact reads delayed another's put by up to 3.3 s, and 0.3 to 0.4 s at the median. With 0.7.0 and `ReadAt`, that was 5.1 s and about 0.1 s.
- If every member's link carries 300 kB/s, a commit of 1.2 MB failed after 59 s, as leaders stepped down in turn. 0.7.0 does the same.
- MPICH 5 ranks with a private `/dev/shm` may wait without a timeout for the next program after a crash (read only).
- A saturated ioredis process lost a connection in 2 of 5 runs, against 0 of 5 with 0.7.0. That was before the [fix for evictions](bugs/redis-eviction-loses-refusals.md).
- No test covers the term check of `limitRecoveryFloor`. The model checker has a copy of it.

## Open leads of release 0.9.0

- With the leader's output at 300 kB/s, commits of 1 MB on half the brokers timed out in 4 of 4 runs, against 1 of 4 with 0.8.0. The cause was not traced.
- Two tests [failed once each](restored-test-checks.md), and their causes are unknown.
- Under the default limit, a heavy user's single caller with a timeout of 30 ms, on a broker of its own, sometimes falls from 650 commits a second to 9. [The check of rates](promise-check-0.9.0-clients-and-rates.md) saw that in 1 of 8 periods. Its probable cause [is fixed](bugs/serial-caller-starves-under-rate.md).

## Open leads of release 0.10.0

Models listed these while they tested the release's fixes. They come from reading, unless they say otherwise. The README has the bugs that a test shows.
The leads of release 0.9.0, and most of these, have verdicts by area: [recovery](leads-recovery.md), [members](leads-members.md), [brokers](leads-brokers.md), [users](leads-users.md) and [clients](leads-clients.md).

**Loss or wrong answers**

- Garbled last frames on a majority still look like a power loss, unless [one bit or the padding](recovery-evidence.md) is wrong.
- Members of 0.9.0 ignore a halt, so during an upgrade `force-recover` may refuse because they have a leader.
- The records of removals can miss a name that is listed while a `member add` waits, or a spare that is promoted during its removal. The enumeration of `force-recover` has no step between spare and learner.
- Commits between a divergence and the next comparison of digests are acknowledged.
- With two rolled-back disks, members once stopped with "another process has recovered under this member's name" in place of the halt. Twice the member with the lost commits stopped alone, and the store went on (seen; the one log that was kept said "state differs").

**Availability**

- A running member that loads a received checkpoint with too many leases dies without the documented message.
- Scattered writes among keys of 1 KiB take [4 to 8 times their estimate](command-cost.md#time-for-each-estimated-unit). A flood gave a restart of 6.7 s (seen). At level 7, a member of 1 GiB replays copies of such keys slowly.
- Under 1 GiB and load, a lease of 5 s ended once beside kills, and a restarted member was twice still unreachable after 5 to 10 s (seen before its [replay became faster](bugs/opening-heap-limit-slows-restart.md)).
- While a member loads a checkpoint, `force-recover` may report a conflict that does not exist. A replacement that is interrupted and then refused for memory leaves its successor as a voter in the file, so `force-recover` needs that machine too (seen once).
- A late withdrawal of a spare's replacement removes the only spare (seen once). `ListJobs` omits a job whose grant is read-only. An interrupt does not end a grace period if a third launcher's failure came first.
- Below feature level 8, a leader remembers the old voter of a withdrawn replacement. If that voter fails later beside a spare, it is removed, and does not become a spare.
- A leaf whose relays stay cut off, and whose links to the members were lost, can need 18 s to find the majority among 12,100 leaves.
- The installation of a checkpoint deletes the previous one before its last acknowledgment, which for tens of GiB can outlast the leader's timeout.
- A shared feed stays charged to the user who opened it. Reads at a parent and the number of adopted pins are not divided by user. At the limit of open rounds, the owner with the most can [lose its own withdrawal](bugs/one-user-evicts-withdrawal-of-another.md).
- A rate can make a launcher's keys miss the 2 s before Slurm's SIGSTOP.
- Prefix conditions beside buffered prefix deletions are undercharged: 6 s of that load gave a read of 2.6 s and a restart of 13 s (seen once).
- Replaying abandoned barriers of 4 million ranks took 13.5 s after 24 s of load from five users on shared cores (seen). Exact reads from C and Python may still be filed under another user's pin.
- An interrupted `member replace OLD LEARNER` of release 0.9.0 leaves no record, so `force-recover` may ignore that learner. A running machine of 0.9.0 in the file of a store at level 8 makes `member add` fail with misleading advice (seen).
- A second mount below an unmounted volume is taken for a new volume, and `demo` leaves its directory after SIGHUP or a closed pipe (both seen).
- Refused costly commits have no queue, and all users with full access share one backlog.
- A voter whose link is slower than the log falls behind again after its checkpoint. A shortage of memory still aborts a backup.
- `recovery-deletes-last-copy-of-commit` once took 17 s under load, as if refused, and not again in 166 runs. `force-recover` at once after two lost disks was refused, because the old leader had not stepped down (seen once).
- Three members that ran on stale copies, and then got their directories back, still demanded `force-recover` (seen once).
- A listing whose pin was made through another parent retried until its deadline around the leader's death. Beside costly small commits, most commits of 16 MiB timed out after 15 s (both seen).
- A relay left a starved follower of five members after over 6 s in 6 of 21 trials, against 1 of 21 before [the changes to its choice](striped-fetches.md) (seen, on a noisy host).
- An allgather was aborted after members were killed during an upgrade, and a held snapshot expired in a run with five kills of members (each seen once).
- One commit of 99,000 deep prefix deletions holds the members for a second. A mix of long prefixes and range deletions under 1 GiB gave restarts of 11 s (seen once, before directory records were counted).
- With three members of 1 GiB on two cores under costly commits, whole processes stalled for 2 s, and a leader stepped down (seen).

**Speed**

- In the first seconds of an outage, the search and the [path checks](path-checks.md#links-to-the-members-in-an-outage) of each leaf dial every member, and a peer's dial waits behind those handshakes. The checks' requests are not paced. Neither was measured at full size.
- A broker still returns to a parent that loses only large replies if the fault is on a relay's uplink, the lost reply was no fetch's, or its version has expired.
- One handover chose a follower with 17 to 44% of steal time (seen). The [rule against repeated handovers](slow-leader.md) is not measured at full size.
- With three members, a fence of 1M ranks makes only 300,000 ranks a second, at 183 MB/s and with 35% of the leader idle. The leader stops serving a start's reads after a second (seen).
- At full size, a handover stalled a fence for 3 s, one follower served 1.7M keys a second and another 0.2M, and 2,022 calls failed on three quiet machines at 75% of the target ([seen](where-the-time-goes.md#what-stands-in-the-way)).
- A shortage of 20% falls on a few relays. A window that adopts a stall as its base latency may keep it while the store has a backlog.
- Other jobs' p99 in a burst of puts through one relay rose from 258 to 338 ms with the [changes to the windows](overload-0.10.0.md), in overlapping ranges (seen).
- Brokers have batches of 20 to 50 ms while 12,500 fences reach each. A pipeline whose log index is stale runs each `Fence` in a goroutine until the refresh arrives (seen).
- One pair of concurrent large jobs in eight shares a broker's burst window.
- The Go client lists 1,000 values of 3 KB in 23 to 30 ms, where C takes 7. A `Put` of 8 MiB costs it 25 ms of CPU time, where `StreamCommit` costs 3 (seen).

**Preemption**

- `scancel --signal=USR1` reaches a program twice, and a launcher of 0.9.0 can end the grace period of newer ones. Neither [has a safe fix](sigterm-without-stopping.md#limits).

## Verdicts on leads of release 0.9.0

*Run* means that a model ran the corrected commands of the page.

### The manual, as a new user follows it

| Error | Verdict |
|---|---|
| `push` copies a symbolic link | [Fixed](bugs/push-copies-link-and-hides-failures.md): `TestPushFollowsLinksAndReportsFailures` |
| `push` exits with 0 after failures | Fixed, with the same test |
| A broker without systemd lacks its directory | Fixed in operations.md; run |
| `ROOTCAST_NAME` does not affect `push` | Fixed in operations.md, which names ssh's `Host` entry; not run |
| The trial restore has no steps | Fixed in backup.md; run |
| A restore also undoes `job end` | Fixed in backup.md |
| `force-recover` is refused if it runs at once | [Fixed](bugs/force-recover-refuses-after-start.md): `TestForceRecoverWaitsForMemberThatHasJustStarted` |
| The asyncio standby ends after 60 s, and writes without the lock's condition | Fixed in python.md; run, with a takeover after 65 s |
| The heartbeat examples miss an earlier death | Fixed in python.md and command-line.md; both run |
| Python's results, operations and conditions are not listed | Fixed in python.md; each result was checked |
| Debian's `pip` needs a virtual environment | Fixed in python.md; the installation was not run |
| `member remove` leaves the member in the file silently | Fixed: the command says so |
| The help of `lock` and `watch` names a timeout of 10 s | Fixed: `TestHelpOfUnlimitedWaitsNamesNoTimeout` |

| Behavior | Verdict |
|---|---|
| A waiting `member add` outlives a restore | Fixed: `TestWaitingMemberChangeEndsWithItsStore` |
| `top` measures no broker while the members recover | [Fixed](bugs/top-misses-brokers-without-parent.md): `TestTopMeasuresBrokersWhileMembersRecover` |
| A job starts within another user's job | [Fixed](bugs/job-starts-within-another-job.md) |
| `init` silently gives a member in a rack no broker, and `duplicate node name` has no advice | Fixed: both messages and operations.md name the remedy. `TestInitTakesRacksAndTopologyPrintsThem` |
| `status --brokers` tells a user of "a request of type 29" | Fixed: `TestRunbookUnderLoad` |
| The example worker leaves a job's children running | [Fixed](bugs/example-worker-leaves-children.md): `TestExamplesSchedulerEndsChildrenOfKilledWorker` |

### Contradictions between pages

| Subject | Verdict |
|---|---|
| 1. A failed write was not applied, but fences, interrupts and lost Redis connections | consistency.md now names all three |
| 2. The oldest release that can join | None any more: formats.md and upgrade.md both say 0.9.0 |
| 3. An upgrade is only a delay | Allgathers now survive restarts. upgrade.md names what does not: Redis connections and cursors, and pins. **Open:** no pin is handed to a restarted member |
| 4. Who sees `ErrSnapshotExpired` | consistency.md now names allgathers and versions before a grant |
| 5. A loss changes the store ID | It does within the fault model, as consistency.md now says in both places. Without evidence, no program can tell a rollback from a power loss |
| 6. A barrier's name is reusable | consistency.md now names Redis's `ID`, without which a resend cannot be recognized |
| 7. A lock's retryable timeout stops the lease's renewal | [Fixed in the clients](abandoned-contenders.md) |
| 8. An outage does not count against a TTL | Fixed for [a stall of the log](bugs/stalled-disks-expire-leases.md), and for [a wait for memory](bugs/stalled-apply-expires-leases.md) |
| 9. Addresses in certificates | None: handshakes ignore the address, and a restore reads it as a record of the machine. configuration.md says both |
| 10. No version recurs | That needs a correct clock, as consistency.md now says too |
| 11. The memory for 200M keys | None: 64 GiB is the least, and the rule's 86 GiB, rounded to 96, leaves room to grow. memory.md and scale.md say so |
| 12. Valkey's p99 | Fixed: README.md gives 39 ms for the default, and 27 ms without rewrites of the log |

### Assumptions about outside software

| Mismatch | Verdict |
|---|---|
| 1. Strict overcommit and reserved huge pages | Fixed: `TestMachineLimitFollowsHugePagesAndStrictOvercommit` |
| 2. A buffered write rewrites acknowledged frames on XFS | Fixed: `TestNoFramePassesThroughPageCache`. The fault model covers a file system without direct I/O |
| 3. A cgroup namespace hides an ancestor's limit | The limit cannot be read. memory.md says to set `--memory-limit` |
| 4. A holder's clock stops in a suspension | [Fixed](bugs/suspended-machine-keeps-expired-lease.md) |
| 5. The topologies of current Slurm | Fixed: `TestReadSlurmTopology`, `TestNestedIncludeIsRelativeToTheFirstFile` |
| 6. `/bin/kill` | Fixed: the package depends on procps |
| 7. Two alerts fire one event early | Fixed in deploy/alerts.yml |
| 8. PyTorch's `barrier` misses a count that `add` completes | Fixed: `test_add_completes_barrier` |
| 9. `import` accepts misspelled fields | [Fixed](bugs/import-accepts-misspelled-fields.md) |
| 10. renameio syncs no directory, and keeps no owner | Fixed: the roster's directory is synced, and `TestRenewedCredentialsKeepTheirOwner` |
| 11. Slurm can kill a requeued job's epilog | Fixed: [a process outside the scripts ends the job](slurm-job-end.md). `slurm-killed-epilog-leaks-grant` kills the epilog itself; a failed batch launch was not run |
| 12. A session file on SMB | All I/O now uses the locked descriptor. Not tried on SMB |

### The operator's tools

| Lead | Verdict |
|---|---|
| `addDenials` has no write probe; a backup never learns the roster; a waiting `member add` undoes a removal | Read: each was fixed earlier |
| `restore --stopped` denies before the backup is verified | [Fixed](bugs/corrupt-backup-denies-stopped-members.md) |
| A sole voter's successor reboots before the edit of the file | [Fixed](bugs/force-recover-counts-unstarted-successor.md), by the same rule; not run |
| A restore compares only votes | [Fixed](bugs/restore-accepts-differing-spares.md) |
| A member's stall timeout runs during a slower one's verification | Read: it is now a minute, as is the command's wait for that slower member. Not tried |
| An old member is removed although its successor has died | Read: the write probe requires a majority after the change. The result equals a death just after it |
| `export` omits a key that has the form of an allgather's; a member that missed a forced recovery and all replacements | Not tried |

### The clients

| Lead | Verdict |
|---|---|
| A Go call starts before a canceled `Fence` has returned | [Fixed](bugs/go-fence-repeat-skips-round.md) |
| `lock --session` leaves an old token, and so does a save that gets no lock | Fixed: [the first](bugs/lock-leaves-program-old-session.md), [the second](bugs/locked-session-file-keeps-old-token.md) |
| An interrupted `queue_pop` drops its element | [Fixed](bugs/torch-interrupted-pop-drops-element.md) |
| A waiting `lock` ignores signals | [Fixed](bugs/terminated-lock-waiter-blocks-lock.md) |
| In C, `lock` after `close_client` reports an unconfirmed lease | None: it reports the closed client (`test_closed_client_ends_waits`) |
| A contender stays under `lease run`, or after asyncio's `__aexit__` | [Fixed](abandoned-contenders.md) |
| Fortran's `wrap_text`; a plain read of `preferred_index`; `CLOCK_MONOTONIC` | Read: each was fixed earlier |
| PyTorch's `multi_set` raises `ValueError`; `add` with blanks | [Fixed](bugs/torch-add-refuses-padded-value.md) |
| An unpolled `Pipeline`; outcomes that are keyed by thread; `readGatheredValues`; a pin of 14 s | See [leads-clients.md](leads-clients.md) |
| A cap on the timeout of a renewal's attempt | Rejected: it would stop renewals on a link that is slower than the cap |

## The regression scripts of 0.4.0

124 of 136 pass on the final code of 0.10.0. Eleven of the others failed on 0.9.0 too, where their causes were traced:

| Scripts | Why they fail |
|---|---|
| `barrier-id-released-early-after-upgrade`, `upgrade-aborts-resumed-barrier`, `upgrade-expires-running-listing` | They need a node of 0.3.0, [which is refused](oldest-release.md). All pass with 0.8.0 and level 7 |
| `empty-member-adopts-replaced-stores-membership`, `broker-returns-to-replaced-store` | A restore [needs `--stopped`](store-generations.md). The first then passes. The second also expects brokers to follow a store with a minority of their file's members |
| `one-job-evicts-all-pins` | It expects a fixed limit of 2,048 pins, which now [follows the memory](../docs/consistency.md#fault-model). The other job keeps its pin |
| `open-mpi-4-second-program-fails` | The program [is refused](later-mpi-programs.md). Fails on 0.8.0 too |
| `interrupted-force-recover-outranks-live-store`, `rollback-beside-empty-disk-loses-commit` | The fix safely refuses a step of their set-up. They fail on 0.8.0 too |
| `redis-replies-differ-from-redis`, `redis-watch-misses-recreation` | Documented differences from Redis. They fail on 0.8.0 too |

The twelfth, `preempted-wrapper-loses-pmi`, fails by chance in its set-up: in 3 of 5 further runs, and 11 of 60 on 0.9.0. A copy that recorded the two ranks' unbuffered lines saw them interleave in 3 of 12 runs, and passed all 12.
`slow-reader-blocks-wide-reads`, which failed on 0.9.0, passes.
