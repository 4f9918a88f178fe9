# Brokers as evidence of a rollback

## Problem

Members whose disks were all reverted have the same bytes as after a power loss. They resumed, and assigned versions again under the same store ID. Every running broker knew a higher version.
A check must never take a lagging parent for a rollback, because the members then stop until an operator acts.

## Rule

1. Each leader begins its first entry with a random *timeline* ID. The state machine keeps the last 64 timelines that have versions, and the list flows down the tree with the head.
2. After each `Welcome`, a broker sends its *evidence*: its version with that version's timeline, the highest version in a commit's reply with its timeline, and its roster's version.
3. A server that has reached that version compares timelines. One that is behind sends a `ReadIndex`, and holds the connection's commits and `ReadIndex` requests until the reply.
4. Another timeline, or a reply below the evidence, proves a loss. A member then stops the group. A relay closes the child's connection, and sends the evidence to its own parent, which checks it again.

Both proofs compare only committed data, and neither has a timeout. A client sends no evidence, and its tokens never reach a broker's head.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| What names a history? | A random ID for each term | Raft's term, which a rolled-back group repeats. The recovery epoch, since a machine that is restored with its witness runs no recovery. The root hash, which members keep for seconds only |
| Is a lower version enough? | No | Brokers without evidence let the store pass that version first. The bug's report has a trial of a check in `handleWelcome` alone, which passed 3 of 6 runs |
| Where does a timeline start? | Before all effects of the leader's first entry | A command of its own after the election, which a commit or an expiry can precede |
| How does the evidence travel? | In a message after the `Welcome` | In the `Hello`: a parent of release 0.9.0 refuses unknown fields, and the dialer does not know its release yet |
| Who compares timelines? | Both ends, with one function | Only the server, which would withhold its first announcement for a round trip. On a slow link the parent would then look silent |
| What happens to a commit meanwhile? | It waits. After a failed `ReadIndex`, it is refused at once | Passing it on, since the reply precedes the announcement that shows the new timeline. Always refusing it, which would add retries to ordinary changes of parent |
| How does a commit's reply, which precedes its head, get a timeline? | A message with the ID whenever it differs from the previous reply's | None, as at first: a model showed the gap with announcements that were 5 s late. A field in each reply, which costs 9 bytes and changes the clients' protocol. The head's list, which a link to the leader does not get |
| Do members wait for brokers after a power loss? | No | About 3 s. It would delay every such start, and still miss a broker that is paused or cut off |
| Who proves that a membership is missing? | The Raft loop, once it has applied the confirmed index | The frontend, whose roster arrives apart from its head and can lag |

## Wrong guesses

- A leaf that its relay refuses was expected to go on to the members. But a relay that is merely behind is adopted first, which restarts the leaf's pass over its parents. So relays pass evidence on.
- The broker tests' scripted members answered a `ReadIndex` from their own history, also when they stood for a lagging follower. Five tests thereby proved a loss. They now answer with the store's newest version.

## Costs and limits

- A connection to a parent that is behind costs one `ReadIndex`, for which its first commits wait. A subscriber gets up to 1 KiB at each connection and each change of leader.
- Brokers without evidence can commit to the rolled-back store until one with evidence connects. A forced recovery keeps those commits.
- A broker's version is in memory only. After a restart, its roster is its only evidence.
- A version is also checked only by `ReadIndex` if it precedes the last 64 timelines or feature level 8, or if a node of release 0.9.0 is between the broker and the members.
  The same holds if the leader itself is restored with its memory and stays the leader.
