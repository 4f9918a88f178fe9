# A half-closed Redis connection still counted in its barrier

- **Found by:** a model testing the Redis gateway with ioredis.
- **Symptom:** for 2 s after `disconnect()`, the rank could release its peers, and the commands behind the barrier then ran.
- **Cause:** `disconnect()` shuts down only the sending side, and the gateway took only a full close for a hangup.
- **Fix:** the end of the input is a hangup while a barrier runs, or while `ROOTCAST.WAITKEY` waits. The gateway polls the socket before and after the wait,
  because the event can be late. `WAITKEY` reads its key first, so `printf ... | nc -U` still gets a key that exists.
- **Cost:** one more read from the broker for a `WAITKEY` of an absent key. A client must keep its sending side open during a wait.
- **Test:** `TestRedisDiscardedCommands/half-close` in test/e2e.
