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
