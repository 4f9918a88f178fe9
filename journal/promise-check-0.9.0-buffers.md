# Promise check of 0.9.0: buffers, overload and packet loss

A model that did not write the changes ran these checks. It also wrote the fix of its one find, which nobody else has tested.
They began at "server: copy every commit that waits for a reservation", and ended at "upstream: spread the moves of a slow follower's children over 2 s".

## Method

3 or 5 members and 6 brokers ran in network namespaces, on a loaded machine. Root and three restricted users, two of them with a rate, wrote values of 16 B to 6 MiB, and of 16 MB in one run.
Each value encodes its write and its size, and a quarter were near a buffer's size. Callers cleared their input after each call, and verified returned values again after later calls.
Each write also appended to a marker. Reads, pinned snapshots, copies, watches, followers, backups and restores were compared with the history that the final markers gave.

The faults were kills, pauses, empty disks, one-way cuts, links of 1 to 10 Mbit/s, and packet loss of 2 to 30% through nftables. In runs with disk faults, each member's filesystem was an image inside another.
Freezing the outer one hung the disk, and shutting it down without a flush dropped unsynced writes.

Eleven planted violations were caught. But **the load first missed the bug of the queued commit when that was put back.** Root's commits are queued only after a refusal
for overload. With 20 writers of 1 to 6 MiB added, 68 commits were malformed, and one that got an error was applied.

## Runs

The 39 runs had 464 faults, 5.2M writes, 6.4M verified reads and 60 GB of verified values. None showed a lost, repeated or corrupt write, or a wrong read. None of the 410,075 refused writes was applied.

| Part | Counts | Result |
|---|---|---|
| Builds that overwrite each frame after its handler, and the race detector | 5 and 3 runs | No retained frame. A reading of the commit, fence, forwarding and Go reply paths found none either |
| Overload | 46,485 errors from a broker's queue bound. One run had 3,000 writers | Passed |
| A handover whose successor is paused, killed or loses packets, or whose leader is killed | 12 runs | Writes paused for at most 0.65 s |
| Slow and hung disks, and power losses | 6 runs with images | Passed |
| Backups under faults, then a forced recovery and restores | 99 backups, 10 forced recoveries, 30 restores | Each equalled the history at its version. 4 more backups exited with 75, and left no file |
| Rolling upgrade from 0.8.0, with barriers, fences, leases and watches | 6 runs | Passed, but for the stall below |
| Fences of 1,500 to 4,000 ranks, and reads of up to 2,500 of their keys | 9 runs, 4 with such reads | Passed, but for the stalls below |
| The default limit on a heavy user | 2 runs under faults, 4 timed ones | **[A stream delayed its own user's job start](bugs/stream-delays-own-job-start.md)** |
| redis-py 5.3 and 7.4: pipelines, transactions and canceled asyncio calls | 4 runs | Passed |
| The Python client, with the address and undefined-behavior sanitizers | 4 runs | Passed |

Three runs failed the check's own rule that a round ends within 60 s. In one, the ranks' user offered 50 times its rate. In two, thousands of ranks retried with timeouts from 5 ms,
so they never all waited at once. Those two passed with retries of 40 s, on a later commit.

## The rules for locks

| Allowance | Verdict |
|---|---|
| `Lock` may report an unconfirmed lease | **Was too weak:** a client that abandoned every third waiter's lease passed. The error must now come a TTL after the grant. A client that never renews still passes the fault runner, since a starved machine also misses a TTL of 1 s |
| A failed `Lock` or `Unlock` explains two versions | As strict as the record allows: a put and a deletion, or two deletions |
| The grant and the first renewal are two calls | Valid, since `ErrOutcomeUnknown` is documented there. That load no longer calls `GrantLease`. The audit does, and accepted two errors that it never returns. It no longer does |

## Two leads that are no bugs

- **Concurrent `member force-recover` commands** left no leader in 2 of 122 rounds. Two voters had each created a store, and their commands exited with 3 and advised a repetition, which recovered.
  In the 98 rounds with a concurrent writer, no write was lost, and at most one command succeeded.
- **The second SIGTERM under `lease run`** comes from the wrapper, as `si_pid` shows. Rootcast sent one in each of 25 runs, and `runuser`, `su`, `script` and `timeout` forward theirs.
  With 0.8.0, 16 of 20 wrapped programs also got more than one.

Not tested: added network delay, for which the kernel lacked netem; hiredis; spares and changes of members; MPI; and the default limit's least rate.
