# Verdicts on the leads of clients, launchers and Redis

A model checked these on release 0.10.0. *Tried* means that it ran something. *Read* means that the verdict comes from the code, the manual or the journal alone.

## Locks, fences, rounds and listings

| Suspicion | Verdict |
|---|---|
| A read-only grant lets the holders of a lock of 0.9.0 overlap | [Fixed](bugs/read-only-grant-gives-lock-two-holders.md) from feature level 8. It reproduces below that level, and is a known issue |
| `revoke_lease(id)` ends a waiter only at its next renewal | [Fixed](bugs/revocation-by-id-keeps-waiter.md) within a client. Another client still learns it then |
| A second merged attempt of a fence skips the refresh of its log index | [Fixed](bugs/broker-upgrade-fails-running-fence.md): `sendAttempt` selects the group first |
| C reports every unknown outcome of an allgather's put as a timeout | [Fixed](bugs/closed-client-reports-other-errors.md): the error says "may lack the value", with its cause |
| A part behind an open merged commit is unknown at its timeout, and is sent later | [Fixed](bugs/killed-ranks-fence-writes-apply-later.md) |
| A dead job's late part applies under the next job's grant | Tried with a paused broker, a killed rank, and `job end` and `job start` for the same user and prefix. No part applied in 8 runs. An ordinary put that waited in the broker's socket did, in 4 of 4. That is an unknown outcome under a valid grant, and jobs.md now says why each attempt needs its own prefix |
| A killed and repeated fence applies after the rank's next one | Read: an unknown outcome allows it once the part has left its broker. barriers.md now says so |
| A timeout names the caller's own rank as missing | Tried: none of 5,032 lists did, with a link delay, pauses of the broker, or large puts. Read: the list is the store's, so it has the caller while its arrival is on its way. barriers.md now says so |
| A copy of an open allgather fails the first one of the new name | [Fixed](bugs/copied-values-fail-allgather.md). Tried: that allgather succeeded and left no key, and an export omitted the value |
| `export` omits an ordinary key that has an allgather's form | Tried: true, and unchanged. The name is reserved, and a listing cannot tell who wrote it. The manual and the help now say so |
| `readGatheredValues` reports a void round as completed | [Fixed](bugs/allgather-reports-void-round-as-completed.md) |
| Allgathers fail with an expired snapshot after restarts or a broker's pause | [Fixed](bugs/paused-broker-loses-allgather-values.md) |
| An allgather was aborted once, when members were killed during an upgrade | Read: below level 8 the store retains no values, and a rank that cannot learn the outcome is aborted. The run was not repeated |
| For 10 s a round completes with a dead rank and its value | Read: still true, and consistency.md states it |
| Two calls of one rank; evicted outcomes; rounds that change size | Tried only the first: 7,700 rounds with nested calls and restarts of brokers gave equal results, and applied each fence once. The others were not examined |
| A listing with a cache of 1 MiB and a link delay took over 20 s | Not examined |
| An overdue page makes `FollowSequence` spin | [Fixed](bugs/follow-sequence-spins-on-128-kib-event.md): a page starts above the last key |
| A commit of over 2,048 claims returns under 16 KiB of names | Read: true, since each move's names are padded to 8 bytes. queues.md now says so |

## Client libraries

| Suspicion | Verdict |
|---|---|
| Kept outcomes are keyed by thread, or by `str` and `bytes` | [Fixed](round-outcomes.md): `test_signal_loses_no_release` repeats the call in another thread, with `bytes` |
| PyTorch's `add` refuses blanks, and `multi_set` raises `ValueError` | [Fixed](bugs/torch-add-refuses-padded-value.md) |
| `queue_pop` loses its element if the process dies | Read: still true, [as with `TCPStore`](bugs/torch-dead-consumer-loses-element.md). A pop with an unknown outcome can lose it too, as python.md says |
| An unpolled `Pipeline` holds its broker's input memory | Read: it counts as a paused sender, which [no longer delays renewals](bugs/paused-writer-expires-go-lease.md). Not run |
| An exact read that reuses a pin keeps its version for only 14 s | Read: true. A broker reuses a renewal for 1 s, and the manual counts 15 s from that renewal |
| A client that sends 960 kB of reads before it reads blocks | [Fixed](bugs/client-blocks-before-it-reads.md) |
| A signal handler's `sys.exit` during `with session.lock(...)` leaves the key | Tried, and not fixed: an exception that is injected at the entry of `Lock.__enter__`, `__exit__`, `unlock` or `_unlock_key` leaves the lock held until its lease ends. One in `Lock.__init__` does not. CPython can run a handler at the entry of any Python function, so a fix needs a context manager in C |
| The C library aborts if `malloc` fails | Read: still true, and c.md states it. A leaf's memory bound was not examined here |
| `test_polled_watch_completes_batch` failed once | Tried: it failed again, with a batch of four of its five commits. Read: only a watch's state must be as new as the session, so the test was wrong for its watch of changes. It now takes several batches of those |

