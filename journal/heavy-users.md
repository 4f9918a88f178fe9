# Flow control with real processes on one machine

## Problem

Flow control had passed the load simulation, which has no cost for copying, parsing or a page fault. Its first runs at `local` (4cd0c5a) missed `noisy` in every
activity, and `degraded` for capped followers. Figures are handoff p50 / p99 in ms, from single runs on 32 cores. `jobs` alone has 3.5 / 7.

## Heavy users

| Change | Values | Largest commits | Scans | Storm |
|---|---|---|---|---|
| None | 7.6 / 27 | 191 / 1,376 | 4.9 / 81, in the backlog of those commits | 4.0 / 80 |
| The generator's heap is sized for the heavy user (a1d2639) | 7.9 / 39\* | 74 / 309 | 5.7 / 35\* | 43 / 397\* |
| Validation in constant memory, prefetched invalidation, the background queue (c161f5b) | 9.3 / 26\* | 19 / 124 | 6.0 / 14\* | 8.8 / 127\* |
| A seventh of the apply time in place of a third; the shard's copy off its loop (63c032d) | 7.7 / 23 | 5.3 / 128 | | 4.1 / 26 |

\* With 30 to 45 s of steal in the run. The changes within a row were not timed one by one.

- **The generator was a large part.** The heavy user's garbage made its lateness 289 ms.
- **A leaf built 100,000 operations to validate a commit:** 7 MB of new memory, and about 30 ms of its only thread.
- **The credit protects only the log.** Before it, a serving loop received large commits back to back, and a relay copied a value for all its leaves in one batch.
  `event.BackgroundQueue` runs one such step at a time, and then pauses for three times as long. It measures time and not bytes, so it needs no rate for a network.
  The pauses shrink as the queue grows, so that a relay with 64 leaves times nothing out. That bound is by calculation: it was not run at `full`.
- Wrong at first: over 100 ms, a storm's own reads counted as contention, and a round took 244 ms in place of 176. Over 1 s it takes 212 ms. The rest was not traced.
- **A third of the leader's apply time delayed over half of all handoffs,** because followers and relays then handle the same keys.

Abandoned commits kept p99 near 150 ms for 20 s, until they were [withdrawn](staging.md#withdrawal).

## Long steps

Values and storms were then at 3.1 and 4.2 times the p99. A temporary log of every callback and worker task above 1.5 ms showed why.
Other work shared the machine, so each change is given by the step that it removed. Only their sum was timed three times.

| Step | Before | Change | After |
|---|---|---|---|
| All loops of a member at once | Up to 40 ms | A copy of 16 MiB cannot be preempted, which fits a collection waiting for it. It has steps of 256 KiB | Not seen again |
| Allocating a 16 MiB frame, on a serving loop or the Raft loop | 8 to 39 ms | A worker allocates it | Off the loop |
| Allocating the staged batch | 3 to 39 ms | Another goroutine assembles it | Off the state machine |
| The tree build of a 16 MiB value | 5 to 10 ms | That goroutine hashes chunks as they arrive | 2 to 5 ms |
| The leader's Raft loop in a bulk load | 81% busy | Large entries are sent without two copies for each follower | Not traced again |
| A broker verifies and caches a storm's chunks | 7 ms, back to back | The bulk link's input is background traffic, and its buffers are reused | Handoff p99 in most seconds of a storm: 18 to 26 ms, from 29 to 44 |
| A broker answers all requested pages | | They are background traffic | 15 to 26 ms, which is within the noise |

Together, beside values: p99 17 ms (15 to 26), from 23 (21 to 24). Beside a storm: 46 ms (39 to 52), from 87 (43 to 96).

- **A storm still misses the goal.** Its worst second has a collection in the generator, whose process holds both the storm's 64 readers and the other jobs: 7 ms stopped,
  and 32 ms of marking. Reusing the client's page buffers halves that garbage, and showed no gain in this figure.
- **Beside the largest commits, p50 missed its goal** in four of five runs on the loaded host: 6.6 to 17 ms. Without these changes it was 7.9, and 35 with 8% steal. That was not traced.
- **The storm that ran alone was paced.** It made replies late, leaves then probed their relays, and the relays counted the probes as other jobs' requests.
- Tried in single runs on a loaded host, and not kept: fetch replies of 192 KiB, and pauses twice as long. Both cut the storm's rate, to between 33% and 69%, with no clear gain.
  A bound of 8 MiB on uncommitted fragments, in place of 2, did not shorten the bulk load.

## Three loops that the simulation had not shown

| Symptom | Cause | Change |
|---|---|---|
| A capped follower: p99 36, and 123 for two | It looks fast without children, and all relays returned after 5 s | They return after 20 to 60 s: 15, and 57 for two, in which four relays still moved. That was not traced |
| A handover during a bulk load | The stager is empty while the next commit is in transit | It counts as busy for an election timeout |
| On a starved host, 1,653 calls timed out while handoff p50 was 75 | Commits waited in the relays' windows, which took no sample of latency or rate while they had a queue | After 2 s of queuing near the least limit, a window samples the latency |

On a healthy cluster of 64 leaves below members, on a shared machine, 1,867 hedges came to 285,000 upstream requests, and no parent or leader changed in 11 s.

## One violation

A `noisy` run of eeb13f7 on the starved host counted one violation, and **its text was not kept**. It had a change of leader in `batches_alone`.
The checker wrote other values to the same keys in each phase, so an abandoned commit of one phase could fail the read-back of the next.
No violation appeared in over 25 runs without a change of leader. With paused members and a read-back of every commit, 1 of 8 runs reported that the key
"does not show its write", and 0 of 8 with equal values in all phases, which the checker now uses. That fits the lost violation, and does not prove its cause.

A reading of the staging path found no way to apply a commit partly or twice. The simulation's 40 schedules with slow machines have about 400 changes of term, counted by member,
during a staged commit. They caught each of three planted bugs: refusing a commit after its last fragment, not deduplicating a staged commit, and applying an incomplete one at an election.

## The `dense` tail and token reads

At `dense`, a commit spends 0.7 ms in the leader's queue, 1.2 in replication and 1.2 in apply. The profiles are as flat as [read-cost.md](read-cost.md) left them.
Three designs were timed, three runs each, on a host with 155 to 650 s of steal in each run. **The series decides nothing,** so all were reverted.

| Design | M keys/s (unchanged: 2.8, 4.4, 5.3) | Handoff p99 over 2M keys (224, 55, 60) |
|---|---|---|
| A serving loop for each CPU (4c7c2b7) | 3.2, 5.3, 4.4 | 188, 81, 36 |
| Write a connection's replies right after its turn (73ce7a3) | 3.8, 4.8, 5.4 | |
| An entry every 0.5 ms (c5a0620) | | 146, 95, 70 |

Kept on the evidence of a profile alone: one read of the clock for a connection's turn (eeb13f7). Stage timers and hedges had made those reads 3% of a broker.

Over 50M keys, p99 was 21 ms with 26 s of steal, and 12.4 ms with 4 s. Over 5M keys it was 12 and 14 ms in `jobs`, and 9.9 ms in `zipf`.
