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
