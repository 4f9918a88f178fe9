# An overload closed a connection whose commit was in flight

- **Found by:** a model testing the Redis gateway.
- **Symptom:** a transaction of 31 MiB was applied and got no reply, when 3,900 other connections became busy during its commit. Clients resend in that case.
- **Cause:** the eviction of the large command always closed its socket.
- **Fix:** once a commit has started, the eviction cancels only the request to the broker. The client gets `OUTCOMEUNKNOWN` or `TRYAGAIN`, and the memory is freed as early.
- **Limit:** the connection still closes if the memory is held by a command that is being received, or by a reply that the client has not read.
- **Test:** `TestEvictedCommitGetsReply` in internal/gateway/resp.
