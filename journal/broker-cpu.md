# What else a read costs

## Problem

The reads of an exchange took half of its time, `saturate` had lost reads since 0.8.0, and a relay and a leaf had missed the goal of half their CPU time ([relay-cost.md](relay-cost.md)).

## Method

Variants ran **at the same time** on the same cores of a shared Xeon, and their CPU time is the number of samples of one system-wide profile. Two copies of one build differ by about 3%.

## Roofline

A burst of 16 random addresses for each rank moves about 300 bytes a key. The floor counts the profile's copies, encryption, and the cache misses that one lookup needs.

| Process | µs a key, measured | Floor | What the floor is |
|---|---|---|---|
| Member | 0.26 with 50,000 ranks; 1.5 with 500,000, on a slower host | Half | The tree's nodes (a third), encryption and the socket |
| Relay | 1.1 to 1.5 | A third | Decryption, encryption, four copies in the kernel and one into the cache |
| Leaf | 0.85; 2.3 on the slower host | A third | The same without the encryption |
| Blocking client | 0.8 | A third | The socket, and a copy into new memory |

The rest is flat: no function has more than 5%. Collections were about 2% of a leaf with a full cache, so an off-heap cache was not built. By calculation a burst displaces a fifth of a full
cache, because only a key's second miss leaves the probation ring.

## Attempts

| Change | Effect | Kept |
|---|---|---|
| A leaf reads the runtime's heap statistics once in 128 turns, and in every turn only under pressure. A fix after 0.8.0 had removed that condition | The function was 7 to 10% of every leaf profile. `jobs` at `local` gained only 2%, probably because other code now takes its cache misses | Yes |
| A relay's filter records a reply's keys without a branch on each word | 5% of its read path in a burst | Yes |
| No runtime timer is pending in a leaf, so its sleeps set no kernel timer | Not measured alone | Yes |
| Every broker has a [fetch window](window-jitter.md#windows-of-leaves) | See there | Yes |
| A partial reply is completed without a second lookup of its keys ("fetch: complete a partial reply without looking its keys up again") | 6% more samples in leaves | No |
| Huge pages for a broker's whole heap | 7% of the read path, and 2% at `local`, for 9 MiB more in a quiet leaf | No |
| The client prefetches its stack and the reply after a wait | 3% in `BenchmarkReadBurst`, and 1% in an exchange | No |
| The client waits in an epoll instance of its own, so that the broker's read of a request does not wake it | A lone caller took 16.6 µs of CPU in place of 11.9, and brokers gained nothing. That wakeup seems to prepare the core for the reply | No |
| A busy relay starts a batch at most every 300 µs | 0.38 and 0.48 cores in place of 0.46 and 0.49, but handoff p50 rose by 0.5 to 0.8 ms | No |
| No unsolicited announcement within 25 ms of another | Relay 0.51 and 0.51 cores; leaves 3% less | No |
| An index that grows with the cache | Not built. Page faults are a third of a new leaf's first burst, but only 10 to 20 ms in its life, and rehashing costs more | No |

At the target's share, in two pairs on a busy host, a relay took 0.34 and 0.49 cores against 0.36 and 0.55 with 0.8.0, and a leaf 0.0134 and 0.0131 against 0.0147 and 0.0142. That load lacked the other relays' writes.
**Both still miss the goal of half.** A leaf wakes 260 times a second there, for about 50 µs each. A third of that is in system calls, and the same code takes a few µs in a batch.
