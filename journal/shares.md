# One rule for the users' shares

In release 0.9.0 each table had a rule of its own, and above the leaf most requests named no user. Seven cases showed one restricted user failing another's calls without any fault. They had four causes:

1. **Memory grew outside the admission.** Connections and retained changes counted against the limit, and against no share.
2. **The limit fell below what was admitted,** when the Redis gateway grew.
3. **A parent saw one holder for a whole subtree.** A child's connection had one share for all users below it.
4. **Admitted work was admitted again.** Each request of a watch was new, and pins were evicted by age.

## The rule

`budget.IsWithinShare`: a holder may have no more than remains free. It needs no list of users and no timer, and a holder that has nothing is refused only when nothing is free.
In a server, a holder is a restricted user, or else one connection. A request is charged to `Request.holder`, which is the user that a child broker names in a `wire.UserRequest`.

| Option | Result |
|---|---|
| Equal shares among the active users | Rejected: a newcomer lowers the others' shares, so admitted work must end |
| Separate pools for watches and requests, each halved | Rejected by arithmetic: 22,000 watches of one user would need a pool of 46 MiB on a leaf |
| The user in every `Read` and `Commit` to a parent | Not built: these merge across users and are the hot path. They are short, and wait in the leaf's fair queue |
| A flag from the client for a repeated watch | Rejected: older clients lack it, and it gives no memory back to a watch whose place was taken |
| A reservation of the share's recent peak, for 1 to 2 minutes | Replaced: see [Paused watches](#paused-watches) |
| Discounting the largest holder when the gateway lowers the limit | Rejected: several small holders block the others in the same way. The limit now stays above what was admitted before |

The separate bounds on watches and on awaited keys in `watch.go` and `keywait.go` are deleted, and so are the different formulas for restricted users and full access.

## Paused watches

A watch that ends after a reply sends nothing, so a server cannot tell it from one with a slow consumer. The first design reserved a share's peak for up to two minutes, and guessed from connections and feeds what had ended.
It [stalled other users](bugs/ended-watches-stall-other-user.md) and [dropped live reservations](bugs/local-command-ends-watches-below-relay.md).
`pausedWatchTable` instead counts paused watches by holder and target, and separates holding memory from being established:

| Time since the last request | Holds memory | The next request needs |
|---|---|---|
| Up to 0.5 to 1 s. With 2.5 to 5 s, [short watches stalled](bugs/short-watches-stall-beside-open-ones.md) | Yes | Nothing |
| Up to a minute more, also after a child broker's withdrawal | A record of 80 bytes | Free memory, and beyond its share it leaves a sixteenth |
| Longer | No | Room in its share |

A holder's paused watches count against its own new ones, or else slow consumers could collect more than a share. Beyond the share, a new watch replaces a dormant one.

This gives up one guarantee of the first design. If one user's 22,000 watches all pause for over a second, and another opens 22,000 meanwhile, both do not fit, and some of the first end with `ErrQuotaExceeded`.
Keeping their memory is what stalled the newcomer. A retriable error would leave them without changes and without an error. A withdrawal after the last reply would need new clients.

## The list

"Table" means `TestUserWhoFillsAResourceDisturbsNoOther` in `harness/loadsim`. It runs real members and brokers with their real limits on the simulated network. One user fills a resource from up to 24 leaves.
Another, on one of those leaves and on a 25th, must then get no error from one attempt each of a put, a read, a wide read, a listing, a pin, a watch, a key wait, a lease and its renewal, an inspection and a barrier.

