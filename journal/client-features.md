# Export, followers and asyncio, and the cost of large results

All figures are from two cores of a busy Xeon, shared with 3 members and the brokers.

## Export and import

1M keys of 21 B with values of 64 B: import 5.2, 5.7 and 5.8 s, export 2.6, 3.0 and 2.8 s, each in under 32 MiB. Both are bound by the command's CPU time.

- Import has one commit in flight, so the applied lines are always a prefix of the file. Parallel commits would leave gaps after an error, and reorder repeated keys.
- A refused commit does not always name its key, so it is bisected: 12 rounds find the line.
- `encoding/json` replaces invalid UTF-8 and unpaired surrogates with U+FFFD, which would change a key silently. Both are refused before decoding.
- There is no end marker, so that `jq`, `grep` and `cat` keep a file valid. The cost is that a file cut at a line's end imports without an error.

## Follow in C

Go detects a replaced value by hashing the bytes that it has seen. The C library needs only libc, which has no SHA-256. It compares the manifest's hashes of the full chunks,
and reads the last partial chunk again. That costs up to 32 KiB for each change, and one more request once the value has a full chunk.

## asyncio

| Design | Result |
|---|---|
| The loop's executor | Not built: it cannot cancel, and its few threads are filled by waits |
| The protocol in Python, on one connection | Not built: a third copy of the rules for retries, barriers and locks |
| The C library on a coroutine stack | Not built: its errors are thread-local, and Python would run on a foreign stack |
| A thread for each call, which also polls an eventfd | Chosen |

In one run, a cached `get` took 52 µs, against about 21 µs for the blocking call, and 72 µs beside 5,000 waiting tasks. Those took 1.5 s to start and 0.8 s to cancel,
and the process had 184 MiB and used 0.2 cores while they waited. One cancellation took 0.4 to 1.1 ms.

A canceled lock interrupted the commit of its key. Its outcome was then unknown, which stops the lease's renewals. That commit now ignores a cancellation for 2 s.

## Large results

Of 14 calls, only Python's listing of 10,000 keys took more than twice Go's time: 21 ms against 5.8. It built two tuples and ran a Python function for each entry.
With a list for each field, and one allocation for each entry in C, it takes 6.2, 7.0 and 8.9 ms, against Go's 5.8, 6.1 and 5.2. The two changes were not timed separately.

`benchmark allgather --ranks 2000 --processes 16 --brokers 2`, alternately, in seconds:

| | `allgather` | Put, barrier, list | Append, barrier, get |
|---|---|---|---|
| Before | 3.4, 3.1, 4.1 | 4.7, 5.7, 4.9 | 1.0, 1.1, 1.1 |
| With those changes | 2.6, 3.2, 3.1 | 3.0, 2.4, 3.0 | 1.0, 0.8, 1.0 |
| Also with a page cache in the broker | 3.0, 2.0, 2.6 | 3.2, 2.3, 2.5 | 1.0, 1.1, 1.2 |

An allgather remains about three times as slow as an append here. It returns 4M separate values, where the append returns 2,000 that nobody splits. The nodes take about 40% of the CPU time, mostly to build the same pages for each rank.

The commit "server: try a cache of repeated listing pages" was meant to remove that, and was removed. With it, page walks still took 27% of the samples. The likely cause is that the ranks' walks wait
for the same fetches and advance together, so each has built most of its page before the first is cached. The next attempt should let identical requests wait for one walk.
