# Reads below saturated relays

## Problem

On 12,100 brokers, [reads fell to 22% of the offered rate](bugs/saturated-brokers-collapse-reads.md) while relays and leaves were short of CPU time, and leaves changed parents 657,000 times.
Two separate effects reproduce. Which one dominated that run is not known.

## Moves among starved relays (fixed)

In `loadsim`, three relays each run for a quarter of every 0.9 s, which is just enough for 6,000 reads a second from 24 leaves. Each pause exceeds the 625 ms after which a parent is silent.
A leaf then dials another relay, which happens to run, and sends it all open fetches again. Figures are of periods of 4 s, after the first 8 s.

| Build | Moves in a period | Lowest reads a second |
|---|---|---|
| Before | 7 to 80 | 2,750 |
| With [path checks](path-checks.md) alone | 37 to 96 | 1,348 |
| Brokers never move (an experiment) | 0 | 5,860 |
| **Each recurring silence doubles the limit, up to 2.5 s** | 0 to 11 | 5,376 |

The cost: for 30 s after two long silences, leaving a parent that has really stopped takes 1.25 or 2.5 s.

## A relay that shares cores with its leaves (open)

With processes, 160 brokers had one core, three members another, and the generator three. Three relays had 40 leaves each. `jobs` offered 190,000 reads and 1,500 commits a second for 30 s.
Other work ran on those cores at a lower priority. Figures are completed reads a second, in thousands, one for each run.

| Generator | Before | Path checks and the silence limit | Brokers never move |
|---|---|---|---|
| As it is: at most 1,024 reads in flight | 40, 33, 18 | 17, 13, 29 | |
| The same, and it drops a read that has waited for half of its timeout | 19, 25 | 21 | |
| No limit on the reads in flight | 95, 115, 185 | 134, 138, 194 | 30 |

- **The collapse needs the generator's limit.** The scheduler gives a relay no more time than each runnable leaf: 1.5% of the core. Reads that wait for it occupy all 1,024 workers, also those for other brokers.
  Each wakeup of a broker then has few requests. In one profile of that state, 16% of the core went to delivering frames, and most of the rest to system calls and the Go scheduler.
  The limit applies from 25,000 keys a second, so each generator of the large run had it.
- **Wrong guess: the moves keep it going.** Here most go to the members, and relieve the relays. Without any move, reads collapsed even without the generator's limit.
  So the silence limit may cost something in the first row. The runs vary too much to tell.
- **Wrong guess: reads start just before their deadlines.** They do, but dropping those changed nothing.
- Without the limit, about half of a relay's time went to handshakes. Dialing a stalled standby link less often each time changed that little.
- At 110,000 reads a second, three runs of each build completed the offered rate, with 5,000 to 12,000 failed calls. One earlier run of the old build collapsed, and so did one of the new at 100,000.

A nice value 15 below the leaves' gave the relays 91,000, 68,000 and 34,000 reads a second, against 29,000, 42,000 and 30,000 in alternating runs. The generator had two cores, and the machine a load average of up to 200.
So priority helps, but did not reach the scenario's bound reliably. It was not built in: an unprivileged broker cannot raise its own, and leaves that lowered theirs would yield to their machine's jobs.

Left to try: a limit in the generator for each broker in place of one for all. That would change the test's load, and not the store.
