# `SET` with `NX`, `XX` or `GET` cannot starve

## Problem

The gateway read the key, and committed on the condition that it was unchanged. Beside 16 writers and 2 to 4 ms from the parent, `SET ... XX` never succeeded.
`SET ... GET` could commit without the condition and read the version before its own, but only within a budget of pins, and then starved too. A lock for each key ordered only the retries of one broker.

## Decision

`NX` and `XX` are the conditional puts of feature level 7: one commit and no read. No step's effect then depends on a read, so a conflict never needs a second conditional attempt.
Old values do not fit the deduplication table, so `GET`, and the reads of a transaction that writes, still need a read. There were two ways to order it.

| Commands a second, two runs | Commit, then always read the version before | Read, commit if unchanged, else as on the left |
|---|---|---|
| `SET ... GET` of 100,000 keys, 50 connections | 3,054 and 3,155 | 11,474 and 14,587 |
| The same, in pipelines of 16 | 14,697 and 16,980 | 50,709 and 63,131 |
| One key, 50 connections | 3,467 and 3,921 | 4,065 and 5,649 |
| One key, 1,000 connections | 3,710 and 4,725 | 2,485 and 3,221 |

The right column is chosen. The left makes a member rebuild an unpublished version for nearly every command. It also finds a missing grant or an oversized reply only after the commit, which turns a refusal into `OUTCOMEUNKNOWN`.

The budget of pins protected nodes without transient pins, which no longer join. **Wrong guess:** that a limit on concurrent rebuilds had to replace it. With 3,000 connections of three brokers on one key,
none failed in 7 s (0.8.0: 4 of the 9 load generators stopped at `TRYAGAIN`). The slowest of another client's 50 writes took 20 to 27 ms, against 6 to 11 ms beside as many plain `SET`s. A limit could also deadlock with the pool's memory, as the key locks did.

At level 6 the store refuses a conditional put, and the gateway decides the condition by its read. That shares the loop of a read whose snapshot expires, and can still starve, as in 0.8.0, until the upgrade ends.
Checked with members of 0.8.0, and with a relay of 0.8.0 below members at level 7: 100 locks with 16 contenders each had 100 winners, and 800 swaps returned 800 distinct values.

## Speed

`redis-benchmark -c 50` against one broker of `rootcast dev --brokers 2`, all on three cores of a busy machine. The versions alternate. Thousands of commands a second, in run order:

| Command | 0.8.0 | Now |
|---|---|---|
| `SET` | 25.8, 26.9, 20.5 | 25.8, 22.3, 27.0 |
| `SET`, `-P 16` | 154, 170, 122 | 172, 123, 155 |
| `GET` | 78, 83, 61 | 92, 68, 85 |
| `GET`, `-P 16` | 723, 863, 744 | 964, 720, 867 |
| `SET NX` of new keys | 13.7, 17.7, 15.5 | 21.3, 17.9, 18.2 |
| `SET NX` of new keys, `-P 16` | 69, 68, 66 | 96, 79, 87 |
| `SET NX` of one existing key | 59, 49, 58 | 35, 25, 35 |
| `SET GET` of 100,000 keys | 19.5, 16.3, 16.9 | 20.6, 9.1, 19.8 |
| `SET GET` of 100,000 keys, `-P 16` | 99, 85, 90 | 101, 66, 93 |
| `SET GET` of one key | 2.0, 1.8, 1.9 | 5.9, 4.4, 6.8 |
| `SET GET` of one key, `-c 1000` | 1.8, 1.6, 1.6 | 3.8, 2.9, 3.6 |

"Now" also has the executor's write set. **Cost:** `SET NX` of an existing key was a read and is now a commit, 40% slower. Reading first would spare that, but costs each successful `SET NX` a second round trip.
