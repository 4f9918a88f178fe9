# The Redis gateway

**Problem.** Redis clients hold no token, pool connections and reconnect silently, and must still never read older data. The
goal for pipelined GET was twice Valkey's rate. **By the medians of three runs, the gateway has 2.1 times Valkey's rate at pipeline depth 128,
and 1.3 times at depth 16, where the goal is missed** (docs/redis.md). The first version, on two processors, had 0.6 and 0.4.

## Semantics

- The gateway is a user of the public client on the broker's own socket, so retries and sessions exist once. The broker then sees
  the gateway's user, so the gateway checks `SO_PEERCRED` itself. Grants for other users must change that check too.
- Freshness is an argument of `ROOTCAST.READ`, and not a mode of the connection, which a silent reconnect would drop.
- `ROOTCAST.OBSERVE` waits for the version before it raises the shared session. Otherwise one mistyped token would block
  every connection of the user.
- `DEL`, `APPEND` and `SET NX` reply with the earlier state, which a commit does not return. The gateway reads at Latest and commits on
  the condition that nothing changed. With n writers to one event log that alone costs about n²/2 commits. So after one conflict it
  commits unconditionally, and reads the version before its own. Not tried: an operation that returns a key's size, which would
  make these commands one round trip.
- `GetMany` fetches all values at once, so 512 pipelined GETs of a 16 MiB key would take 8 GiB. Hence `client.Batch`.
- redis-py writes a whole pipeline before it reads, so a blocking write of replies would deadlock. Unread replies are queued.
- Removing the Latest read of a new connection fails the restart test for all three clients. Removing the token check of the cached
  path failed no end-to-end test, apparently because a commit's reply advances the broker, so it has a unit test.

## Speed

Server CPU for each GET in ns, with 50 connections and 100,000 keys, on one processor. The variants took turns in one run on a
shared machine (load average 23), so differences under about 20% are noise. Each row adds to the one above. The cache index has 10 slots a
bucket. An earlier run with 5 showed no difference between the designs, because conflict misses dominated.

| Design | Depth 16, 3 runs | Depth 128, 3 runs |
|---|---|---|
| One multi-key read for each pipeline, over the broker's socket | 1550, 1900, 2225 | 1600, 1680, 1130 |
| Post the lookup to the loop, and wait on a channel (commit f337d11) | 1387, 1825, 2200 | 1490, 1530, 1270 |
| Look up on the connection's goroutine, between the loop's batches | 1237, 1587, 1750 | 1520, 1530, 2080 |
| Raw system calls | 1175, 1500, 1225 | 1250, 2480, 1810 |
| **Prefetch buckets and records, 16 keys at a time (chosen)** | 987, 1150, 1000 | 880, 1230, 950 |
| The same, with 5 slots a bucket | 1237, 1925, 1537 | 1010, 1400, 1260 |
| Valkey | 1112, 1287, 1162 | 860, 980 |

- Wrong guess: that the socket to the broker was the main cost. Removing it gained little. The first profile showed that 100,000
  cached keys caused 3.6 million fetches in 10 s: on a quiet store every key counted as volatile, so one miss fetched a whole read again,
  and the copies evicted other keys. The server now judges volatility by time.
- Next came index conflicts. By a Poisson estimate 0.35% of these keys did not fit a bucket of 5 slots, which is 5% of the pipelines
  at depth 16 and a third at 128. Each then takes the slow path for all its keys, and a round trip to the parent. Buckets now
  have 10 slots, which took the comparison script from 0.65 of Valkey's rate to 0.96 at depth 16, and from 0.6 to 0.75 at depth 128.
- At depth 16, the client socket's read and write were 38% of the profile, about half of Valkey's whole cost. Valkey makes the
  same calls, so one processor is unlikely to reach twice its rate at that depth. Deeper pipelines are bound by memory latency in the cache. Not tried: two processors
  for a leaf, and prefetching the 128 keys of a read in step with their lookups.
- Merging the reads of different connections was rejected without a trial: one miss would delay every connection.
- Raw system calls leave the runtime's monitor thread asleep, so a client that streams requests could hold a leaf's only processor.
  After 8 reads without a wait, the gateway uses ordinary calls.

Idle leaf, four processes each: 16.6 to 17.0 MB resident and 6 to 8 threads with the gateway, and 16.8 to 17.2 MB and 7 to 8 without.

## The index, again

A profile of depth 128 still showed the wire codec, which the cached path does not use. The estimate above was for a larger index:
a leaf has 16,384 buckets, so 100,000 keys average 6.1 a bucket, and by a Poisson estimate about 1.4% of them did not fit 10 slots. That is a fifth
of the pipelines at depth 16, and 84% at depth 128. A slot now packs 20 bits of the fingerprint and a 44-bit position into 8 bytes, so
the same two cache lines hold 16 slots. The price is that the cache empties itself after 16 TiB of records.

| Server CPU for each GET, two runs on a busy machine | Depth 16 | Depth 128 |
|---|---|---|
| 10 slots | 1,082 and 1,000 ns | 952 and 967 ns |
| 16 slots | 760 and 695 ns | 365 and 322 ns |

## One epoll instance

