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
