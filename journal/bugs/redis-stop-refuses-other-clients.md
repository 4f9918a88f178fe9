# One connection's drain makes a stop fail other Redis clients

- **Found by:** a model testing [the longer drain](redis-stop-doubles-short-pipeline.md), which caused it. Release 0.7.0 stops at once, but applies writes twice.
- **Symptom:** one client had pipelined `SET` and `ROOTCAST.WAITKEY` of an absent key. The stop took 5 s, which exceeds go-redis's default retries, so another client's barrier failed with a dial error. An unread reply, an incomplete command or a load of large values prolongs the stop too.
- **Cause:** `Gateway.Close` removes the socket, cancels barriers and closes idle connections before it waits for the slowest connection.
- **Rejected without a trial:** a shorter drain, which would again apply writes twice.
- **Not tried, for lack of time:** closing the other connections and the listener only after the drain. They can start writes meanwhile, so their input would have to be suspended.
- **Test:** the case `redis-stop-refuses-other-clients` in test/scenarios.
- **Fixed in 0.9.0:** see [failed pipelines](../redis-failed-pipelines.md).
