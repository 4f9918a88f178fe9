# The structure of the server and the broker

## Problem

At aaa65a9, `server.Server` had 76 methods and `broker.Broker` 44. Their parts held pointers to them, so any code could reach any
state, and no part ran without the whole. `server` also held misses, segments, pulls and send windows, which no member uses. A point read had
seven paths. Three flags (`IsRelay`, `AvoidLeader`, `HasLeafWindow`) encoded four positions in the tree.

## Choice

- `Server` moves the head and dispatches. `New` creates the parts in order, and each receives earlier parts and the backend's functions
  that it calls. What they all read became two small types, `Head` and `memoryLedger`.
- An element still refers to its table: a `Request`, a `hold`, a `keyFetch`, an `entryRead`, a `forwardedCommit`. Their callbacks have
  no other context, and a closure for each would allocate.
- A point read has one decode, one lookup and one admission (`pointReader`). A wide or restricted read is a batch of one. The tree walk and the audit
  branch off in the last step. The gateway's `ReadCached` is that lookup without a connection.
- `broker/upstream` has the links, the choice of parent and the hedgers. `broker/fetch` has the caches' fetches, misses, segments and pulls.
  `broker/survey` and `broker/role` are independent of both.
- Grants, arrivals and the tree walk stay in `server`, although only brokers have clients in production: members run the same code for the
  direct clients of tests, and moving it would export most of `Request`.

## Deleted

e61866b is the last commit with each: [read-ahead](read-path.md), [commits through the parent](commit-route.md), and the survey's state
`unknown`, which described only nodes older than 0.3.0.

## Evidence

The simulator is deterministic, so the clients' histories of 200 schedules (50 each of the default kind, bursts, slow machines and membership
changes) were hashed before and after the split. 19 differed.

- The first guess was the sample of a relay's oldest fetch on a closed link. Restoring that changed no schedule.
- A read that is not ready is now charged the capacity of its reused buffers, as a miss always was, and not the size of its frame. The simulation's node
  caches of 16 KiB shrink by that charge. The sample also ended before the held announcements, not after them, which was restored.
- With that, and without the shrinking of the node cache on either side, all 200 histories are identical. They took 238.0 and 238.5 million allocations.

`TestPointReadsDoNotAllocate` checks that a hit and a miss allocate nothing. Nothing was timed. Cachegrind counted the instructions of
200,000 iterations, the test's own work included, with batches of one read:

| Instructions for each iteration | Before | After |
|---|---|---|
| A hit (`BenchmarkRequest`) | 1,927 | 1,973 |
| A miss and a hit in a whole broker (that test) | 12,031 | 12,426 |

Removing the two flags from the fault plans shifted their random draws, and the fixed seeds lost three kinds of fault. The draws stay.

## What it cost

The packages grew: `server` and `broker` had 7,719 lines without tests, and have about 8,130. A pointer to the owner is one line, and its replacement
is a list of fields, a constructor and, across packages, accessors. The deletions did not make up for that.