For [memory](broker-memory.md#the-redis-gateway), idle connections lost their goroutines and buffers. That also removed the read that
ended each request with `EAGAIN`, and the runtime's wakeup for output space. Wrong guess: that this would be a clear gain. It is within
the noise. Server CPU for each GET in ns, in turns at a load average of 40:

| Design | Depth 1 | Depth 16 | Depth 128 |
|---|---|---|---|
| A goroutine for each connection | 9202, 9118, 9803 | 876, 821, 817 | 385, 352, 422 |
| Parked connections and a pool of workers (60c754a) | 8946, 9920, 9044 | 780, 740, 836 | 404, 329, 315 |
| Valkey | 9160, 8865, 9120 | 1166, 1207, 1284 | 997, 860, 731 |

At depth 16 the kernel's read, write and wakeup of the client are spread over most of the profile, the cache takes 20%, and parsing
and encoding about 10%. So twice Valkey's rate at that depth would need fewer system calls than one read and one write for each pipeline.

A later profile, with the cache's burst prefetch, had 57% in the kernel: about 420 of 740 ns, where Valkey took 900 to 1,170 in all. Half of Valkey's
cost would leave at most 160 ns for the cache, the protocol and the runtime, which take 320. Most of the kernel's time allocates, copies and frees socket buffers, which
batching the calls would not save, so that was not tried.

## Reads are posted to the loop

A connection used to lock the loop's batch mutex and read the cache between two batches (last in e61866b). That gave the broker's state a second
way in, in which timers and connections were forbidden. It now posts one callback for each pipeline with `Loop.PostAndRun`, as a worker posts its
completion: if the loop is idle, the connection's goroutine runs that batch itself, and otherwise it waits for the callback.

| One cached `GET` to an idle broker, mean of 2,000 | Thread wakeups | System calls |
|---|---|---|
| Between batches | 1.01 | 5 |
| Posted (kept) | 1.01 | 6 |

The added call is the batch's `epoll_pwait`, once for each pipeline. The rate was not timed. A plain `Post` was not tried again: the first table has its cost,
and every connection that waits for the loop holds one of the 32 large workspaces.

## Rules and figures in release 0.9.0

### Combined commands

A group has up to a few hundred commands, 64 KiB of arguments or 1 MiB of values in the replies. Any command that is not on keys, such as `PING` or `EXEC`, ends it.

A write is one commit, also with `NX` or `XX`, and even if that condition is false. `SET ... GET`, or a transaction that reads and writes, first reads its keys.
If another writer changes them before the commit, it commits regardless, and then reads what it replaced, so contention cannot starve it. A failure of that read gives `OUTCOMEUNKNOWN`.
Until a rolling upgrade reaches feature level 7, the gateway decides `NX` and `XX` by a read, and retries after a conflict until its timeout.

If a transaction's writes and the values in its reply pass 48 MiB together, the gateway fetches those values after the commit.

### Timeouts and stops

`--resp-timeout` covers the memory, the reads and the commit of a command together, and grows by 1 s for every 4 MB that it commits or fetches. Once a pipeline has written, its waits for memory total at most that time.

If the failed command had to wait, the reads behind it, including `ROOTCAST.WAITKEY`, share its deadline plus an eighth of `--resp-timeout`, and then get `TRYAGAIN`.
So an outage delays a pipeline by at most 4.5 s by default. The timeout of a blocking command does not shorten later ones.

At SIGTERM or SIGINT, a broker runs the commands that it has received, and lets each `WATCH` or `MULTI` finish, for up to 5 s, and waits up to 4 s more for a write in progress.
Clients then have 0.5 s to read the replies. A barrier, or a `ROOTCAST.WAITKEY` that follows no `WATCH` and no write of its pipeline, closes its connection
at once, without a reply. node-redis, which does not resend, gets `TRYAGAIN` instead. New connections wait until the broker exits, and are then reset, so clients retry them on the next broker.

go-redis times a whole pipeline, so its `ReadTimeout` and `WriteTimeout` must also cover the sum of the successful commands.
If it abandons a pipeline that has written and has run for 2 s, not counting blocking commands, the gateway refuses the resend: for 11 s, a pipeline of that process
with the same first write gets `OUTCOMEUNKNOWN` for its writes and barriers. This also applies to a client that sends no library name.

### Who loses memory

| You see | Cause | What to do |
|---|---|---|
| `TRYAGAIN`, with a message about memory | Other clients held the memory that the command needed. Nothing was applied | Send it again, or its whole transaction |
| `TRYAGAIN` for a command or transaction that was sent slowly | It arrived at less than 2 MiB/s for 2 s, while other commands waited for its memory. Watched keys then count as changed | Send it again, from `WATCH` on |
| The connection closes with unread replies, or in a blocking command beside large input | It transferred less than 2 MiB/s for 2 s, while other commands waited for its memory | Read the whole reply before you process it |
| The connection closes while its pipeline waits for its turn | For 2 s, unread replies filled the memory that another client's small command needed. A pipeline that has written keeps its turn. Commands on up to 10 small keys have memory of their own then, and larger ones wait | Send shorter pipelines, or fewer at once |
| A very large command gets `OUTCOMEUNKNOWN`, or the connection closes before its commit or during its reply | Over a thousand other connections became busy, and needed its memory | Send smaller commands. A write may have been applied, so check before you resend it |

### Rates

The table shows `valkey-benchmark -t get -r 100000 -c CONNECTIONS -P DEPTH` on 64-byte values, against one broker of `rootcast dev`. For the
`SESSION` column, the broker was built with that default. The figures are rough: they are the ranges of 3 runs on a 32-core virtual machine with a load average of 15.

| Connections | Pipeline depth | `LATEST`, GET/s | `SESSION`, GET/s |
|---|---|---|---|
| 1 | 1 | 1,700 to 1,900 | 11,500 to 12,300 |
| 50 | 1 | 41,000 to 44,000 | 104,000 to 114,000 |
| 50 | 16 | 0.59M to 0.69M | 1.37M to 1.47M |
| 50 | 128 | 1.66M to 2.22M | 2.25M to 3.44M |

A pipeline of 3,000 `INCR`s (`-t incr -c 1 -P 3000 -n 3000`) takes about 17 ms. `tools/compare-valkey.sh 1 16 128` compares `LATEST` reads with Valkey on your machine.