## Command line and launcher

| Suspicion | Verdict |
|---|---|
| `--previous-output received` is ignored if the mark is empty | Tried: after `barrier \| true`, it joined the next round |
| A command that cannot save its token lets the next read older data | [Fixed](bugs/full-disk-during-put-lets-session-read-older.md) |
| A session file that is replaced by an older empty one takes the tokens of `FILE.unsaved` | Tried, and not fixed: after such a rename, with another store's token in `FILE.unsaved`, `get` fails with "wrong store". It succeeds after `touch FILE`. `predatesUnsavedTokens` compares modification times. The change time would detect a replacement, but `chmod` would then discard the tokens |
| A program outlives its lease if both processes are killed, at a group signal at its start, or after `lease revoke` | Read: still true, and command-line.md states each. `lock` [watches its key](bugs/lock-holder-ignores-loss-of-its-key.md) |
| A preempted job misses SIGTERM, which also failed a run of CI | [Fixed](sigterm-without-stopping.md). Tried: `group-change-misses-sigterm` passed |
| A worker misses SIGTERM if neither limit can hold a mark | [Fixed](bugs/unmarked-responder-hides-new-workers.md) for real values of both. It reproduces for a job of another group, and is a known issue |
| SIGKILL waits for a scan of all processes; the wait for a sleeping process adds up over levels | [Fixed](bugs/busy-program-outlives-its-lock.md): walks follow the tree, and stop nothing |
| Preemption's SIGSTOP causes SIGCHLD | [Fixed](bugs/preemption-sigchld-blocks-checkpoint.md) |
| SIGTERM to every process kills a checkpoint step, and wrappers double it | Read: still true, and [inherent](bugs/broadcast-sigterm-kills-checkpoint-step.md) |
| `scancel --signal=USR1` arrives twice; a launcher of 0.9.0 ends the grace period of newer ones | Read: both still true, [without a safe fix](sigterm-without-stopping.md#limits) |
| SIGINT during the last barrier makes launchers disagree | Read: still possible, since a launcher that is interrupted cannot tell whether its arrival counted. Not run |
| An unknown outcome of a launcher's fence fails the job | Read: still true. `waitForNodes` does not repeat the puts, so the job fails, and no rank gets a wrong value. Not run |
| A log message of PMIx during the helper's start disables it | [Fixed](bugs/early-log-message-disables-pmix.md) |
| A rate makes a launcher's keys miss the 2 s before Slurm's SIGSTOP | Not examined |
| MPICH hangs in `MPI_Comm_create_from_group` or `MPI_Finalize`; one MPICH 5 job and one test did not end | Read: the first is in mpi.md, and happens under `mpiexec` too. The others are [still unexplained](bugs/mpich5-test-hung-once.md), and were not run again |
| A later MPI program waits with a private `/dev/shm`, or if it is not dumpable; a launcher that is killed at its start is noticed late | Read: the last two are still [stated](later-mpi-programs.md) [limits](leads.md). The first was not examined |
| Heterogeneous Slurm jobs | [Fixed](bugs/slurm-heterogeneous-job-loses-grant.md) |
| A scenario once failed with "no reload" | Not examined |

## Redis

None of these was run.

| Suspicion | Verdict |
|---|---|
| A conflicting `SET ... GET` or transaction counts twice against a rate | Read: `executeSteps` still makes a second commit after a conflict |
| A client's resend applies twice | Read: still true, [as with Redis](bugs/redis-resend-after-lost-reply.md) |
| ioredis runs `EXEC` without its `WATCH` after a broker's crash | Read: still true. The new connection carries no sign of the `WATCH`, and redis.md gives the remedy |
| Writes run behind a failed command after a lost connection | Read: redis.md still states it for node-redis. [The design](redis-failed-pipelines.md) has the other cases |
| node-redis stays refused if it never pauses | Read: redis.md still states it for 16 KiB in each iteration, and for 15,000 tasks. Large reads are [fixed](bugs/redis-large-reads-keep-writes-refused.md) |
| `WATCH` of an absent key aborts after other deletions; some replies differ | Read: [still true](bugs/redis-watch-misses-recreation.md), and documented. A repetition succeeds |
| Connections close under memory pressure, so an applied write gets no reply | [Fixed](bugs/redis-evicted-commit-gets-no-reply.md) once its commit has started. Read: a connection with unread replies can still close, as redis.md says |
