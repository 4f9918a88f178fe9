# Launching many nodes on one machine

`dev`, the tests and the benchmark share one launcher. It has to start many clusters at once, and 4,000 brokers in one.
All figures are single runs on a shared 32-core machine with other work running.

## Threads

The first run with 4,000 brokers failed near broker 3,500 with `fork: resource temporarily unavailable`, and broke other
programs' forks for about 20 s. The guess had been that memory or file descriptors would run out first. It was
`kernel.pid_max`, 32,768, which counts threads.

| Idle broker (mean of 200) | Threads | Anonymous memory |
|---|---|---|
| Calls `runtime.GOMAXPROCS` after startup | 7.5 | 3.5 MiB |
| `GOMAXPROCS=2` in the environment | 6.8 | 2.7 MiB |
| `GOMAXPROCS=1` in the environment | 5.6 | 2.3 MiB |

The launcher added one thread for each child, blocked in `waitid`. It now waits on pidfds in the network poller (148
threads at 4,000 brokers), gives leaf brokers `GOMAXPROCS=1` above 1,000 brokers, and refuses a cluster that cannot fit.
5 members and 4,000 brokers were then ready in 15 s and stopped in 4.5 s, with 24,000 threads on the whole machine. An
idle leaf used 15 MiB resident and 0.11 to 0.13% of a core, and an idle relay 21 MiB and 2.1%.

## Readiness

The first version started brokers as soon as the members accepted connections. A 16 MiB commit through a chain of three
brokers then left the first one's peak memory at 15 MiB, which gave it away: before the first election a relay reports no
majority, so its child moved to a member, and would return only about 5 s later. Tests of a deep tree could pass on a flat one.
The launcher now waits until every member reports a recent majority, and then starts one level at a time.

## Ports

Binding port 0 and closing it returns an ephemeral port, which any outgoing connection can take while the node is down.
The launcher picks ports below that range, and holds the UDP port of the same number as a lock between launchers. Lock
files would need a directory that all users share, and cleanup.

## Witnesses

A witness inside DIR would be simplest to clean up, but it is written on every sync, so benchmarks would measure another
path than production's. Deleting it on exit would turn each restart of `dev` into a recovery from power loss. So it stays in
`/dev/shm` with a link to its DIR, and each launch removes those whose link dangles.

## Bootstrap

A `--bootstrap` flag on `member run` would stay in service files and in `dev.json`, and would create a second history after
a wipe. Bootstrap is a separate command, which also refuses a member that still has a witness.

## Further rules

Ports are from 10000 to 32767, and `dev.toml` is rewritten with new ones on each run, which is why a store whose members changed cannot resume. Only one `dev` can use a directory at a time.
Its output is queued like a node's log, so a closed or unread pipe does not stop it.
