# Verdicts on leads about brokers, parents and handovers

A model gave these on the code of release 0.10.0. *Tried* means that it ran something, with simulated nodes unless it says otherwise. *Read* means that the verdict comes from the code or the journal alone.
Nothing here ran on many machines. [restored-test-checks.md](restored-test-checks.md) has the loosened tests and the failing seeds.

## Parents and outages

| Suspicion | Verdict |
|---|---|
| A path check repeats a fetch whose version has expired, so no other parent passes | Fixed: [it reproduced](bugs/expired-fetch-keeps-broker-at-failed-parent.md) |
| An uneven tree pauses a leaf's search for 137 s | Fixed: [it reproduced](bugs/uneven-tree-pauses-search-for-minutes.md) |
| A leaf whose relays stay cut off after an outage needs 20 s | Fixed for a leaf whose clients wait, which needs 3 s: `TestLeafWithWaitingClientFindsTheMajorityAfterAnOutage` |
| It needs 18 s if its links to the members were lost | Read: true. That is the cost of [pacing the redials](path-checks.md#links-to-the-members-in-an-outage). |
| Each powered-off parent costs 5 s late in an outage | Tried: true, and [open](bugs/silent-parents-delay-return-after-outage.md) |
| After a cold start, all brokers repeat handshakes with nodes that have no root | Read: true. Only a broker with a parent pauses its search. One without dials one node at a time, and waits about 0.3 s after each pass |
| A reload lets callbacks dial a link with an index of the old list, which crashes the broker | Tried: no crash in reloads to a shorter list during bursts of striped fetches. A closed link's fetches are sent again only later, and its renewals and probes send nothing. A hedged commit's callback was not tried |
| One powered-off leaf makes its relay report packet loss | Read: possible, if three of its connections retransmit in the same 0.5 s, and those are 1% of the relay's segments. The relay then refuses probes for that time. Counting peers would blind a member of three, which has two |
| A broker returns to a parent that loses only large replies | Read: true in [the listed cases](path-checks.md#costs-and-limits). It leaves again at the next failed fetch |
| A large request hides a stalled relay only behind a router | Read: that concerns the reproduction. `TestBrokerAvoidsParentThatDropsFullSizePackets` covers the rule |
| A relay leaves a starved follower of five only after 6 s | Tried: in seeds 1 to 10 of `TestLatencyIsNormalBesideSlowMachine/follower-cpu`, latency was normal after 3 s. Real processes on a noisy host were not tried again |
| A listing whose pin was made through another parent retries until its deadline | Read: `classifyExpiry` keeps the expiry retryable for one duration of a pin, since a paused member may still hold it. If that member has died, a call with a shorter deadline ends with that retryable error. No answer is wrong |
| Beside costly small commits, most commits of 16 MiB time out | Not examined |

## Handovers and slow links

| Suspicion | Verdict |
|---|---|
| One refused fragment discards every staged commit | Fixed at the leader, which now waits: `TestLargeCommitOutlastsAbandonedHandover`. A follower still refuses its staged commits once it has lost the leader, so that clients try another path |
| At 300 kB/s on all links, a commit of 1.2 MB fails as leaders step down in turn | [Fixed](bugs/handovers-starve-large-commit.md). The variant with only the leader's link limited was not tried again |
| An abandoned handover, or a full backlog, refuses renewals while log time advances | Fixed: [the log clock stops](bugs/stalled-disks-expire-leases.md) after any refused proposal without a commit. Read for these two triggers |
| A slow leader stays beside a lagging follower of three | Tried: true, and [open](bugs/slow-leader-of-three-stays-beside-lagging-follower.md) |
| A slow leader stays for 20 s after two changes | Fixed if those helped: `TestConsecutiveSlowLeadersHandOverAlike`. Otherwise it stays [by design](slow-leader.md#evidence-for-a-second-handover) |
| With a follower of 0.9.0, a leader whose port drops large packets stays | Tried with real processes: true, and [open](bugs/old-follower-keeps-leader-with-wrong-mtu.md) |

## Speed and scale

| Suspicion | Verdict |
|---|---|
| The target load fails calls on 12,100 brokers | Read: [still so](where-the-time-goes.md#jobs). None failed in 60 s at half of it, and 643,672 did at three quarters. The leader's link and the clients' machines are the limits |
| Overload collapses commits, and later reads | Read: commits [hold their rate](overload-0.10.0.md). A rise of the latency collapsed them, which is [fixed up to 1 s](bugs/latency-jump-starves-commits.md). Reads [still collapse](saturated-relays.md), and a priority for relays was tried |
| `dense` takes a second on a new virtual machine | Fixed [for untouched memory](cold-memory.md): no run of nine passed 400 ms. A peak during which used memory runs out still stalls |
| `local` at 120,000 commits a second fails calls | Read: [the generator](overload-0.10.0.md#the-known-problems-of-release-090). With two connections none failed |
| Relays herd between followers, and leaves between relays | Fixed by [stripes and baselines](striped-fetches.md#moves): `TestFewBrokersMoveBetweenParentsThatVaryAlike`. About 100 relays still move in a large fence |
| A start of 1M ranks takes 16 to 28 s, and `top` misses brokers under load | Read: it takes [14 to 22 s](where-the-time-goes.md#the-start), against a goal of 5, with others' p99 at 346 to 383 ms. `top` was not measured again |
| In an outage, all leaves dial every member at first | Read: true, once each. Later dials are paced |
| A handover chose a follower with much steal time, and one stalled a fence for 3 s | Read: the choice follows the echoes' latency, and a loaded follower answers no sooner. The stall was not traced |
| Three members fence only 300,000 ranks a second, and the leader stops serving a start's reads | Read: unchanged. [striped-fetches.md](striped-fetches.md#open) has the likely cause of the second |
| One follower served eight times another's keys; calls failed on quiet machines | Read: only fetches for a version that the relay has are striped. The failures were not traced |
| A shortage falls on a few relays, whose neighbors adopted a stall as their base | Read: unchanged. A base falls only at a faster commit |
| Other jobs' p99 in a burst of puts rose to 338 ms | Read: unchanged, and not traced |
| Batches of 20 to 50 ms during fences; two large jobs share a window; the Go client's listings and large puts | Not examined |

## Gaps of the checks of release 0.9.0

| Suspicion | Verdict |
|---|---|
| Single runs on starved machines failed calls or stalled | Read: [reproduced on two cores, and in part explained](overload-0.10.0.md#the-known-problems-of-release-090). None recorded a wrong answer |
| Cases were changed to fit new designs, and 12 old scripts fail | Read: [leads.md](leads.md#the-regression-scripts-of-040) gives each script's reason. `preempted-wrapper-loses-pmi` failed on its own interleaved output. The 18 changed cases were not examined |
| The final code was not checked with hung disks, lost unsynced writes, C, Python, added delay or dedicated relays | Read: the fault runner now hangs disks, the clients' tests run its checker, and scenarios add delay through proxies. Dedicated relays at full size, and MPI on several machines, were not examined |
| Late fixes were tested only by their authors | Read: models that had not written them [checked the buffers](promise-check-0.9.0-buffers.md), with a load that catches the reused one. The fixes that such checks made themselves were not examined |
