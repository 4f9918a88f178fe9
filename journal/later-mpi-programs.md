# A rank's later MPI program runs or is refused

## Problem

Three hangs or unexplained failures had one cause: the programs of a job share its PMI state, and nothing ended one that could not start.
See [direct modex](bugs/open-mpi-4-second-program-fails.md), [a killed Open MPI program](bugs/preemption-kills-program-and-next-hangs.md) and [a preemption in MPI_Init](bugs/preemption-during-init-wait-hangs.md).

## What now runs

An MPICH 5 program's `init` waited until the node's ranks had *finalized* the previous program. It now waits until they have all sent their next `init`, which MPI_Init would wait for anyway.
A program that SIGTERM ends during that wait has touched no shared memory, and the next one takes over its request. So no renumbering is needed.
The job's first program has no such wait: the launcher recognizes MPICH 5 only after `init`, and other PMI programs need not start on every rank.

## What is refused

The checks that fail an ordinary job were skipped in a preempted one, to keep its grace period. They now set a refusal there, which `pmi/refusal` carries to the other nodes.
It kills only the programs that initialized after the node's SIGTERM. The stopped tree gives that order exactly. Two checks are new: a PMI-1 program that ended in a barrier or before a peer had started it,
and a PMIx program after one that fetched another node's data without a collecting fence.

| Way to refuse | Result |
|---|---|
| Close the connection | Not built. An MPICH 5 program waits in shared memory and would not notice. Open MPI without a server [runs as singletons or crashes](process-supervision.md#open-mpi) |
| Fail the job | Ends the grace period of scripts that save without MPI |
| Register the namespace again | Tried earlier and undone, after four regressions |
| SIGKILL (chosen) | `SO_PASSCRED` names the sender of a PMI-1 `init`. For PMIx the helper reports the inode of each client's socket, which it already looks up, so its protocol version is 2 |

## Costs and limits

- A program after direct modex is refused even if it would send nothing to another node.
- Direct modex after a collecting program sends the launcher no request, because OpenPMIx answers from its copy. It was first left undetected.
  It shows as a first fence without data, at the end of MPI_Init. With `async_mpi_init` that fence is skipped too, so the program may fail on a stale address, or is refused after `--timeout`.
  With `async_modex` alone, Open MPI 4 collects data in the background and can read the old copy first: three programs in turn crashed, hung or passed, and crashed on 0.8.0 too.
  No request shows that mode, so the launcher reads the environment of a later program's first client. A parameter file is [overridden](bugs/async-modex-in-file-is-not-refused.md).
  The same rules refuse a later PMIx program that is not MPI and collects no data.
- OpenPMIx reports a lost client after 1 s. Waiting for that let a short program finish on one rank and be killed on another, on a loaded machine.
  So at a rank's second connection, the launcher also compares its count of active clients with the processes that still hold their sockets.
  That alone lost the race again under load, because the program ran on meanwhile. The helper now serves nobody until the launcher has judged a connection.
  Another rank's program could still join the dead one's fence first, and crashed, so after a SIGTERM every connection is judged.
- A PMIx program that is not dumpable hides its descriptors, and waits until the grace period ends.
- An MPICH 5 program that survives SIGTERM, is joined by a late peer and then exits without `finalize` also causes a refusal.
- Launchers of 0.8.0 ignore `pmi/refusal`.

`TestProgramAfterPreemptedOne` in test/e2e runs 13 orders of events with the real libraries.
