# Large commits beside full tables of outcomes crash members of 1 GiB (open)

- **Found by:** a model as tester.
- **Symptom.** Three members have an `RLIMIT_DATA` of 1 GiB, the documented minimum, and a store at its quota. 12,000 copies have each returned 16 KiB of names, and 60,000 barriers with names of 1 kB have ended.
  Two callers on each of ten brokers then send commits of 31 MiB. Within 20 s all three members exit, with Go's `fatal error: runtime: out of memory` or the like (3 of 3 runs).
  With the copies alone, a member exited in 3 of 5 runs. Under `--memory-limit 1GiB` and a similar load, the leader's resident memory reached 1,089 MiB. In those runs, the members opened the store again when they were restarted.
- **Not affected,** in one run each: two brokers, a table of 2,200,000 small commits, and a limit of 2 GiB.
- **Cause,** by the code and without a heap profile. `divideLimit` gives the heap 720 MiB, and the Go runtime a soft limit of 540 MiB. The bounds within it do not follow the limit:
  128 MiB of deduplication records, 64 MiB each of open rounds and outcomes, 256 MiB of waiting requests, 64 MiB of input, 112 MiB of staged commits, and the log's entries.
- **Test.** The scenario of this name, which is expected to fail. It needs about 5 GiB, so it runs only by name.
