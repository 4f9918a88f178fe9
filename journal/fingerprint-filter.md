# Filtering and pacing announcements

## Problem

At peak the store writes about 100,000 keys a second. Every leaf probed its cache for all their fingerprints, though it reads
500 keys a second. Every leaf was also woken by an announcement each 20 ms, whether or not it had a request.

## Measurements

The cluster is that of [scale-0.3.0.md](scale-0.3.0.md), at `full`. The options ran at once, on 12 to 15 of the 64 machines each,
and the machines were rotated between three runs of 14 s. Figures are the cores of one machine's relay and its 61 or 62 leaves, for each
run. Only the relays' interval varied: the members' was 20 ms.

| Filter | Interval | `jobs`: leaves | `jobs`: relay | `zipf`: leaves | `zipf`: relay | 2,000 commits/s, no reads: both |
|---|---|---|---|---|---|---|
| off | 20 ms | 1.87, 1.69, 1.77 | 0.46, 0.42, 0.46 | 1.84, 1.73, 1.73 | 0.54, 0.52, 0.52 | 0.48 |
| on | 20 ms | 1.24, 1.26, 1.25 | 0.52, 0.54, 0.56 | 1.40, 1.47, 1.45 | 0.57, 0.60, 0.61 | 0.43 |
| on | 100 ms | 1.16, 1.35, 1.23 | 0.50, 0.53, 0.52 | 1.47, 1.63, 1.43 | 0.60, 0.62, 0.59 | 0.21 |
| on | 250 ms | 1.13, 1.12, 1.28 | 0.49, 0.50, 0.53 | 1.45, 1.48, 1.59 | 0.60, 0.61, 0.63 | 0.18 |

Handoff p50 was 30 to 35 ms in `jobs` and 12.1 to 12.5 ms in the light run, whatever the option. In `zipf` it followed the members'
backlog (84 to 563 ms), and ranks nothing.

## Choices

**A leaf below a relay filters.** Brokers then need 19% fewer cores in `jobs`, and 11% fewer in `zipf`. The costs are 128 KiB in the relay for each
leaf, and an empty cache after each change of parents and after each 131,072 distinct keys. A member's child does not filter: the
work would move to the members, which are the bottleneck. That case was not measured.

**The interval is 100 ms.** A busy leaf gets the root with each reply, so the interval changes nothing at peak. It halves the
CPU time of lightly used brokers. 250 ms saves little more, and would use most of the fingerprint log (512 KiB) at five times the
peak write rate. The cost is that an eventual read of a cached key can be 100 ms older for each hop.

## One word for all children

Each child had a bitmap of its own, so a relay with 62 children had 62 cache misses for each written key. Now 64 filters share one table, a bit of each word for each. The relay reads the word once, when it
logs the key, and an announcement scans those words in order. On loopback, with 30,000 commits/s and `exchange`, filtering fell from 18% of the relay's profile to 4%, and the relay's CPU time from 11.1 to 9.1 s, in one run each.
The table takes 8 MiB even for one child.
