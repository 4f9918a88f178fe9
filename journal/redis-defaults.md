# Right results with a Redis client's defaults

All figures come from `valkey-benchmark` against `rootcast dev`, with the variants in turn, on a 32-core machine that other
tests kept at a load average of 13 to 18. They are rough: differences under about 30% are noise, and tables cannot be compared with each other.

## Reads

**Problem.** A GET after another broker's SET was stale 38 times in 40. [The first design](redis-gateway.md) rejected a mode of the
connection because a silent reconnect would drop it. With Latest as the default, dropping it is harmless.

One confirmation covers every command that had arrived before it began, and so does a commit. So the gateway confirms once for each read of the socket.

| GET/s at Latest, 50 connections, 3 runs | Depth 1 | Depth 16 | Depth 128 |
|---|---|---|---|
| One Latest read of all keys over the broker's socket | 68k, 72k, 76k | 462k, 741k, 743k | 1.18M, 1.27M, 1.77M |
| An empty Latest read, then the cache in the process | 75k, 75k, 78k | 724k, 991k, 1,046k | 1.91M, 2.15M, 2.57M |

The second is used from 8 GETs on. Below that it gains nothing, and a broker that is behind would pull and fetch in two requests.
docs/redis.md compares the final code with session reads: 0.4 of their rate at depth 1, and about 0.75 at depth 128. One connection waits
0.5 ms in place of 0.07. Session reads matched release 0.3.0 (1.19M to 1.48M against 1.47M to 1.50M at depth 16).
Not tried: sharing one confirmation among connections before it crosses the broker's socket.

The last comparison with Valkey 9.1 was of release 0.3.0, so of session reads: 82k to 91k against 80k to 94k at depth 1, 1.30M to 1.54M
against 1.12M to 1.16M at depth 16, and 2.50M to 3.74M against 1.51M to 1.67M at depth 128.

## Pipelined writes

**Problem.** Only plain SETs shared a commit. go-redis timed out on 6,000 INCRs and resent them.

Pipelined commands now run through the code of `EXEC`, and a refused group is halved until each command has its own error.
3,000 INCRs took 2.9 to 3.2 s, and take 16 to 17 ms. Plain SETs at depth 16 are unchanged (200k to 230k a second against 189k to 208k).
A group of n commands that all fail costs 2n refused commits. Pipelined transactions still take a commit each.

A second cause of the same fault: go-redis resends a pipeline whose first reply is `TRYAGAIN`. `ROOTCAST.WAITKEY` and `INCR` left the counter at 4.
So the writes behind an incomplete command are refused. The end of a pipeline is not marked, and the gateway takes it to be an empty socket.

## Contended writes

**Problem.** After a conflict, the gateway committed and then read the version before its own. A client may pin 2,048 versions in 15 s, so the
read failed after about 2,200 contended APPENDs, with the write applied.

- A delete or an append can now report the earlier size in the commit's reply. APPEND and DEL take one round trip and never conflict:
  6,100 to 6,400 APPENDs a second on 8 connections, with a p99 under 3 ms.
- Values cannot travel that way, because the deduplication table keeps every reply. `SET GET` had the same fault. It now has a budget
  of pins, and past it retries its conditional commit.
- Wrong guess: that retries would be fair, since the winner must first answer its client. On 64 connections the p99 was 1.7 s and the worst
  at least 3 s, at 370 commands a second. With a lock for each contended key they are 150 and 157 ms, at 560 a second. Brokers still race each other.

Below feature level 3 the store refuses both the size and `IfUnchangedSince`, and the gateway repeats the command in the old way.
That was run by hand with three members of release 0.3.0, and with one.

## WATCH

A transaction that writes nothing has no commit to check `IfUnchangedSince`. The gateway sends one whose last condition is always false,
and looks at which condition failed. A user without any write access cannot send it.
Redis does not count a DEL of an absent key as a change, so a deletion that reports an absent key leaves no record.

## 10,000 keys of 1 KiB

The gateway's reservation of 53 MB lowered the broker's budget for requests to 4 MiB, and the request had 10 MB. `client.Batch` now
sends 2 MiB of keys at a time, and reads the later ones at the version of the first, which costs one pin.

## Cost under overload

`TestBrokerSurvivesCombinedOverloads/leaf/redis_all`, three runs each: the leaf peaked at 107 to 108 MiB, against 107 to 123 in release 0.3.0.
But the go-redis clients within the flood completed 61, 1,237 and 1,036 calls, against 328, 6,061 and 11,458. The cause was not isolated.
A guess: the 500 flooding GET pipelines now read at Latest, and so queue for the gateway's memory, which cached reads did not.
