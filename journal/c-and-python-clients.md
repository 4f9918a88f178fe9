# C and Python clients

Ranks had only the Redis socket, where a client's resend applies a command twice, and which has no watches or leases.

## Design

The alternatives below were reasoned about, not built.

| Choice | Alternative | Why |
|---|---|---|
| One C library, which Python binds | Thin clients, and logic in the broker | Commit IDs, tokens and barrier tickets must outlive the broker, so most of the logic stays in the client anyway |
| A pooled connection for each attempt | Multiplexing, as in Go | No reader thread and no table of calls. Closing the socket withdraws an arrival. A fork handler only closes sockets. It costs a connection for each concurrent call |
| 16 random bytes for each commit ID | A client ID and a sequence | No state that a forked child could repeat |
| An extension module on the stable ABI | ctypes | Signal handlers can end a wait, and 4,096 values are converted without a Python loop |
| The PyTorch store reads at Latest | Session reads | Ranks also synchronize through collectives, which carry no token. A session read could then return an overwritten value |
| A watch keeps its keys in a sorted array | A hash table | No container to write. A batch costs time in proportion to the target's keys |

## What PyTorch needed

- A process group holds only the C++ base of a Python store, so the module keeps every store alive.
- Its C++ code calls `deleteKey` and `getNumKeys`, not the Python names.
- Workers get no round number from `torchrun`, and restart counts differ between agents. The handler agrees on a random ID in each round and exports it.

## Checks

The fault runner's `--driver` puts 12 processes of each client into the history. Two deliberate bugs in the C library both failed seed 22:
a new commit ID for each attempt (5 commits applied twice), and reads that ignore the session's token (1 old read).

Of the first 30 seeds, seeds 14 and 30 found a real bug. With one request in flight, the library gave every request the ID 1. A broker keeps an answered
arrival's ID until it renews the hold, so a prompt retry failed with "invalid argument". Request IDs now increase.

After that fix, 48 of seeds 1 to 50 passed. Seeds 24 and 25 ran at the same time, and broke only the deadline rule, in Go's sessions too. Both
histories stop for the same 1.4 s of wall time, and their late calls end together, which points to the overloaded machine. They were not rerun.

## Measurement

The figures are in docs/python.md. The first run showed TCPStore at 10.1 s for a broadcast to 1,024 ranks, against 0.1 s. That was wrong: TCPStore
looks up the name of `::ffff:127.0.0.1` for each connection, and waited for DNS. With `RES_OPTIONS=attempts:0` it takes 0.1 to 0.2 s.

In one of three runs a Python `get` took 2.2 times Go's (87 and 40 µs), and in the others 1.0 times. Go's own time varied twofold on that busy machine.
The goal of at most twice needs a run on an idle one. Nothing was measured across machines, or with NCCL.

## Figures of each client

The tables show the ranges of three alternating runs of `.ci/clients benchmark calls broadcast gather`, with 3 members and 8 brokers on one 32-core
Xeon at 2.8 GHz. **The machine was busy with other work** (load average 20 to 24), so small differences mean nothing.

| One session's mean, in µs | Go | C | Python |
|---|---|---|---|
| Cached `get` | 40 to 79 | 65 to 72 | 75 to 87 |
| `add` | 1,114 to 1,249 | 1,071 to 1,163 | 1,020 to 1,404 |
| `barrier` of one rank | 2,109 to 2,263 | 2,100 to 2,209 | 2,113 to 2,263 |

A rendezvous runs from the first connect to the last return. Each rank is a thread with its own connection, in one of 64 processes.
In a *broadcast*, all read one ID, as NCCL does. In a *gather*, all publish an address and read every other. Both include PyTorch's store barrier.

| Seconds | Broadcast, Rootcast | Broadcast, TCPStore | Gather, Rootcast | Gather, TCPStore |
|---|---|---|---|---|
| 64 ranks | 0.014 to 0.023 | 0.010 to 0.012 | 0.026 to 0.032 | 0.017 to 0.018 |
| 1,024 ranks | 0.06 to 0.11 | 0.10 to 0.20 | 0.20 to 0.33 | 0.62 to 1.0 |
| 4,096 ranks | 0.20 to 0.27 | 0.42 to 0.66 | 1.9 to 2.0 | 34 to 36 |

TCPStore is neither replicated nor durable, and is faster for a small job. Its times include a name lookup for each connection, which failed at once here.
With all processes confined to 4 cores, a broadcast to 4,096 ranks took 0.55 to 0.61 s, against 0.63 to 0.72 s for TCPStore.

These are the ranges of three alternating runs of `.ci/clients benchmark calls --brokers 2`. One session, 3 members and the brokers shared two cores of a busy Xeon.
A fence or an allgather has one rank. A command also starts a process and connects, which takes 6 to 9 ms. Large moves wait for their share of the members' time.

