# A failure ends a Redis connection that may have unsent commands

## Problem

No write may run behind a failed command. That is Rootcast's own promise: Redis 8.8 applied all 1,000 `INCR`s behind an error, but its commands do not fail for want of a majority.
RESP does not mark the end of a pipeline. The guard takes input for a retry if the client sent it after reading every reply, which is wrong for an event loop that reads while a full socket delays its sends.
0.8.0 held the last replies until such a client had been silent for 0.25 s, and estimated from bytes and commands whether to. Each patch of that estimate bred a case in one of two directions:
the tail was applied (952 of 1,000 writes with a small send buffer, 702 with a pause of 1 s), or retries stayed refused (200 of 200 steady pipelines). A crash or an eviction also lost the held refusals, and ioredis resent those writes.

## Options

| Option | Result |
|---|---|
| Tune the hold | No bound separates a slow pipeline from steady retries: they are the same bytes |
| Close after the failure | ioredis resends the unanswered commands, without the failed one. go-redis resends the applied ones too |
| Refuse writes until the client reconnects | No client reconnects after an error reply |
| End with an invalid line, for every client | ioredis rejects its queue and reconnects. But each timeout of a lone `ROOTCAST.WAITKEY` would cost it a reconnect and a logged error, and would break `redis-cli` and hiredis loops. go-redis and redis-py would lose the replies of long pipelines |
| **End with an invalid line, unless the guard is exact** | Chosen |

The guard is exact if the client had no unsent command when it read. That holds for go-redis, which blocks until it has sent its pipeline, and for any client whose only command in flight cannot have filled its socket.

## Details, and wrong guesses

- **The failure and the line are one write,** of at most about 32 KiB, which the kernel queues whole. Otherwise a crash between them leaves ioredis a failure and a closed connection. The write also has the refusals of the commands that have arrived, 437 at most, so that short pipelines get `TRYAGAIN` and no protocol error.
  A first version limited it to twice the workspace's buffer, which gave 56 refusals behind a blocking command. It now reserves the memory.
