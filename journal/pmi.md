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

## Rules in release 0.9.0

### Timeouts

`--timeout` bounds the wait for the other launchers, the first PMI barrier, the start of a node's other MPICH 5 ranks, and each later request to the store other than a barrier with its puts. On a single node, that barrier has no limit if every rank has already initialized PMI.
Until all launchers have joined, a dead one counts as missing, and `--timeout` applies. SIGINT or SIGHUP cuts a launcher's wait for the others to read its failure to 15 s.
A job reserves about 1 KiB of its quota at its start, for its outcome. A rank's death by SIGTERM still counts before the failures of its peers in the following second.

### Exit without finalize

A rank that exits before `MPI_Finalize` fails the job. With MPICH 5 the launcher cannot always tell: that library sends PMI's `finalize` from an
`atexit` handler, so a correct rank that calls `MPI_Finalize` and then `_exit(0)` never sends it. If a rank exits with 0 and without `finalize`, the launcher therefore checks two conditions:

1. The rank's requests were those of MPICH 5.
2. The node had no puts for the last barrier of the rank's current program, as is the case in `MPI_Finalize`.

| Conditions met | Example | Result |
|---|---|---|
| Both | MPICH 5 with UCX, after `MPI_Finalize` | The rank has succeeded |
| Only the first | MPICH 5 before `MPI_Finalize`; or after it with OFI, which has no barrier there | The job fails unless all ranks exit within `--finalize-timeout`, which an outage of the store does not affect. It also fails if the node's `mpich_shm_*` file remains, which `MPI_Finalize` removes |
| Not the first | MPICH 4.0, before `MPI_Finalize` | The job fails at once |

The table also applies if the rank's script starts another PMI program. After an MPICH 5 program, its `init` waits until all of the node's ranks have sent theirs.
Unless the job is preempted, they have `--finalize-timeout` to call `MPI_Finalize`, as the `mpich_shm_*` file shows. A script's steps between programs may take any time.

### A later program

| After | The next program |
|---|---|
| An Open MPI program that used direct modex across nodes, or that ended without `MPI_Finalize` | Is refused |
| An MPICH 5 program that a preemption ended in `MPI_Init` or `MPI_Finalize` | Runs, unless that program waited for another node or in a PMI barrier, or was the job's first and a rank had not started it |
| Any Open MPI program | Is refused across nodes if it uses direct modex or has `OMPI_MCA_pmix_base_async_modex=1`. The launcher's default of 0 overrides an ordinary MCA parameter file |
| The exit of a rank | Is refused |

### Requests

| Request | Behaviour |
|---|---|
| `init`, `get_maxes` | Version 1, subversion 1. Names and keys have at most 64 bytes and values 1,024, including the terminator |
| `put`, `barrier_in` | A node's puts are buffered, and become one fence when its last rank enters the barrier. A node has at most 16,383 puts between barriers, and about 65,500 distinct keys in all, because they belong to its lease |
| `get` | Reads through the node's broker. An absent key fails at once |
| `get` of `PMI_process_mapping` | Computed from `--ranks-per-node`. It is absent above 865 bytes, about 95 changes of the rank count, and MPICH then exchanges host names. RFC 13 prescribes an empty value, which MPICH 4.0 rejects |
| `get_my_kvsname`, `get_universe_size`, `get_appnum`, `abort`, `finalize` | Supported |
| `publish_name`, `unpublish_name`, `lookup_name` | Return an error |
| `spawn`, and any other request | Ends the job |