| Mean, in ms | Go | C | Python | Command |
|---|---|---|---|---|
| Fence, 1 write | 1 to 2.5 | 1.2 to 1.7 | 1.3 to 1.7 | 9.2 to 12 |
| Fence, 1,000 writes | 2.7 to 5.4 | 3.1 to 4 | 3.8 to 4.1 | 11 to 16 |
| Allgather, 64 B | 1.4 to 2.8 | 1.9 to 2.4 | 1.8 to 2.1 | 8.1 to 13 |
| Allgather, 1 MiB | 16 to 80 | 21 to 40 | 21 to 28 | 39 to 51 |
| 2 moves, 1 key | 1 to 2.3 | 1.3 to 2.2 | 1.7 to 1.9 | 14 to 23 |
| 2 moves, 10,000 keys | 220 to 240 | 220 to 240 | 220 to 230 | 230 |
| Lock and unlock | 1.4 to 3.1 | 1.7 to 2.8 | 1.6 to 2.2 | 18 to 27 |
| List, last 20 | 0.038 to 0.042 | 0.029 to 0.032 | 0.033 to 0.047 | 5.7 to 9.3 |
| List, 10,000 | 5.2 to 6.1 | 2.6 to 3.6 | 6.2 to 8.9 | 19 to 28 |
| Count, 1 | 0.019 to 0.024 | 0.017 to 0.022 | 0.02 to 0.024 | 5.7 to 9.1 |
| Count, 10,000 | 0.038 to 0.041 | 0.028 to 0.035 | 0.039 to 0.042 | 5.9 to 9 |

## Inputs that the first benchmark lacked

| Mean in ms, 8 cores of a busy machine | Go | C before | C after | Python before | Python after |
|---|---|---|---|---|---|
| List 1,000 values of 3 KB | 29 to 38 | 82, 148 | 10 to 15 | 91, 137 | 11 to 13 |
| List 10,000 values of 64 B | 5.8 to 14 | 4.1 to 6.5 | 4.4 to 5.1 | 12 to 22 | 9.6 to 12 |

- The C library made a round trip for each value above 2 KiB. It now sends up to 32 requests together, for at most one page of bytes.
- Python's entries are built in the extension module, and hidden from the garbage collector. This listing is still the largest ratio to Go: 1.3 to 1.7 in three runs.
- `rootcast get` of 16 MiB took 83 and 106 ms, and 33 to 39 ms without the copies in `fmt`. Any command spends about 9 ms starting, most of it in the initializers of the server's libraries.
- Go's allgather of 1 MiB seemed 2 to 13 times slower than C's. It is only the first to run: a new store's first such calls take 40 to 75 ms from Python too, and later ones 15.
  One run had a mean of 167 ms for Go's small allgather. That did not recur, and is unexplained.

## Where a rendezvous spends its time

A broadcast to 4,096 ranks on 16 shared cores, before the changes. Times are from the first rank's start, in one run of 333 ms.

| Phase | Half, 90% and all ranks done, ms | A rank's CPU, µs, range of 3 runs | With TCPStore |
|---|---|---|---|
| Connect | 89, 176, 219 | 186 to 366 | 205 to 235 |
| `get` | 167, 217, 258 | 106 to 132 | 68 to 81 |
| `add` | 210, 252, 304 | 81 to 101 | 29 to 35 |
| `wait` | 302, 323, 333 | 187 to 227 | 48 to 60 |

Brokers add 170 to 220 µs for each rank, mostly in system calls, and members 90 to 130. The sum keeps 16 cores busy for about 0.22 s, so the time is CPU and not waiting.
`get` is now one wait at Latest, `add` goes straight to the library, and `wait` encodes its keys once. In alternating runs they fell from 108, 102 and 226 µs to 79, 70 and 170.
The outcome of a group's agreement is one commit, without the read that followed a failed one.

`.ci/clients benchmark broadcast group --ranks 4096`, on an idle 32-core EPYC, with the same nodes: medians and ranges of nine runs, in three alternating sets.

| Seconds | Before | After | TCPStore | Ratio of the medians |
|---|---|---|---|---|
| Broadcast | 0.24 (0.21 to 0.42) | 0.21 (0.19 to 0.39) | 0.57 (0.50 to 0.82) | 0.37 |
| The same after `init_method="rootcast://"` | 0.40 (0.36 to 0.45) | 0.32 (0.31 to 0.36) | 0.56 (0.52 to 0.62) | 0.57 |

The broadcast meets the goal of one half, in each run (0.33 to 0.47). The old client's median met it on this machine too, and the two ranges overlap. On 16 shared cores the ratio was 0.4 to 0.7, and once 0.9.
A gather of 1,024 ranks fell from 0.26 to 0.32 s to 0.22 to 0.25 s. The first broadcast of each set is the slowest, for both stores.

With `rootcast://` the goal is missed. Its agreement adds five round trips to a rank's five, and TCPStore makes none.
Not tried: fences in place of its two barriers, which would save two, and a `wait` in one request, which the check of the key's queue prevents.