| Resource | Node | Divided by | Test |
|---|---|---|---|
| Memory of requests, connections, key waits and comparisons | All | The rule, by user. At a parent, key waits and comparisons by the named user | Table |
| Watches and feeds | All | The rule, for new watches | Table |
| Barrier calls | All | The rule, by the named user; 16,384 names for each holder on a leaf | Table |
| Reads that wait for a version | All | As requests. At a parent by child; the highest version is refused first, so a committed one passes | Table |
| Wide reads: fetches and unwritten replies | All | Turns by share; half of the output | Table for fetches; unit test and scenario for output |
| Listings of awaited keys, and their queries | All | The rule | Table for the relay's queue; none for the queries |
| Inspections | Member | The rule | Table |
| Send windows for commits and fetches | Broker | Fair queue, by user at the leaf | Table |
| Socket slots; Redis connections | Leaf | The rule | Unit tests |
| Redis memory | Leaf | Users take turns beyond the pool, and stalled connections are evicted, those of the largest user first. It leaves 4 MiB to new requests | Unit tests, scenario |
| Rate queues | Broker | The rule | Unit test |
| Partly received requests | All | Half for a restricted user | Unit tests |
| Pins: number and bytes | Member | The rule for their number; eviction from the largest user for their bytes, also among adopted ones | Table; unit tests and scenarios for their bytes |
| Replays of unpublished versions | Member | Fair queue, 8,192 for each user, now also for watches | Unit tests of exact reads |
| Staged large commits | Leader | The rule | Unit tests |
| Leases, keys with a lifetime, open rounds | State | The rule, by user or grant | Unit tests |
| Large replies of commits | State | An archive that evicts from the largest user, in at most half of the table's bytes if the records need the rest | Unit test |
| Outcomes of barriers | State | The last of each name moves to such an archive, of 16 MiB | Unit tests |
| Backlog of costly commits | State | The rule for each class of cost. A refused commit has no queue | Unit tests |
| Allowance for large moves | State | A user without a debt passes first | Unit tests |
| Pages of listings, large replies to watches | All | Turns by connection, then by user | Unit tests |

**Not divided by user:**

- [The number of deduplication records](bugs/one-user-shortens-deduplication-window.md), and the manifests of fences. Records of up to 256 bytes leave a window of at least 260,000 commits, and usual ones 1.4 million. The leader's limit on a heavy user bounds how fast they pass.
- Barrier outcomes before the last of a name, the callers of rounds with 16,384 or more, and an allgather's record of whether its values were complete.
- Reads, listings and fetches at a relay or member, which count against the child's connection, and the 8 MiB of unsent requests on a link.
- The caches, the feeds' retained changes, the log of fingerprints, and transient pins of watches. Losing them costs a fetch or a comparison.
- The Redis gateway's one command beyond its pool. Beside 1,000 stalled transactions of one user, another's larger commands waited up to 2.9 s, and none failed. A large transaction that idles for 2 s while anybody waits is evicted.
- The buffers of a loop, at whose limit the slowest connection is closed.
- The number of pins that a member has adopted from a peer, and the 8 fetches that it forwards to one.
- Whatever passes a broker of release 0.9.0, which names no user.

Key waits and barrier calls have no reservation. If a newcomer puts their user beyond its share, some of their next attempts get `ErrOverloaded`, and the client repeats them.

## Outcomes for retries

Deduplication records and barrier outcomes each have one horizon. By arithmetic, 8,192 copies with 16 KiB of names each, or 57,000 barriers with long names, moved it past every other user's.

| Option | Result |
|---|---|
| A horizon for each user | Rejected for commits: an attempt without a user matches every user's record, so it would need the highest horizon, and root would gain nothing |
| Refusing large results beyond a share | Rejected: a queue's consumers would get 1.2 MB of names a second, in bursts 52 s apart |
| An archive without a horizon (kept) | The ordered tables still decide what was applied, so a missing record can never cause a second execution. It only turns that user's answer into "unknown". A small commit pays one comparison |

## Cost

The first commit, without the archives, against e5abfd55. 32 cores of AMD EPYC, `--scale local --keys 200000 --warmup 1s`, three alternating runs each.
`noisy` had `--phases commits --duration 3s`, and `saturate` had `--duration 8s`, so its rates held for only 2 s.

| | Before | After |
|---|---|---|
| `noisy`, handoff p99 alone, ms | 7.7, 6.0, 5.9 | 10.0, 7.2, 6.5 |
| `noisy`, handoff p99 beside the heavy user, ms | 9.4, 8.6, 7.9 | 8.8, 11.7, 11.8 |
| The heavy user alone, thousands of commits/s | 265, 292, 315 | 295, 313, 291 |
| `saturate`, thousands of commits/s | 237, 245, 261 | 251, 252, 242 |
| `saturate`, millions of reads/s | 2.05, 2.26, 2.26 | 2.36, 2.32, 2.23 |
| `saturate`, millions of Latest reads/s | 1.53, 1.88, 1.86 | 1.90, 1.81, 1.72 |

The rates are within each other's ranges. The p99 is higher in five of six pairs, also without the heavy user, where the change adds only a pointer to each request. Phases of 3 s cannot tell that from noise, and it was not repeated.
`TestBrokerSurvivesCombinedOverloads` passed once with peaks of up to 125 MiB on the leaf, and 822 MiB on the relay.