- **Wrong guess: redis-py sends a pipeline before it reads.** `redis.asyncio` has the same library name, and its transport reads during the write. An immediate line would cost the synchronous client every reply of a long pipeline, so it could not tell which writes were applied.
  The first design gave it every refusal of a pipeline of 64 KiB or more, and then the line, for its pool to find. That failed: an immediate retry of `redis.asyncio` met the line 20 of 20 times, and with hiredis see the next item.
  redis-py now never gets the line. The gateway [withholds its replies](#node-redis) until its event loop has had nothing more to send.
- **Wrong guess: a pool drops any connection with unread data.** With hiredis, redis-py's check parses that data, raises `InvalidResponse` and keeps the connection, so every later command fails. redis-py 4 sends no name and does get the line.
  So a line that may answer no command is an array header that ends in a bare CR, followed by the invalid element and LF. hiredis finds it incomplete and then sees the end of the stream. ioredis 5 and 6 reach the invalid element.
  A valid extra reply would not do: with no command pending, ioredis emits an error that ends a program without a listener.
- **Wrong guess: the line stops every event loop.** node-redis 4.7 and 6.4 stop writing at a full socket, reject only the written commands, and send the rest after the reconnect. See [below](#node-redis).
- **`WATCH` and `MULTI` delay the line,** because ioredis would continue on a new connection without them. A program that abandons a `WATCH` therefore gets `TRYAGAIN` for writes until it ends the transaction. The message says so.
  Ending at a plain write was rejected: another task of that connection would run its `EXEC` unguarded.
- **The output is shut down after the line,** so that a client which ignores it does not hang. Input is discarded, not closed: a client that is still sending would get EPIPE and resend.
- **The end line resets the pipeline's trace.** A pool that closes with the line unread would otherwise count as abandoning a slow pipeline, and its retry would be refused for 11 s.
- **Left:** a lone failure has no line. If ioredis sends a write before it reads that failure, and the broker crashes before it refuses the write, that is a [resend after a lost reply](bugs/redis-resend-after-lost-reply.md).
- **A stop** keeps its listener until the drain ends, so a dial waits in the backlog and does not use up go-redis's retries. It also sends a failure, which it used to hide by closing.
  It lets an open `WATCH` finish within the drain: ioredis sent the `EXEC` unguarded to the next broker, and lost 5 of 773 updates in three stops. A crash still does that, as a restart of any server does.

The timed hold, the backlog, the store's probe and the shared block of refusals are deleted.

## Results

With ioredis 5 and 6.2 at their defaults, behind a `ROOTCAST.WAITKEY` that times out, one run each:

| Test | Result |
|---|---|
| 1 to 100,000 writes: as one pipeline, as separate calls, and with a busy event loop | None applied. The retry succeeded after 53 to 255 ms, which is the client's reconnect delay |
| No write behind it | The connection stays, and the retry took 1 to 6 ms |
| 20,000 tasks that retry on one connection without a backoff | Each applied once, after one retry, in 0.4 s |
| 60 steady pipelines of 200 kB | 59 succeeded: all but the one with the failure |
| A failure during `WATCH`, and another client's write | `EXEC` was refused, and its retry succeeded |

`TestRedisDiscardedCommands` runs go-redis with and without its name, and both clients of redis-py 4.3, which sends no name. With a name from a connection hook, in 10 runs each of 10 to 50,000 writes, both got every reply, no write was applied, and the immediate retry succeeded.
Retries also succeed with redis-py 5 and 7.4, with hiredis, and with or without a name. Only the unnamed `redis.asyncio` 5 first got a `ConnectionError`.

## node-redis

With the end line, it applied 744 of 1,000 writes of 1 kB, and 45,601 of 50,000 `INCR`s. `disableOfflineQueue: true` prevents that, but is no default. It names itself, so it gets the guard of redis-py.
Withholding only CRLF refused every awaited retry, because node-redis takes CR for the end of a reply and sends before it reads LF. 
Withholding the last three bytes fixed that, but two tasks that awaited writes of 10 kB never wrote again: each reply caused a retry, so the socket was never empty.

So after 16 KiB of input, all replies are withheld, up to 1 MiB, which stops the retries. The gateway writes them one byte at a time, each once the socket is empty in both directions. An event loop sends between two reads,
so three such reads without another 16 KiB prove that its queue has drained, and the rest follows. That is a hold again, but it counts the client's own reads where 0.8.0 counted 0.25 s, so no pause or slowness defeats it.
A crash can lose these replies. redis-py then resends the failed command too, and node-redis resends nothing that it wrote.

One run each, with release 6.4. Release 4.7 gave nearly the same results on the new design.

| Test | 0.8.0 | Now |
|---|---|---|
| Writes applied in 10 pipelines of up to 5 MB, half with a busy event loop | 984 of 1,000 in one, and 49 of 50 in another | None. Each awaited retry succeeded |
| 200 tasks that retry without a backoff | 279 ms | 29 ms |
| 2,000 tasks, with a backoff of 100 ms | 257 ms | 182 ms |
| 2,000 tasks, with a backoff of 0 or 10 ms | 81 and 87 ms | 74 and 93 ms |
| 20,000 tasks | Refused for all 3 s | Refused for all 3 s |
| Of 40 unawaited pipelines of 200 small writes, 25 ms apart | 0 succeeded | 39 |
| The same with 200 kB, and an idle event loop between them | 21 | 38 |
| The same with 200 kB in every iteration of the loop | 39 | **0** |

The last row is inherent: those are the bytes of one long pipeline, which is why 0.8.0 applied writes in the first row. For a named client, sending the end line after the proof was rejected without a trial:
a pipeline that the program issues between the proof and its read of the line is split, and its tail is applied on the next connection.

A stop used to close the connection of a waiting barrier, so that its client would resend. node-redis sent only its unsent commands, and 760 of 1,000 writes passed the barrier. It now gets `TRYAGAIN`, and the stop waits for its queue.
A crash still does that. Four tasks that keep reading values of 300 kB overflow the withheld replies, and keep that connection's writes refused.

## Clients without a name

A node-redis that sends no name looks like an ioredis that sends none. The first must not get the line while it has unsent commands, and the second needs the line, or it resends refused writes after a crash.
The wrong guess was that these needs are opposite. An unnamed client now gets both: after 16 KiB of input, the first three bytes of its final reply are probes, and the rest follows in one write with the line.
Three bytes are no complete reply, so after a crash ioredis resends the failed command too. Without memory, the withheld reply shrinks to one refusal and the line.

Telling them apart by the case of their command names was rejected, because `sendCommand` and `call` pass any case.

| Writes applied behind the failure, without a name, one run each | Before | Now |
|---|---|---|
| node-redis 6.4 and 4.7: 1,000 of 1 kB, with an idle and a busy event loop | 744 to 968 | 0 |
| 50,000 of 10 B | 48,129 to 48,924 | 0 |
| 3 of 2 MB | 1 or 2 | 0 |
| ioredis 5 and 6.2, in all of these | 0 | 0 |

The objection above still holds for a *new* pipeline that the program issues between the last probe and its read of the line. node-redis splits that one as at any lost connection, which redis.md states.
