# Copies of forwarded batches

Release 0.4.0 replaced the copies, the route switch, the pacer and the hedges to the leader. c44952b is the last commit with them. See [replication-credit.md](replication-credit.md) and [parent-choice.md](parent-choice.md).

## Problem

The leader sent each entry to four followers, over a network that carries about 200 MB/s from one machine. The publishing of `exchange` is 264 MB of
that, and took 2.1 s. The bulk load of 50M keys did not end within 260 s. Other jobs' commits waited behind both.

## Options

Prototypes ran `jobs` at 40,000 commits/s on the first cluster of [packet-rate.md](packet-rate.md#the-cost-of-a-round-trip).

| Option | Leader's output | Result |
|---|---|---|
| The leader sends everything | 75 MB/s | |
| Two followers forward each append to the other two (`fe59fc3`) | 83 to 177 MB/s, with checkpoints | In both runs the two last followers fell behind, and were sent one checkpoint after another |
| The follower that forwards a batch copies it to the others, and the leader sends a reference | 4 MB/s with all commits on that route | **Chosen.** It adds no hop, and spreads the output over all followers |
| A smaller encoding of commits | | Not built. Keys and incompressible values are about 85% of an entry, by estimate |
| Each follower forwards a quarter of each append | | Not built. Every commit would wait for every follower |

The chain's failure was not isolated. An append on the direct link can overtake one on the chain, which puts that follower in Raft's probe state, and
two bugs of catch-up that were fixed later also caused needless checkpoints.

## Choice

Batches of 4 KiB to 2 MiB are copied. A relay sends commits through its follower once 96 are open, and commits above 128 KiB always went that way. Steady traffic still goes
[straight to the leader](commit-route.md).

- **Raft does not know of it.** The leader abridges the encoded frame, and the follower restores it and checks its hash. A missing copy is a lost append,
  which Raft sends again, and the leader abridges each batch only once for each follower.
- **References name a forward, not a content hash.** A fast hash could be made to collide, and SHA-256 would cost the leader's loop a millisecond for each entry of a bulk load.
- **Support is announced with a frame that earlier releases ignore.** A feature level would have changed the log and prevented a downgrade.

## A wrong guess

The leader's bytes were taken for a cause of its round trip at peak. They are not: 140 MB/s left it unchanged.

The first version kept 56 MiB of copies. In a bulk load from 250 generators, which had 185 MB in flight, each follower dropped 133 to 255 appends. The
likely cause is eviction by copies of batches that the leader had refused; it did not occur on loopback. A follower now keeps 112 MiB, and sends no copies while it holds over half of that.

## Result

At full scale, 64 generators loaded 50M keys into five voters and two learners in 102 s. The leader omitted 38 GB, and no member dropped more than 44 appends.
`exchange` published in 1.4 s in place of 2.1 s. Both runs also had other changes.
