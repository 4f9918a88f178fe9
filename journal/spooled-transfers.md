# Spooled transfers

A transfer retains the nodes that commits replace before it has sent them. The quota leaves a third to a half of the memory for that, which a slow link outlasts under heavy overwrites.
0.9.0 then aborted and repeated it without end: [the bug](bugs/voter-never-rejoins-under-overwrites.md).

| Option | Result |
|---|---|
| Pace commits to the link | Not built. Commits would be slow for the whole transfer, which is minutes or hours, and a stalled receiver would stop them |
| Send the files of the leader's checkpoint | Not built. It writes nothing, but needs new messages, which a member of 0.9.0 lacks during an upgrade. The checkpoint may also precede a new member, and the receiver could verify it only after installing it |
| Write the records to a temporary file, and send that | Chosen. It is the job of a required checkpoint, and the receiver sees no difference |

Only a transfer that follows an abort is spooled, so the usual one costs no disk write. It needs free space for the tree's footprint. Without that, the next attempt is from memory again.

## Required exports

A shortage used to complete a required checkpoint within one allocation, even if an older transfer held the memory. Now it:

1. aborts every export that is not required, except that an advisory limit spares the oldest;
2. advances the required ones by 2 steps of the limit at a time, until that has freed 1 step of nodes. It completes them only if the slabs still exceed their budget by 2 steps.

It counts live nodes, since scattered frees empty no slab. Under an advisory limit that the kernel's limits are far from, each shortage advances the newer required exports once, and waits for nothing more.

## Measured

Three members share four cores. The store is at 98% of its quota, clients overwrite 200,000 values a second, and the voter's link carries 20 MB/s.

| Limit | 0.9.0, by the tester | Now |
|---|---|---|
| `RLIMIT_DATA` of 4 GiB | An abort every 5 to 7 s, and no checkpoint | One abort, and the checkpoint after 86 and 81 s in two runs. The slowest small commit took 503 and 548 ms |
| `--memory-limit 3GiB` | Not run | No abort, and the checkpoint after 40 s. No small commit took 500 ms |

These runs do not show whether a shortage advanced a required export. Only a unit test does.

## Limit

A voter whose link is slower than the log itself gets its checkpoint, and then falls behind again. Slowing the whole store to that link for good would break the rule that one slow machine slows nothing.
