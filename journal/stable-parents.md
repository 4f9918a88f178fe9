# Stable parents

## Problem

A level's children were dealt to its relays in turn, so a parent depended on the child's index and on the number of relays. Retiring one early leaf of 4,000 moved 3,798 brokers,
and a leaf that moves loses its cache. Racks had another fault: with 300 racks at fanout 110, the 190 last racks all attached to two relays.

## Compatibility

Release 0.8.0 refuses an unknown key, and its brokers share the file during an upgrade.

| Option | Verdict |
|---|---|
| A key that selects a new tree | Rejected on paper: two algorithms for good, and existing files keep the fault |
| Also choose relays by hash | Rejected on paper: children would dial brokers of 0.8.0 that do not listen, and the order no longer names the reliable machines |
| Keep each broker's depth and the set of relays, and change only the choice among a level's relays | **Chosen.** Every parent that one release lists listens in the other, and has a lower depth |

While releases are mixed, a relay can get a share from each, so up to twice its children in theory. A test compares depths and relays with the algorithm of 0.8.0 on random files.

## The choice

Other brokers whose preferred parent changes, in a flat file with consecutive names. Pairs are the median and the maximum of nine positions.

| Brokers | Design | Retire a leaf | Retire a relay | Append 40 | Append 400 | Remove 40 leaves |
|---|---|---|---|---|---|---|
| 4,000 | In turn | 2,198 / 3,798 | 883 / 1,639 | 3,844 | 3,812 | 3,774 / 3,835 |
| | Rendezvous hashing with a capacity | 1 / 5 | 179 / 201 | 147 | 262 | 135 / 148 |
| | **The name's number, then that hashing** | 0 / 1 | 139 / 142 | 74 | 122 | 92 / 98 |
| 12,000 | In turn | 6,998 / 11,798 | 1,523 / 2,819 | 0 | 11,781 | 11,742 / 11,742 |
| | Hashing | 1 / 2 | 323 / 338 | 0 | 230 | 229 / 241 |
| | **Number, then hashing** | 0 / 0 | 217 / 218 | 26 | 108 | 130 / 131 |
| 20,000 | In turn | 11,798 / 19,798 | 1,961 / 3,641 | 0 | 0 | 11,760 / 19,760 |
| | Hashing | 2 / 6 | 446 / 459 | 0 | 0 | 106 / 111 |
| | **Number, then hashing** | 0 / 0 | 142 / 142 | 0 | 0 | 0 / 0 |

The least for a retired relay is its children: 64, 110 and 141. The second design is `assignParents` with a modulus of 0. Random names behave like it: at most 6 moves for a leaf, and 513 for a relay of 20,000.
Names such as `r12n07` lie between the two. The number also keeps the trees of small development clusters as they were, which many tests rely on.

- **Wrong guess: full relays make long chains.** The levels are 99% full, and the known bound for hashing with a capacity grows with the inverse square of the slack. But children choose in file order,
  so a freed slot goes to a relay that fills later each time, and a chain has about ln(relays) steps.
- **Slack of an eighth above the mean** mattered only for 32 dedicated relays. At 12,000, appending 40 moved 3 in place of 115, and a retired relay 378 in place of 463. The busiest relay had 436 children in place of 388.
  That relay sets the tail all the time, so there is no slack.
- **Racks**, 12,000 brokers: removing one moves 2 / 22 relays of other racks, from 174 / 294, and no leaf. The most children of a relay fell from 139 to 41.
- When 40 leaves cross a multiple of `fanout`, a relay is added or dropped, and its share moves. Keeping spare relays would change the set that 0.8.0 expects.

Fallbacks use the same function among siblings, so a failed relay's children still spread evenly.

## Time

A broker parses the file and finds its parents in 4.3, 15 and 23 ms at 4,000, 12,000 and 20,000 brokers, and in 114 ms at 100,000 (`BenchmarkFindOwnParents`, two cores of a shared Xeon).
Assignment in turn took 4, 18 and 16 ms in single runs: validating the names dominates. Random names, which are all hashed, took 9, 24 and 36 ms.

## Slurm

`ReadSlurmTopology` was compared with `scontrol show topology` of Slurm 22.05 on one file with continuation lines, quotes, an `Include`, nested switches and a node on two switches. The leaf switches were equal.
Blocks follow the syntax of later releases, and were not compared. Upper switches are only validated: grouping by them would need more relays at depth 1 than `fanout`, or uneven ones.

## The tree in release 0.9.0

- The order of the file sets the depths. The first `fanout` brokers attach to the members. Each further level holds up to `fanout` children for each
  broker of the level above. At fanout 64, up to 4,160 brokers are within two hops of a member.
- A broker with children is a *relay*, and any other a *leaf*. Put the most reliable machines first.
- Names select the parent within a level, and the relays get equal shares. So a change of the file moves few brokers.
- A group counts as one broker in that tree, and its other brokers attach below its first. That broker can therefore have
  up to twice `fanout` children.
- A broker's parents, in order of preference, are its relay, up to two other relays of the same depth, and every member.
  Siblings have different fallbacks, so the children of a failed parent spread out. A parent always has a lower depth,
  so failover cannot form a cycle. A broker returns to its preferred parent when that is healthy again.
- A busy broker also leaves a parent that is merely slow. architecture.md says when.
- A relay that attaches to the members reads from a follower where it can, which leaves the leader more time for commits.

A rack omits members, dedicated relays, and the hosts of an earlier rack. `--brokers` can give a rack's hosts their addresses.

### What a change moves

Other brokers whose preferred parent changes, with consecutive names and the `fanout` of `init`. Each removal is the worst of nine positions.

| Change | 4,000 brokers | 12,000 | 20,000 | 12,000 in racks of 40 |
|---|---|---|---|---|
| Retire a leaf | 1 | 0 | 0 | 0 |
| Retire a relay | 142 | 218 | 142 | 53 |
| Append 40 brokers | 74 | 26 | 0 | 0 |
| Remove 40 leaves, or a rack | 98 | 131 | 0 | 22 |

Names without consecutive numbers moved up to 6 brokers for a leaf, and up to 513 otherwise. A change that adds or drops a relay also moves a relay's share. A change of `fanout` moves most brokers.
Release 0.8.0 has the same relays, and selects among them in turn. Its brokers can share a tree with later ones, but most of them move at any change.
