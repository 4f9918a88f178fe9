# What raised the p99 of `wide` after 0.3.0

## Problem

`jobs` at `wide` had a handoff p99 of 13.6 ms with 0.8.0, and 9.9 ms with 0.3.0.

## Finding

A sixteenth of `wide` on two cores, with 250 brokers and a fan-out of 16, showed the difference. Each release ran under its own benchmark. A cell lists all runs.

| Handoff p99, ms | 0.3.0 | 0.4.0 | 0.8.0 | Now |
|---|---|---|---|---|
| As released | 7.2, 7.4 | 26, 26 | 21, 24 | 38, 46 |
| `--metrics-interval 1h` | | 10.1 | 12.0 | 8.3 |
| Scrapes 10 ms apart | | | | 11.3 |

The first guess was the standby links of 0.4.0, since every leaf had three more sockets. But the leaves' context switches had not changed, while the generator's lateness had risen from 0.7 to over 5 ms.
So the whole machine stalled. A profile of all processes, cut into windows of 20 ms, had a saturated window exactly once a second, in `scrapeMetrics` and the nodes' HTTP handlers.

**Since 0.4.0 the benchmark had scraped all members and relays at the same instant of each second.** It now spreads the scrapes, as Prometheus does. So most of the rise was the measurement's.
With about 260 handoffs in a run, the table cannot rank what remains.

## Half of `wide`

2,000 brokers with a fan-out of 45, 1,000 commits/s and 50,000 keys, on 16 cores of a machine whose disk other work used. The runs alternated, for 10 s each.
The second column also has the idle leaves of [relay-cost.md](relay-cost.md) and the members' new commit path, though with two Ps a member does not poll.

| | 0.8.0 | Now |
|---|---|---|
| Handoff p99, ms | 41, 16.5, 13.6 | 9.7, 3.5, 22 |
| Read p99, ms | 13.3, 3.2, 2.5 | 4.8, 1.7, 1.7 |
| Brokers' cores | 3.3, 3.0, 3.0 | 2.6, 2.5, 2.5 |
| Members' cores | 1.7, 1.9, 1.8 | 1.6, 1.6, 1.7 |

In the last run only commits were slow, which suggests the shared disk. The full `wide` was not measured again, so its goals of 7 ms and 2 members' cores are not shown to be met.
