# History and pins under load

## Problem

A small write replaces about 3 KB of nodes. The window had 256 MiB plus a sixteenth of the data, and pins had 1 GiB. With 200M keys and
160,000 commits a second, history lasted 1.6 s, and a handle or a long listing expired within seconds, on a machine with tens of GiB free.

## Options

"statemachine: compare ways to keep an old version" has the benchmark. It keeps one version of 10M keys (1,585 MiB) through 2.4M
uniform overwrites, the share that 200M keys get in five minutes. One run on two cores:

| Option | Memory | Cost of a write | Cost of a read |
|---|---|---|---|
| Pin of the tree | 1,388 MiB | None | None |
| Pin of a range with 5% of the keys | 61 MiB | None | None |
| Undo records | 373 MiB | 1.8 µs for the old value, beside 6.5 µs for the build | 3.2 s and 1,240 MiB to rebuild the tree |

- **Range pins** are proportional to the range. A handle and a listing of the whole store have none, and those are the goals.
- **Undo records** are 3.7 times smaller until somebody reads. Brokers fetch nodes by hash and verify them from the root, so the first read needs the old root, and so
  every changed leaf. Keeping the old inner nodes and rebuilding single leaves on demand would avoid that. It was not built: it is a second representation of the tree.
- **A budget from the machine** was chosen. A pin retains at most one copy of the tree however long it lasts, and costs nothing while there is none.

Pins get the memory for nodes that the newest tree and the window leave free, up to 1 GiB plus two trees. None is reserved, so the quota is unchanged.
At a shortage the window goes before the pins. Their estimate now charges each sampled node by its birth, in place of comparing leaves in every pinned tree.

## A wrong guess

The window first had a sixteenth of the memory limit, whatever the load. A store of 256 MiB whose values of 16 MiB were overwritten then made its member 5.4 GiB large.
Now the window earns 16 KiB for each of its versions, and that member takes 2.5 GiB.

## Results

A tenth of the target: 20M keys, 16,000 uniform commits a second, one member with a limit of 12.5 GiB, all on two cores. One run each, before the rule for versions:

| | History | Handle | Listing of all keys | Member's peak |
|---|---|---|---|---|
| Before | 6.8 s | Expired after 25 s | Failed after 8.4M | 5.1 GiB |
| After | 10 s | Lasted 300 s | Complete in 57 s | 8.0 GiB |

The full rate: 10M keys, 160,000 uniform commits a second, one member with a limit of 118 GiB, on eight cores. In one run, history lasted 10 s, a listing of
all keys completed in 18 s, and a handle lasted the 25 s that it was held. The member's peak was 12.3 GiB. The full size was not run.

The cost of a larger window, with 1M keys, three members with a limit of 39 GiB each, and a closed loop of commits on 16 cores. The runs alternated:

| Window | History | Commits a second | p99 | Member's peak |
|---|---|---|---|---|
| 256 MiB and a sixteenth of the data | 0.4 to 0.5 s | 297,000, 259,000, 293,000 | 29, 64, 29 ms | 1.3 GiB |
| Growing with its versions | 4.3 to 4.7 s | 294,000, 289,000, 269,000 | 36, 40, 36 ms | 4.3 GiB |

## Limits

By calculation, 200M keys of 150 bytes need a memory limit of about 90 GiB for a handle of five minutes under 160,000 uniform overwrites a second, and more during a checkpoint.
With less, the handle expires when the free memory is used.

## The budgets in release 0.9.0

A member keeps old snapshots for 10 s, within a sixteenth of its memory limit plus a sixteenth of the data. A small write retains about 3 KB.
Commits that replace more than 16 KiB each get less: about 256 MiB in place of the part of the limit.
Pinned snapshots may take the memory that the data and those leave free, up to 1 GiB plus twice the data of the largest snapshot. A pin retains what has been overwritten since, so at most one copy.
At 160,000 scattered commits a second, 10 s of history takes about 5 GiB, and a pin of 200M keys retains 27 GiB after five minutes.
