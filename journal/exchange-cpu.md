# Where an address exchange spends its cores

## Problem

With [fences](fence.md) and the [windows for bursts](bursts.md) together, the exchange still misses its goals of 1 s with `Fence`, 2.5 s with puts, and 5 s for 1M ranks.

## Measurements

32 virtual AMD EPYC cores, `--scale dense --keys 2000000 --warmup 1s`. Each row is **one run**, with two exchanges of 200,000 ranks or one of 1M. No call failed, and no answer was wrong.
"Light" is `--commit-rate 10000 --read-rate 100000`. In the rows with a star, the cores waited about 20 s in all for their host.

| Run | Last rank started, s | Released, s | Read, s | Handoff p99, ms | Cores: members, brokers, generator, ranks |
|---|---|---|---|---|---|
| Fence | 0.74, 0.56 | 1.48, 1.55 | 2.70, 2.67 | 64 | 10.1, 8.4, 4.2, 3.5 |
| Fence, with profiles \* | 0.55, 0.71 | 2.58, 2.22 | 4.44, 4.10 | 408 | 10.3, 7.8, 4.4, 2.9 |
| The same run between its exchanges \* | | | | | 9.3, 7.2, 4.7, 1.5 |
| Fence, light | 0.34, 0.43 | 0.92, 1.07 | 1.50, 1.69 | 31 | 9.8, 7.0, 1.2, 6.3 |
| Put | 0.36, 0.65 | 2.28, 2.25 | 3.05, 3.18 | 57 | 10.1, 8.4, 4.1, 4.2 |
| 1M ranks with fence on 16 brokers, with profiles \* | 1.53 | 16.3 | 38.4 | 770 | 9.1, 9.8, 4.2, 5.0 |
| 1M ranks with fence on 64 brokers, light \* | 2.07 | 6.1 | 8.9 | 189 | 10.1, 9.2, 1.4, 6.4 |

`ensemble` at `local`, for 5 s, had a start p99 of 40 ms with puts and 32 ms with fences.

## Roofline

The other jobs alone take about 21 of the 32 cores. System calls are 27 to 37% of the profiles of the members, a broker and the generator, and no other function has more than 8%.
The ranks' processes take 9.4 core-seconds for an exchange, or 47 µs a rank. That alone is 0.85 s of the 11 remaining cores, before the store does anything for them.
So on this machine 1 s needs cheaper ordinary traffic or cheaper ranks, and no change of the exchange's protocol reaches it.

With 62,500 ranks, one rank process took 10 s of CPU, or 164 µs a rank, a quarter of it in clearing and copying memory. The cause was not traced.
The likely one is that a fence ends after 6 s, so that a slower round makes every rank arrive again.

## Attempts, none of them kept

| Attempt | Read, s | Handoff p99, ms |
|---|---|---|
| None | 2.70, 2.67 | 64 |
| A leaf's least commit window holds four merged commits \* | 2.56, 2.65 | 69 |
| A burst may add 20 ms of delay, not 5 | 2.49, 2.38 | 101 |

`saturate` at `local` made 219,000 commits/s, and 236,000 with an allowed delay of 1 s, which disables the window. That is a cost of 7%, from one run each.

### Relays

With `--brokers 144`, two relays have 40 leaves each, beside 62 leaves that connect to the members. On 16 cores, such an exchange had [taken 12 to 18 s](start-faults.md), and now took 5.4 and 5.7 s.
Its last rank started after 2 s there, because ranks run only on idle cores.

The guess was that busy members keep every window at its least limit, so that a relay gets no more than one leaf. The commit "broker: give a relay a least send window in proportion to its subtree" tested that.
These are two runs each on the 32 cores, light, with `--sessions 50000 --ranks 200000`. The first has a star, and the last cell's second run had profiles.

| A relay's least window | Read, s | Handoff p99, ms |
|---|---|---|
| **32 commits** | 4.97, 4.31; 3.60, 4.07 | 297; 371 |
| 568, for its share of the brokers | 4.11, 3.89; 4.21, 3.75 | 750; 692 |

So the window is not the limit, and a larger one only moves the queue to where other jobs cannot pass it. System calls were 58% of a relay's profile.
Each of these relays has one loop. Dedicated relays with several were not tried.
