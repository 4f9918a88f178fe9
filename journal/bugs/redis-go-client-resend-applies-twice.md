# go-redis applied INCR up to four times

- **Found by:** a model testing the Redis gateway.
- **Symptom:** a pipeline of 12,000 pairs of `INCR` and a `GET` of 2,049 bytes left keys at 4 on a healthy store. One `INCR` during a 6 s pause of the broker returned 2.
- **Cause:** one value above 2 KiB split a group into a commit for each pair, which outlasted the 5 s after which go-redis resends. The gateway also ran
  the commands of a connection that the client had already closed.
- **Fix:** a group merges while its values fit 1 MiB, and a refused group of many runs is halved. Each commit first polls the socket for a hangup.
- **Cost:** one `poll` for each commit. A write is discarded if its client closes the socket before it starts, whereas Redis runs it.
- **Tests:** `TestRedisDefaults/merged_large_values` and `TestRedisDiscardedCommands/hangup` in test/e2e.

## What the protocol cannot show

Client A sends `INCR k`, times out after the commit has started, and resends it on a new connection. Client B does the same, gives up, and its program
then sends a second, intended `INCR k`. The gateway sees the same bytes and events, and the right totals are 1 and 2. A command has no identifier, so
no gateway is right for both.

A pipeline can also still outlast a client's timeout: each `EXEC`, and each write between commands that end a group, takes a commit of its own.
