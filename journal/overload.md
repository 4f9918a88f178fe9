# Saturating in place of collapsing

## Problem

On 12,100 brokers, 120,000 offered commits a second yielded 8,000, and after a power loss at 40,000 the commits returned 20 s later than the leader. Meanwhile the leader refused
200,000 to 530,000 commits a second, and replication took 5 to 11 s. This entry covers the brokers' commit path. Handovers and leaves that fall back to members had their own causes.

## Causes

- **A window grew with the latency that it caused.** It grows until it carries twice its usual rate at the present latency. If the store's capacity is below that rate, more commits in flight only raise the latency, and so the limit again.
- **The queues served commits whose callers had left.** A leaf forwards a commit with a timeout of 15 s, and a caller gives up sooner.
- **A refusal freed its slot at once,** so every waiting caller reached the leader five times a second, with its whole body.
- **A leaf that had fallen back to a member had no window.**

## Changes

A commit window shrinks once the latency exceeds twice the least one by 200 ms. A commit that has queued for 1.5 s is refused, conclusively. After a member's `ErrUnavailable`, its child repeats that error and forwards only probes.
The windows apply to every child of a member. The four were not measured apart.

| Successful commits a second, in `loadsim` | Before | After |
|---|---|---|
| Twice the capacity of about 1,000, timeouts of 3 s, in periods of 3 s | 786, 903, 155, 196 | 1,031, 1,074, 968, 1,069 |
| A capacity of 60%, timeouts of 5 s, in periods of 5 s | 1,111, 1,184, 430, 0 | 1,281, 1,272, 1,306, 1,307 |
| 2 to 6 s after an outage of 6 s, at a capacity of about 3,400 | 2,106 | 3,550 |

Real processes, with 8 relays and 30,000 commits a second, had all of loopback limited to 300 Mbit/s for 10 s. One run each:

| | Before | After |
|---|---|---|
| The members' most refusals in 2 s | 78,866 | 705 |
| From the end of the limit until the commit p50 was below 1 s | 12 s | 4 s |
| Commits a second while it lasted | 1,800 to 7,400 | 500 to 1,500 |

**The last row is the cost.** Reads filled that link, so the latency exceeded the bound whatever the commits did, and each window stayed at its least limit. A round trip that rises by 200 ms for good has the same effect until the broker restarts.

## Not built

| Option | Why not |
|---|---|
| A bound on all commits in flight, divided among the brokers | 8,000 commits are 80 ms for one store and 8 s for another |
| A bound that follows the usual latency, or a starved window's | Under overload each window would adopt the others' queue, and all would grow again |
| Holding commits while members refuse them | A caller with a short timeout would get `ErrOutcomeUnknown` where it now learns that nothing was applied |
| Repeating `ErrOverloaded` too | It also reports one user's rate limit. The bound keeps the leader's backlog far below the limit that causes the other kind |
