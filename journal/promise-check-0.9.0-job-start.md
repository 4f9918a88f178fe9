# Promise check of 0.9.0: the job start and the clients

A model that did not write the code ran these checks on real processes: 3 members, and mostly 6 brokers with a fanout of 2.
The faults were kills and pauses of up to 12 s, also of all members at once, and failing or short log writes (`RLIMIT_FSIZE`). Proxies delayed and cut the clients' sockets.
Four runs also blocked single TCP connections in one direction.

| Check | Counts | Result |
|---|---|---|
| Rounds of fences, barriers and allgathers in Go, pipelines, C, Python and asyncio, with timeouts, cancellations, signals, deletions, restarted ranks and rates | 8 runs, 1,248,879 calls, 317,422 rounds. One had relays of 0.8.0, and one a rolling upgrade | The first find. No early release, repeated write or false error. Five planted violations were caught |
| Fences of 70,000 to 262,144 ranks | 4 runs, 87 rounds, 9.5M ranks | Each write applied once, and the members had one root hash after a restart |
| `Follow` in C and Python, watches, asyncio locks, the PyTorch store | 2 runs, 12,468 writes, 6,235 locks, 7,015 pushes | No violation. 8 elements were lost by 15 pops with unknown outcomes, as documented |
| `exec` with MPICH 4 and 5, Open MPI 4 and 5, and a PMI client; `torchrun` with a killed rank | 151 jobs; 5 jobs | One MPICH 4 job hung in `MPI_Finalize`. See below |
| `import` and `export` of 25,000 lines | 79 files, 80 failed or interrupted imports | Every export equalled its input |
| Withdrawal in Go, without faults | 2 runs of 1,440 calls | No peer was released |
| Large reads behind a failed pipeline, in raw RESP under four library names | 600 pipelines | No write ran, and no value was wrong. 28 reads were refused below 1 MiB, probably by the shared deadline |
| Fences across a forced recovery | 10 calls | Every error agreed with the writes |
| Commits and fences of 7,200 Go writers, while members or a relay ran a small fraction of the time | 3 runs, 3.6M calls, 4,926 won hedges. 181,525 were refused, 101,998 of them by a broker's queue | No refused write was applied, and none twice. A planted violation was caught |

## Finds

| Find | State at the end of the check |
|---|---|
| A restarted rank's allgather [returned its dead predecessor's value](bugs/allgather-returns-dead-predecessor.md), and [succeeded](bugs/allgather-succeeds-without-own-value.md): 6 of 12 trials | Fixed: 0 of 12, and 0 in the last three runs |
| A grant's rate of 200 a second yielded 40 with a link delay of 20 ms | Fixed: 1,000 ranks take 5.3 s |
| Under a rate, fences starve once a commit takes over 100 ms: 12 of 500 ranks in 15 s, where puts take 3.4 s | Open |
| A `wire.Fence` that a proxy replays applies again, unlike a commit | Outside the fault model: no client sends one twice |
| The test launcher needed `os.pidfd_open`, which conda-forge's Python lacks | Fixed, and not retested |

## Leads

- 27 allgathers failed with `ErrSnapshotExpired`, around a failure of all members or a broker's pause of 12 s. A call that never timed out can fail so, and the docs name only a later call.
- The MPICH hang needs no Rootcast: with `UCX_TLS=self,tcp`, 16 of 263 jobs of 4 ranks hung under `mpiexec` after their output. That supports the candidate in [the earlier hang](bugs/mpich5-test-hung-once.md).
- C's barrier errors can end in "the missing ranks are unknown: " without a reason.

Not tested: lost unsynced writes, hung disks, real Redis libraries, `fork`, and the command line's session files.
