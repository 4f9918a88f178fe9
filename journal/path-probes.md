# Path probes

## Problem

A path with a wrong MTU carries pings, and members judged their links by pings. That caused two bugs:

- A redialed bulk link counted as working at its first pong, so [a small deficit](bugs/leader-with-small-mtu-deficit-keeps-leading.md) never added up to a fault.
- Only a follower that forwarded a large commit found the fault, so [followers left the leader one at a time](bugs/followers-ignore-bad-leader-one-by-one.md).

## Options

| Option | Verdict |
|---|---|
| Padding on the bulk link after each redial | Rejected on paper. Where no other majority exists, the lost padding would stop the small commits that pass today |
| Padding to every peer each second | Rejected on paper. 64 KiB for each of four peers fills a link of 300 kB/s, and less padding misses a larger MTU |
| The leader steps down when one follower complains | Rejected on paper. The fault may be that follower's |
| 64 KiB on a connection of its own, after a failure | **Chosen** |

A bulk link that fails beside a working control link starts a probe, which repeats until it arrives. A follower whose link to the leader has failed also requests pre-votes.
That needs no new message, and makes the other followers probe the leader. Each one that fails ignores the leader after 2 s, unless no majority would remain.
While a probe is open, the follower holds its large commits, and once it has failed, refuses them. So their retries no longer stall the renewals.

## Cost

- While a voter is cut off from the leader, it keeps requesting pre-votes. Each other follower then sends the leader a handshake and 64 KiB every 2 s.
- A leader that accepts no new connection fails the probes too, and is replaced.
- Peers of release 0.9.0 are not probed.
