# An overfull follower exited while it caught up

- **Found by:** one failure of the scenario `memory-overfull-follower-cannot-catch-up` on a busy machine. `GOMAXPROCS=64` repeats it.
- **Symptom:** Under an `RLIMIT_DATA` of 1 GiB, the member exited with `out of memory` at 176 to 506 of its 506 MiB of nodes.
- **Causes:** A build with cgo gives each thread 8 MiB of stack, and a busy member had 30 threads. The packages have no cgo. Also, the check for exhaustion
  counted the empty slabs as used, although the reload of a checkpoint takes those and maps nothing.
- **Wrong guess:** the heap's slack. The runtime's memory limit caps it.
- **Fix:** Threads get 512 KiB, and under an rlimit only growth past the slabs' earlier peak can end the member. Of 6 starts, 5 failed before, and none with the smaller stacks, at up to 900 MiB.
- **Failed attempt:** Counting the empty slabs as free. That included the region that is mapped ahead, which is most of the margin of 24 MiB at a limit of 768 MiB.
  29 of 30 members whose data did not fit then panicked instead of naming their limit, against 0 of 30 with the peak.
- **Rejected:** Reserving the stacks of future threads would take half of that limit on 64 cores.
- **Tests:** that scenario, whose follower now has `GOMAXPROCS=64`, and `TestOnlyGrowthPastThePeakExhaustsAnRlimit`.
