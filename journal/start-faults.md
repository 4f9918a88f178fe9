# Failures during a job's start

## Goals

A leader's crash, or a restart of a rack's brokers, adds at most 2 s to an exchange. After all brokers restart at once, the service is back in 3 s.
After the members restart with them, it is back within 3 s of the log's replay. No workload showed any of these: `restart` and `cold` start the relays before their children, and `failover` has no large job.

## Results

`rootcast-bench run --workload start-faults --exchange-mode fence`, with 3 members and 2M keys, on 16 cores of a shared virtual machine. Each figure is one fault, in seconds. No call failed, and no answer was wrong.

| Fault | 600 brokers, 40,000 ranks | 16 brokers, 200,000 ranks |
|---|---|---|
| None: the whole exchange | 0.9 to 1.1 | 3.2 to 3.9 |
| The leader is killed | 0, 0.02, 0 | 0.15, 0.56, 0.35 |
| A relay and its children restart | 0.01, 0.13, 0 | **4.4**, 1.4, 1.7; after the clients' fair queue 1.5, **2.4**, 0.05, **2.8**, 1.4 |
| All brokers restart | 2.0, 1.8, 1.7 | 0.11, 0.11, 0.11 |
| All nodes restart, from the end of the replay | 0.39, 0.51, 0.46 | 0.45, 0.18, 0.28 |

The first column has `--scale wide --members 3 --brokers 600 --sessions 3000 --ranks 40000`, and the second `--scale dense --keys 2000000 --read-rate 100000 --commit-rate 10000 --ranks 200000 --sessions 50000`. Its later five runs had 200,000 keys.
The time for all brokers includes killing and starting their 600 processes. The replays took 2 to 4 s, which brings the brokers' backoff to its bound.

## The miss

With 16 brokers, a rack is a quarter of the job: 50,000 ranks. A rank whose `Fence` may be in the log cannot be merged again, so it makes three calls: it repeats its commit, looks up its round, and arrives.
That work is the likely cause, since the cost is near zero for a rack of about 1,700 ranks, which rules out a fixed timeout. It was not profiled, and nothing was changed.
A broker could merge such retries, if a part carried the group of its first attempt.

A run with 144 brokers and 200,000 ranks showed nothing: its exchanges without a fault took 12 to 18 s on the same 16 cores, and the faults moved that by −4 to +7 s.
