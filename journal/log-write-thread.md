# A thread for log writes

## Problem

With Linux's native asynchronous I/O, a killed member's sockets, lock and port closed 60 to 104 ms late, because the kernel first tears down the context. That lengthened every failover after a crash.

## Options

| Option | Result |
|---|---|
| Direct writes on the disk worker | Slower ([commit-path-owner.md](commit-path-owner.md#the-causes-of-the-costs)). A goroutine needs a P before and after each write |
| io_uring | Not built. Container runtimes and some distributions disable it, so it needs a second path, and a late write must be kept from a restarted member's log |
| **A thread that the runtime takes for one long system call** | It reads an eventfd, writes, and signals the loop, without a P. A killed process waits for its write, so none is late. It needs `go:linkname` for `entersyscall` and `exitsyscall` |

## Measurements

`jobs --scale local --keys 200000 --read-rate 0`, alternately. Pairs are handoff p50 / p99 in ms.

| | Asynchronous I/O | Thread |
|---|---|---|
| 32 EPYC cores, 3 s each | 3.13 / 5.7, 2.73 / 5.3, 2.96 / 5.6, 2.58 / 5.0, 2.70 / 16.9 | 3.28 / 5.9, 2.77 / 5.4, 2.78 / 5.3, 2.69 / 5.0, 2.78 / 5.3 |
| Members' cores | 3.56 to 3.66 | 3.64 to 3.91 |
| `saturate` there, thousands of commits/s | 202, 201, 230, 231, 234 | 128 (under steal), 207, 226, 227, 225 |
| 16 Xeon cores beside other work, 4 s each | 1.99 / 20, 0.83 / 8.1, 0.97 / 6.5 | 1.01 / 12, 0.83 / 3.8, 0.85 / 4.7 |
| From `SIGKILL` until a socket closes, ms: 90 MiB resident | 89, 99, 111 | 4, 6, 5 |
| The same with 1.2 to 1.4 GiB | 128, 125, 90 | 44, 44, 35 |

So the thread may cost 0.05 ms of the median, and 2% of the peak rate. On that busy machine 0.8.0, which has neither, also took 28 to 98 ms to close its sockets.

The guess was that a restarted member would no longer have to wait for its predecessor's lock and port. But the kernel also frees the memory first, so those waits stay.
