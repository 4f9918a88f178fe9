# Large reads kept the writes of node-redis refused after a failure

- **Symptom:** Tasks that read values of 20 kB to 5 MB in a loop kept their connection's writes refused without limit. 480 kB in flight sufficed.
- **Cause:** A retry ends a failed pipeline only if the client has read every reply. It needs several reads for large replies, and its tasks send more in between.
- **Fix:** After 1 MiB of replies behind a failure, commands that return values get `TRYAGAIN` too, so the remaining replies fit one read. go-redis is exempt.
  With node-redis 6.4, the writes of six loads succeeded after 56 to 160 ms, and each task lost at most two reads. Before, four of the six stayed refused for all 5 s.
- **Failed attempt:** Refusing reads only once withheld replies were released. With small writes, nothing is withheld for many seconds.
- **Cost:** A failed pipeline of redis-py gets no values past 1 MiB. A program that [looks like one long pipeline](../inherent-limits.md#a-node-redis-program-that-never-pauses-stays-refused) loses its reads too.
- **Test:** the scenario `redis-large-reads-keep-writes-refused`.
