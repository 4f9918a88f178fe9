# PMIx for Open MPI

Open MPI 5 speaks only PMIx, whose wire protocol is private to OpenPMIx and changes between releases. So the library has to be the
server. Linking it would end the static executable, so it runs in `rootcast-pmix`, which forwards each callback over a socket pair.
flux-pmix (LGPL) was read for what a host must provide; no code was taken.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| When the helper starts | For every job, if it is installed | A flag, or inspecting the executable: MPI may be behind a script or an interpreter |
| A helper that cannot start | A warning, and the refusal of Open MPI | Failing the job: a broken libpmix would stop MPICH jobs |
| The helper's lifetime | Outside the process tree, ignoring SIGTERM | Inside: a preempted job needs PMIx for `MPI_Finalize`. The cost is that a failed job notices its last exit at the next scan, up to 0.5 s later |
| A fence of the job | A round of `pmi/exchange`, which already detects exited nodes | A barrier of its own |
| A fence of listed ranks (`MPI_Comm_disconnect`) | A barrier named by the ranks' hash | |
| Direct modex | A request key that the owner watches, and one answer for all nodes | Publishing every rank's data: it doubles the bytes in the default mode, which never reads them |
| Names of other nodes | `rootcast-node-INDEX` | Exchanging host names: one more read of all nodes, and launchers on one host would be merged |

## What failed

- Open MPI 5 printed nothing on `MPI_Abort` or a fatal error, because it sends its messages with `PMIx_Log`. The first log callback
  printed and completed at once, and deadlocked: OpenPMIx 4.2 holds the lock that the completion takes. Logs now go through the launcher like other requests.
- With the default data store (`ds21`), a second Open MPI 4 program in one rank's script fails in `MPI_Init`. Forcing `hash` fixed that, and broke
  Open MPI 4.1.6, with its bundled PMIx 3, in direct modex with several ranks a node. The likely cause is that such a client does not name the key in a get, so the
  server does not wait for the local peer's commit. The library's default stays. OpenPMIx 5 has no `ds21`, and there direct modex fails for that client even with one rank a node.
- MPICH 5 aborted in `MPI_Init` once the helper was installed, because it found both `PMI_SIZE` and `PMIX_NAMESPACE`. Ranks now get `MPIR_CVAR_PMI_VERSION=1`.

## Measurements

One run each, on a shared machine: the time from starting the helper (OpenPMIx 4.2.2) until it is ready, with 64 ranks a node.

| Ranks in the job | Time | Peak resident memory |
|---|---|---|
| 64 | 63 ms | 9 MiB |
| 4,096 | 96 ms | 17 MiB |
| 65,536 | 455 ms | 134 MiB |

Servers tried: OpenPMIx 4.2.2 and 5.0.8. Clients: Open MPI 5.0.11 (PMIx 5.0.8), 4.1.6 (bundled PMIx) and Debian's 4.1.4 (PMIx 4.2.2).
All runs were on one machine, with TCP between launchers.

## Requests and variables in release 0.9.0

| PMIx request | Behaviour |
|---|---|
| Init | Once one rank of a node has initialized, all must within `--timeout` |
| Fence, of the job or of a list of ranks | One fence among the nodes, with at most 16 MiB of data from each |
| Get of data that no fence has collected (direct modex) | The rank's node publishes it on request, within `--timeout`. Open MPI does this with `OMPI_MCA_pmix_base_async_modex=1 OMPI_MCA_pmix_base_collect_data=0` |
| Abort, finalize | Supported. An abort ends the whole job, and so does an exit without finalize, once the rank's script exits or starts another PMIx program |
| Log | Goes to standard error |
| Spawn, connect, publish, lookup, groups | Return an error: `MPI_Comm_spawn`, `MPI_Publish_name` and the `MPI_Comm_create_from_group` of MPI sessions fail |

Without the helper, Open MPI would run each rank as a separate job of size 1. So if the helper is absent or cannot start, and `-n` is above 1,
the launcher sets `OMPI_MCA_bml` to a component that does not exist. `MPI_Init` then fails the job, and prints
`Component: install_rootcast-pmix_to_run_Open_MPI_under_rootcast_exec`. A rank that runs its own `mpirun` needs `--pmix-helper=`, and must unset that variable.

Unless the user has set them, ranks get `OMPI_MCA_schizo`, `OMPI_MCA_ess`, `OMPI_MCA_pmix`, `OMPI_MCA_pmix_base_async_modex=0`, `OMPI_MCA_*_backing_directory`, and `MPIR_CVAR_PMI_VERSION=1`, which keeps MPICH on PMI-1.
Open MPI's shared memory is in `/dev/shm/rootcast-pmix-*`.

## Start-up time

With the helper installed, `exec` of `true` took 190 to 230 ms, and 30 ms without it. One node, shared cores, three alternating runs:

| Cause | Change | `true`, ms |
|---|---|---|
| The helper is a child, so the launcher scanned all of `/proc` five times, here 580 processes | It reads its threads' lists of children, and scans only if one is not inherited | 93 to 120 |
| OpenPMIx discovers the machine's topology, which no client got | A synthetic topology | 41 to 104 |

Skipping the discovery was only half right: without the server's topology, each Open MPI rank makes its own. Whole runs of an empty program on 16 cores, in ms:

| Program | Before | No discovery | Shared topology | The library's `mpiexec` |
|---|---|---|---|---|
| MPICH 4, 8 ranks | 388 to 415 | 231 to 263 | 327 to 370 | 170 to 208 |
| Open MPI 5, 8 ranks | 786 to 810 | 665 to 686 | 581 to 632 | 592 to 602 |
| Open MPI 5, 64 ranks | 2,013 to 2,155 | 1,828 to 1,967 | 1,251 to 1,534 | 899 to 944 |
| Open MPI 4, 64 ranks | 1,447 to 1,505 | 1,309 to 1,379 | 402 to 467 | 1,262 to 1,435 |

The helper cannot know the ranks' library, so it shares from 8 ranks on, where Open MPI's gain about equals MPICH's loss. It shares XML only: a mapping in memory was as fast, but depends on hwloc's release.
With 64 ranks of Open MPI 5, the last reaches `main` after 1.0 s, against 0.6 s under `mpiexec`. The cause is unknown.
Not tried: the discovery after the ranks' start, which would spare MPICH the wait. Not measured: a node with GPUs.
