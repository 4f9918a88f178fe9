# The writes of a client with a small send buffer pass a failure

- **Found by:** a model testing the Redis gateway with a raw socket. 0.6.0 has it too.
- **Symptom:** with `SO_SNDBUF` at 16 KiB, 958 of 1,000 writes behind an aborted barrier were applied.
- **Cause:** `backlog` assumes the kernel's default size. The gateway's descriptor does not show the size at the client's end.
- **Failed attempt:** a threshold of 4 KiB, because a few writes fill the smallest buffer. The case passed, but after one failure, 200 of 200 steady pipelines of 20 kB [stayed refused](redis-large-pipelines-stay-refused.md).
- **Rejected:** reading the client's size with `sock_diag`. The broker's unit does not allow `AF_NETLINK`, and that interface omits other network namespaces.
- **Test:** the case `redis-small-send-buffer-passes-failure` in test/scenarios.
- **Fixed in 0.9.0:** see [failed pipelines](../redis-failed-pipelines.md).
