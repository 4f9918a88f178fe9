# Results of release 0.3.0 at full scale

Measurements with 4,000 broker processes on real machines. Each figure is measured, in one run, unless it says otherwise. Runs are of commit `bc222e3`.
In those marked †, the brokers ran `c0f8e13`, which [limits TCP segments](segment-size.md). [benchmarks.md](../docs/benchmarks.md) defines the workloads, and
[scale.md](scale.md) has the analysis and the results of earlier releases.

**The store carries the peak rates over 50M keys through each fault, with no wrong answer and no lost write. At peak it misses its handoff goals on this hardware,** where an idle
handoff already takes 18 ms at p50 and 29 ms at p99.

| What | Goal | Result | Met |
|---|---|---|---|
| `jobs` at peak for five minutes, twice | No violation or failure | None in 650M checked answers each | yes |
| Its handoff p99 | 40 ms, and twice the idle p99 | 225 ms in both. The median 10 s had 194 and 79 ms | **no** |
| Its handoff p50 | 25 ms: 1.5 times five round trips and a sync | 50 and 33 ms | **no** |
| The same, grouped, for 12 s† | p99 40 ms | p50 22 ms, p99 47 ms | **no** |
| A quarter of the peak rates, for 8 s | p50 25 ms, p99 40 ms | 22 and 39 ms | yes |
| `zipf` at peak, without and with two learners | p99 80 ms, no failure | 96 and 103 ms, no failure | **no** |
| `exchange`, 200,000 ranks† | 3 s | Grouped: 2.8 s. Spread: 5.0 s | grouped only |
| Other jobs' handoff p99 meanwhile† | 100 ms | Grouped: 188 ms. Spread: 279 ms | **no** |
| 4,000 brokers start at once | All serve in 10 s | 0.8 s; 1.3 s on 250 machines | yes |
| The leader loses power at peak | Commits resume in 1 s | 0.6 s | yes |
| The leader and a follower are cut off at peak | Commits resume in 1 s | 0.9 to 1.0 s; longest handoff 1.6 s | barely |
| A relay's machine fails at peak | Reads resume in 1 s | Longest read 0.7 s | yes |
| Brokers restart under 11,700 sessions† | No older read | None | yes |
| Members restart with 50M keys | 60 s | 56 s, all five at once, after SIGKILL | yes |

## Method

