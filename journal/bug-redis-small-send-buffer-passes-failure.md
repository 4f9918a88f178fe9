# The writes of a client with a small send buffer pass a failure (open)

- **Found by:** a model testing the Redis gateway with a raw socket. 0.6.0 has it too.
- **Symptom:** with `SO_SNDBUF` at 16 KiB, 958 of 1,000 writes behind an aborted barrier were applied.
- **Cause:** `backlog` assumes the kernel's default size. The gateway's descriptor does not show the size at the client's end.
- **Rejected, not tried:** a lower threshold. A few writes fill the smallest buffer, so nearly all steady traffic would be [refused for 4 s](bug-redis-steady-pipelines-stay-refused.md) after a failure.
- **Test:** the case `redis-small-send-buffer-passes-failure` in test/known-issues, which is expected to fail.
