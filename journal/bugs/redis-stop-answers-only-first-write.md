# A broker's stop failed one write, and left the next one to be resent

- **Found by:** a model testing the Redis gateway. 0.6.0 showed it in 1 of 25 restarts with 800 connections, and 036c0bd in 24.
- **Symptom:** `SET data` waited during an outage, with `SET ready` behind it, and the broker got SIGTERM. ioredis got `TRYAGAIN` for the first and resent the second, which was applied.
- **Cause:** the stop cancelled the write, whose failure armed the guard before `stopServing` ran. That let the failure out, and discarded the socket's unread input.
- **Fix:** a pipeline's first failure closes the connection without a reply if the gateway is stopping (`armGuard`). The client resends both writes in order. The case applied none out of order in 3 runs, against 315 in one.
- **Cost:** a write in flight that got `OUTCOMEUNKNOWN` by this race now loses its reply, as the others did, and [can be resent](redis-resend-after-lost-reply.md).
  With ioredis, an `INCR` in flight was doubled in 33 of 60 restarts, against 21 in 0.6.0, and no write was out of order in 74 restarts. That was [fixed later](redis-stop-drops-reply-of-applied-write.md).
- **Rejected:** refusing the remaining input after `shutdown(SHUT_RD)`. A client that is still sending would get `EPIPE`, and may not read the refusals.
- **Still open:** if the pipeline failed before the stop, the input that arrives too late and the refusals that do not fit the socket stay unanswered, as after a [crash](redis-restart-loses-held-refusals.md).
- **Test:** `TestStopSendsNoFirstFailure` in internal/gateway/resp.