| | |
|---|---|
| Machines | Virtual, 8 vCPUs and 32 GiB: 5 for members, 2 for learners, and 64 with 62 or 63 brokers and one generator each |
| Noise | Hosts are shared. Steal time was up to 1.6 cores on a member, and 2.7 on a broker's machine. Before each five-minute run, leadership was moved to a member that had shown little |
| Network | Tunnels that take 0.6 cores of a busy machine. A round trip is about 3 ms, and [grows](packet-rate.md#the-cost-of-a-round-trip) once a machine has 13,000 exchanges a second with many peers |
| Load | `--scale full`: 250,000 connections, 40,000 commits/s, 2M reads/s |
| Keys | 50M. The bulk load took 102 s, with both learners. Two followers needed about 35 s more |
| Spread topology | No groups: each machine's brokers are under 62 different relays on 62 machines. Handoffs cross relays, and nearly every hop crosses the network. Used unless stated |
| Grouped topology | One `[[brokers]]` group for each machine, so a relay's children are local, and both ends of a handoff share it |

```sh
rootcast-bench run --workload soak --scale full --warmup 15s --duration 5m --reuse-keys --brokers 4000 \
    --endpoints '/run/rootcast/*[0-9].sock' --generator-count 64 --generator-index "$INDEX" --output "result-$INDEX.bin"
rootcast-bench merge --json result-*.bin
```

`soak` is `jobs`, reported every 10 s. Both ends of a handoff are on one machine, which times it; passing the token takes no time.
Generator lateness p99 was 2 to 5 ms at peak, and 34 to 84 ms in `exchange`.

## Latency

Handoffs, in milliseconds. None of these runs had a violation or a failure.

| Workload | Time | p50 | p99 | p99.9 | Longest |
|---|---|---|---|---|---|
| Idle: 400 commits/s | 15 s | 17.9 | 29 | 45 | 47 |
| `jobs`, first run | 300 s | 50 | 225 | 381 | 2,097 |
| `jobs`, second run, with another leader | 300 s | 33 | 225 | 459 | 635 |
| `jobs`† | 120 s | 33 | 73 | 128 | 375 |
| `jobs` with `--commits-via-parent` | 30 s | 33 | 68 | 106 | 235 |
| `jobs` with two learners | 8 s | 36 | 80 | 104 | 128 |
| `jobs`, grouped† | 12 s | 22 | 47 | 68 | 99 |
| `jobs` at a quarter of the rates | 8 s | 22 | 39 | 55 | 68 |
| `zipf` | 15 s | 48 | 96 | 120 | 188 |
| `zipf` with two learners | 15 s | 51 | 103 | 137 | 283 |

The five-minute runs had 17 and 26 checkpoints, and no election. Reads took under 5 ms at p50, and 35 and 40 ms at p99.

| Miss | Cause |
|---|---|
| p99 of the first run | From its third minute the leader had about one core of steal time, and sent about 70 MB/s. Two followers fell behind and stayed so, and all relays moved to the other two. Whether only the host limited their catch-up is not known |
| p99 of the second run | Four consecutive intervals of 10 s had a p99 of 199 to 510 ms, mostly in commits. The cause was not found. The other 26 had 65 to 97 ms |
| p50, and p99 otherwise | A handoff is five round trips. Load lengthens them, and a relay holds a commit for an estimated 5 ms to keep the leader's packet rate down |
| `zipf` | Most reads go to a member, and a broker's machine passes 17,000 packets a second each way. Learners cut a follower's output from 82 to 55 MB/s, which is not the limit |

## Exchange

Medians, in seconds from the start. `jobs` runs at the peak rates meanwhile.

| | Exchanges | Published | Released | Read | Deleted | Slowest exchange | Other jobs' handoff p50, p99 |
|---|---|---|---|---|---|---|---|
| Grouped† | 3 | 1.4 | 1.7 | 2.7 | 2.8 | 3.0 | 55, 188 ms |
| Spread† | 3 | 1.8 | 2.1 | 5.0 | 5.0 | 5.5 | 61, 279 ms |
| Spread, 3M keys; the slower one | 2 | 1.6 | 1.9 | 3.9 | 3.9 | 3.9 | 77, 303 ms |

When spread, each relay sends about 70 MB of wide reads over the network. Other jobs' commits wait at the members behind the relays' [send windows](exchange.md#open).

**Two further runs at `bc222e3` failed,** each after five minutes of `jobs`: a few leaves' TCP connections stalled, and their requests timed out. `c0f8e13` removes the cause that the sockets showed.
The spread run† followed only two minutes of `jobs`, so it is weak evidence for that fix.

## Faults at peak

Two runs, of 90 s over 50M keys and of 70 s over 3M. The leader was identified just before each fault that hit it. No request failed, and 396M checked answers had no violation.

Beside the peak load, 128 more sessions on 16 machines wrote unique keys, about 5,000 a second, and recorded each acknowledgment. After each run, **all of them were present at their versions:** 525,692 and 424,498 writes.
The pause in commits is the longest gap between those acknowledgments, on three of the machines. Other figures are for the 10 s in which the fault began.

| Fault | Keys | Pause in commits | Longest handoff | p99.9 | p99 of the next 10 s |
|---|---|---|---|---|---|
| `member transfer-leader` | 50M | Under 0.25 s | 0.19 s | 119 ms | 69 ms |
| The leader and one follower are cut off from all others for 5 s | 50M | 0.87 to 0.96 s | 1.6 s | 1,204 ms | 107 ms |
| A machine with one relay is cut off silently, and loses power | 50M | Under 0.25 s | 0.76 s | 360 ms | 86 ms |
| The leader is cut off silently, and loses power | 3M | 0.56 to 0.64 s | 0.79 s | 684 ms | 100 ms |

- The two members that were cut off had caught up 4 s after their return.
- The machine that failed ran no generator. Its relay's 61 or 62 children, on other machines, carried load.
- The power loss dropped the leader's unsynced writes, and its witness was removed. It was restarted 10 s later, replayed its log in 8 s, and had recovered 11.5 s after its start. Its recovery
  forced an election, with a longest handoff of 0.26 s. All five members then had one root hash. The other four kept their power, so this does not show that a commit survives on synced data alone.

## Lag and restarts

One run of `jobs`† at peak, grouped, had all of these at once for 14 s, on different machines, with no failure or violation. Ranges are over the machines.

| Machines | Condition | Handoff p50, ms | p99, ms | Longest, s |
|---|---|---|---|---|
| 48 | None | 18 to 27 | 31 to 62 | 0.08 |
| 4 | `--announce-delay 50ms` | 22 to 27 | 37 to 48 | 0.07 |
| 4 | `--link-delay 50ms`, which a handoff meets four times | 220 to 223 | 235 to 301 | 0.41 |
| 1 | Relay stopped for 5 s | 24 | 700 | 5.1 |
| 3 | All brokers killed, and restarted at least 1 s later with `--link-delay 50ms` | 220 to 230 | 3,441 to 3,949 | 4.3 |

No leaf exceeded 57 MiB, and no relay 369 MiB.

## 250 machines

At commit `401d852`, with 2M keys: 5 members as above, and 16 spread brokers and a generator on each of 250 machines. The 64 machines with a relay had 2 vCPUs, and the others one. No request failed, and no answer was wrong.

| Load | Time | Handoff p50, ms | p99, ms | Generator lateness p99, ms |
|---|---|---|---|---|
| 740 commits/s | 5 s | 15 | 50 | 4 |
| Half of the peak rates, on 250,000 connections | 10 s | 36 | 262 | 83 |

At half of the peak a machine had 0.76 cores busy on average, so the one-core machines were short of CPU time. [packet-rate.md](packet-rate.md#the-second-comparison) has runs on them at the peak commit rate.

## Cost

Cores are those of the store's processes in `jobs`, without the generators and tunnels.

| Topology | Commits/s | Reads/s | Member cores | Broker cores |
|---|---|---|---|---|
| Spread | 10,000 | 500,000 | 7.7 | 41 |
| Spread, 250 machines | 20,000 | 1M | 8.9 | 55 |
| Spread, second five-minute run | 40,000 | 2M | 11.5 | 84 |
| Grouped† | 40,000 | 2M | 10.7 | 95 |

In that five-minute run a leaf used 1.7% of a core and at most 51 MiB, a relay 0.3 cores and 383 MiB, and a member 11.3 GiB. The leader sent 76 MB/s, and each follower 30 MB/s.
The largest sizes in any run were 100 MiB for a leaf, 438 MiB for a relay and 12.5 GiB for a member.

## Not measured

- With this release: `storm`, twice the peak rates, and 250, 1,000 or 10,000 brokers. [scale.md](scale.md#results-of-release-020) has them for 0.2.0.
- Loads between a quarter of the peak, which meets the handoff goals, and the peak.
- A power loss of a majority, or of a leader with 50M keys.
- Dedicated hosts, a network whose latency does not grow with load, and one machine for each broker. A leaf's 1.7% of a core is an extrapolation for that last case.
