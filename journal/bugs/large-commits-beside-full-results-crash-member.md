# Large commits beside full tables of outcomes crashed members of 1 or 2 GiB

- **Found by:** a model as tester.
- **Symptom.** Three members have an `RLIMIT_DATA` of 1 GiB, the documented minimum, and a store at its quota. 12,000 copies have each returned 16 KiB of names, and 60,000 barriers with names of 1 kB have ended.
  Two callers on each of ten brokers then send commits of 31 MiB. Within 20 s all three members exit, with Go's `fatal error: runtime: out of memory` or the like (3 of 3 runs).
  With the copies alone, a member exited in 3 of 5 runs. Under `--memory-limit 1GiB` and a similar load, the leader's resident memory reached 1,089 MiB. In those runs, the members opened the store again when they were restarted.
- **Wider trigger.** After 20 s of scattered overwrites beside snapshot handles, a sole member also exited under 2 GiB, with its other tables full too, and under 1 GiB after only 2,200,000 small puts (2 of 2 runs each).
  Under `--memory-limit` those loads stayed within the limit, at 1,911 and 863 MiB. So an rlimit, which counts the heap's address space, is reached before the limit of a cgroup would be.
- **Not affected,** in one run each: two brokers, 4 GiB with all tables full, and 2 GiB after the small puts.
- **Cause,** by the code and without a heap profile. `divideLimit` gives the heap 720 MiB of 1 GiB, and 928 MiB of 2 GiB. The Go runtime's soft limit is three quarters of that. The bounds within it do not follow the limit:
  128 MiB of deduplication records, 64 MiB each of open rounds and outcomes, 256 MiB of waiting requests, 64 MiB of input, 112 MiB of staged commits, and the log's entries.
  A heap profile then showed 240 MiB of tables, and up to 300 MiB of copies of large commits and log entries on the leader. Also, buffers of 31 MiB among entries of 1 MiB fragment the heap: it mapped 1.7 times its peak, and an rlimit counts all of that.
- **Fix,** in three steps, with one run after each:

| Step | The leader's largest live heap, MiB | Result |
|---|---|---|
| None | 464 | It exited |
| The number of serving loops, and their input and requests, follow the limit | 541 | It exited |
| From level 8, deduplication records take 1/32 of the limit at most, and outcomes 1/64 | 382, and 452 in a second run | It exited, and then survived with 1,024 MiB mapped |
| Under an rlimit, the Go runtime's limit is halved, but stays a quarter above the live heap | 415 | It mapped 931 MiB |

- **Tests.** `TestTablesShrinkWithTheMemoryFromLevelIntegrity`, `TestLargeRequestsOfAllLoopsFitInAThirdOfTheHeap`, `TestRlimitLeavesAddressSpaceForFragmentation`, and the scenario of this name, which passed 3 of 3 runs. It needs about 5 GiB, so it runs only by name.
- **Cost.** A member of 1 GiB has one serving loop, with a leaf's room for watches. Its store deduplicates a quarter as many bytes, so a late retry gets `ErrOutcomeUnknown` sooner. Under an rlimit, a member collects garbage more often.
- **Still open.** The margin is measured, and not proven: the sum of all bounds still exceeds the heap's budget at 1 GiB. Open rounds, unread replies, staged commits and the log's backlog do not follow the limit, and level 7 keeps the large tables.
