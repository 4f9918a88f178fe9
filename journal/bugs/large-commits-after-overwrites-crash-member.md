# Large commits after scattered overwrites crash members under an rlimit (open)

- **Found by:** a model as tester, as a remainder of [an earlier bug](large-commits-beside-full-results-crash-member.md).
- **Symptom.** The load is that of the earlier bug, with three additions: keys with a TTL at their quota, 130 open rounds of 4,194,304 ranks, and 20 s of scattered overwrites beside snapshot handles.
  Under an `RLIMIT_DATA` of 1 GiB, one to three of three members exit, with Go's `fatal error: runtime: out of memory` or the like (10 of 10 runs). Three exits had no such line in the log, and their cause was not recorded.
  In one run each of a similar load, the leader also exited without the open rounds, and a sole member under 2 GiB. They opened the store again when they were restarted.
- **Not affected:** the same overwrites and large commits with empty tables, or after 2,200,000 small puts (2 runs each).
- **Cause,** by the code and without a heap profile. The overwrites make the slabs take their whole budget, which the heap could otherwise use. The heap's bounds still exceed its own budget:
  open rounds, staged commits and the log's backlog do not follow the limit. `limitHeap` follows the live heap once a second, and an rlimit counts all address space that the heap has ever mapped.
- **Test.** The scenario of this name, which is expected to fail. It needs about 5 GiB, so it runs only by name.
