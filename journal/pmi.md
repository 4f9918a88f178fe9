# The MPI launcher

**Problem.** One launcher a node must give MPICH a key space and a barrier, end every launcher when anything fails, and leave
no keys, with 4,000 nodes and no coordinator. Sources read: Flux RFC 13, MPICH's `simple_pmi.c` (an old revision), and the request
strings in Debian's libmpich 4.0.2, which sends `cmd=abort exitcode=N` where the RFC has a bare `cmd=abort`.

## Exchange

Ranks meet in their launcher, which commits the node's puts once and arrives at a barrier whose ranks are the nodes. The
barrier's token makes every later get a session read, so "absent" is final and needs no wait. `PMI_process_mapping` is computed
from the flags and is never stored. A get that the store cannot answer fails the job: MPICH treats any nonzero `rc` as an absent key.

## Failures

| Option | Verdict |
|---|---|
| An abort key alone | Does not cover a killed launcher. And whoever deletes the job's keys can delete it before a slow launcher has seen it |
| Deleting the prefix as the abort | Wakes barriers, but loses the reason and the exit status |
| Every launcher watches every node's key | 16 million notifications at 4,000 nodes |
| **Abort key, plus a ring of watches on leased keys** | Chosen. The key is the fast path and carries the reason. The ring costs one watch a launcher, and reaches whoever missed the key |

Details that came from working through races:

- A launcher that finishes revokes its lease, which its neighbour would take for a death. So there are two barriers at the end, and
  launchers stop watching between them.
- If one node's ranks exit while another's enter a barrier, separate barrier names would deadlock both nodes. They use the same
  barrier, and a key says in which round a node exited.
- Ranks start only after all launchers have joined. Otherwise a late launcher could join a job that had already failed and been deleted.
- An unconfirmed lease does not end the job, since a running MPI job does not need the store. The launcher resumes the lease.
- After a failure, launchers wait up to 3 s for each other before they delete the keys, so that all print the same reason. That
  is the whole 3 s whenever a launcher is dead or never came.

## Testing

- Wrong guess: the first leader-failure test held rank 0 back and waited for the other nodes' puts. None came: MPICH's first barrier
  has no puts before it. The test now kills the leader when the first address is committed.
- 64 ranks pinned to 2 cores of a loaded machine took 12 s with 8 launchers, and 17 s with MPICH's `mpiexec` on one node (one run each,
  at different loads, so not a comparison). Nearly all of it is ranks polling, so the test runs them under `nice`.
- Not measured: start-up time beyond 8 nodes. Each get is one read, and all-to-all address reads rely on the brokers' caches.
