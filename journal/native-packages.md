# Packages of the clients and the PMIx helper

## Decision

`build.sh` cross-compiles without a C toolchain, and its output runs on any Linux. `librootcast`, the wheel and `rootcast-pmix` link
one distribution's libc or libpmix. So `build-native.sh` builds them for the machine that it runs on, and the main packages carry their sources.
`.ci/clients` tests the contents of the three packages. There is no RPM and no manylinux wheel.

The packaged pages had about 25 links into `journal/`, `deploy/` and the Go sources. `build.sh` turns each link without a packaged target into a path, so later links need no care.

## A new user's run

The Debian packages were installed in a private mount and network namespace, with 3 members, 2 brokers, and Slurm 22.05 with `SlurmUser=slurm`.
An unprivileged user's jobs ran the C and Fortran examples, MPICH 5, Open MPI 4 and 5, and `torchrun` with a killed rank. The epilog left no key, grant or quota.

| Found | Change |
|---|---|
| On the administrator's machine, the scheduler's user got "admin.pem: permission denied" | jobs.md gives the scheduler its own directory there |
| A second `torchrun` in one job raised an empty `RendezvousClosedError` | The error names `--rdzv-id`, and jobs.md uses the step's ID |
| Python's errors about numbers, such as "an integer is required", named no parameter | They name it |
| Open MPI ranks of two launchers could not connect with only a loopback interface | That is Open MPI's default. mpi.md has the setting |

| Measured on a shared machine, at a load average of 22 to 43 | Result |
|---|---|
| Starts and ends from Go, one run | 73 jobs a second from one goroutine, 176 from four |
| The same from four shells, one run | 34 jobs a second |
| Cached `get` relative to Go, three runs on 4 cores | C 1.1 to 1.4, Python 1.2 to 1.8 |
| Broadcast to 4,096 ranks relative to TCPStore, three runs on 4 cores | 0.76 to 0.97, against a goal of 0.5 |

## Memory safety of the C client

A reading of `clients/c` and `native.c` found no memory or locking error, and neither did these:

- 60 of the Python tests, with the extension built with `-fsanitize=address,undefined` and without leak detection.
- 9,100 new clients of that build, through a proxy that changed bytes in 15% of the broker's writes.
- A new case in `api_test.c`, also under ThreadSanitizer, that closes the client during reads of a large value.
