# A slow leader

## Problem

Every commit crosses the leader's machine twice. With 20 ms added there, 0.3.0 kept that leader, and handed over only if one sync took a second.

## Options

| Option | Verdict |
|---|---|
| The leader times its own round trips | Rejected on paper: with 10 ms in every 40, its probe and the answer both fall into the time in which it runs. It also cannot tell its own delay from everyone's |
| Add each member's sync time to its score | Not built. The leader applies before its own sync ends, so ten times slower syncs cost 1 ms in the simulation, and checkpoints would move leadership |
| Followers compare the leader's echo with the other voters' | **Chosen.** The reply takes the bulk link, so it waits behind the leader's appends |

One complaint means nothing: a follower that catches up sees its own queue. The leader hands over only if the voters without a complaint are no majority.

## Telling a slow machine from a busy one

Any leader is slow under overload, and a handover then only adds retries. A link capped at 90% looks the same, except that the load has not risen.

| Rule | Result in the simulation |
|---|---|
| Stay while the load is twice the 20 s average | A burst on a link with 2.5 times the usual need caused a handover |
| 1.25 times that average | No handover for half a minute after any load starts |
| 1.25 times the load before the complaints | **Chosen** |
| The same, in bytes for each tick | A starved leader's ticks take 80 ms, which looked like a burst. It is now bytes a second |

A burst that lasts about 15 s becomes the usual load, and causes a handover. Further ones wait 5, 20 and 80 s. A bulk load without small commits causes none.

## Packet loss

With 2% lost at the leader, p99 on the quieter of 20 machines was 53 to 65 ms, against about 30 to 40. Too few echoes are delayed to lose a round. But the leader retransmitted 3,415 segments in 15 s,
against 63 in the minute before, so it now reads that from the kernel and stops answering echoes. The handover then came after 1.5 s.

## Result

On 20 machines a handover started 0.8 to 1.5 s after each slowdown, and took 6 to 86 ms. In 20 minutes of load on those noisy hosts there were two more: one 9 s after a
handover, and one under a heavy user. At full scale there was one in five minutes on the first cluster, and two in the five-minute run on the second. A healthy hour was not run.

- A link at 90% queues for that first second, and p99 reaches 0.8 s.
- One simulated run at peak, of a variant with compressed entries, never handed over from a short link. Four seeds without that variant do. The cause is not known.
