# Supervising processes, and logs that cannot stop a node

The new end-to-end tests were copied onto release 0.3.0. All fail there, except `dev` with standard error on `/dev/full`.

## Open MPI

Without a PMIx server, Open MPI starts singletons and never uses `PMI_FD`, so the launcher cannot tell it from a program without MPI.

| Option | Open MPI 4.1.6 | Open MPI 5.0.11 |
|---|---|---|
| Set Slurm's variables | Fails, with advice about `srun` | Singletons |
| `OMPI_MCA_ess=pmi` | Singletons | Singletons |
| `PMIX_NAMESPACE` without a server | Singletons | Segmentation fault |
| An unknown `OMPI_MCA_pml` | Fails, and prints the name | The same |
| An unknown `OMPI_MCA_bml` (chosen) | The same | The same |

Wrapper scripts often set `pml`, and have no reason to set `bml`. Reading the executable's libraries was not built: it misses scripts and interpreters.

## `_exit` after `MPI_Finalize`

MPICH 5.0.2 sends `finalize` from an `atexit` handler, with either value of `MPIR_CVAR_FINALIZE_ATEXIT`. Requests seen with strace:

| Library | End of `MPI_Init` | `MPI_Finalize` |
|---|---|---|
| 4.0.2, UCX | puts, barrier | barrier, `finalize` |
| 5.0.2, UCX | puts, barrier; neither on a single node | barrier |
| 5.0.2, OFI | puts, barrier on two nodes | nothing |

So the protocol cannot always tell a finalized rank from one that left early. Accepting every exit with 0 would leave the peers of an
early exit polling forever. A timeout for every such exit would kill a rank 0 that writes results after the others have left. The rule in
docs/mpi.md uses the timeout only where the requests are ambiguous. Two costs remain: an early exit under MPICH 5 fails the job after 30 s
and not at once; and under OFI, a job that continues for over 30 s after a rank's `_exit(0)` needs a larger `--finalize-timeout`.

The traces showed another fault. On a single node, the first barrier of MPICH 5 is that of `MPI_Finalize`, and the start-up timeout
applied to it: ranks that finished 5 minutes apart failed their job.

## A full quota

A commit that adds no bytes passes every quota. So node 0 reserves the exit record at its largest size, and padding that the abort record
replaces. Ignoring the refused exit record instead would release ranks from a barrier that another node never entered. A placeholder in
`pmi/abort` itself would fail launchers of release 0.3.0 in the same job. The limit on leased keys gives no credit for deletions: if that
one is reached, a successful job is unaffected, and the other launchers of a failed job exit with 2 in place of the rank's status.

## Descendants

A process group misses children under `setsid` or `timeout`, and a new group or session takes the terminal from the program of `lease run`.
A child subreaper has neither fault, and unlike a cgroup needs no delegation. `lease run` puts it in a second process, which also survives
SIGKILL of the first. `exec` is its own subreaper, and keeps the kernel's guard of each group for SIGKILL. `/proc` is scanned only while children remain.

A longer timeout alone did not let a job checkpoint. PMI stopped at SIGTERM, so `MPI_Finalize` hung; the other nodes saw an ordinary
failure; and when a wrapper script died of SIGTERM, the rest of its group was killed at once. Preemption is therefore a state of its own.

## Logs

Ignoring SIGPIPE alone leaves a node blocked on a full pipe. `O_NONBLOCK` would change the pipe for every process that shares it, and does
nothing for a hung file system. So a goroutine writes from a bounded queue. The Go runtime still writes a crash report directly to standard error.

## Further rules of `lease run`

- `lease supervise` has the same deadline as `lease run`. If only that process is killed, `lease run` ends the rest and exits with 2.
- A nested `lease run` or `exec` sends SIGTERM to its own processes.
- While `lease run` revokes its lease, SIGINT, SIGTERM or SIGHUP limits that wait to 5 s, and does not change the exit status.
- Linux does not enforce `ulimit -x`, so a lowered value distinguishes the program's orphans from those of earlier children. Only a privileged process can raise it again, and it is unreadable only for a set-group-ID process that `/proc` hides.
