# Verdicts on the leads about users and shares

A model gave these on the code of release 0.10.0. *Tried* says what ran, and *Read* means that nothing did.

## What a user can see

| Suspicion | Verdict |
|---|---|
| A prefix's next user sees the previous user's waits on a lagging broker | *Fixed:* [it did](bugs/next-user-lists-revoked-users-waits.md) |
| A quota's refusal gives the size of an enclosing prefix | *Fixed* [from level 8](bugs/quota-refusal-reveals-enclosing-size.md) |
| A user whose grant has returned gets a final denial | *Fixed:* `TestUserWhoseGrantHasReturnedGetsNoFinalDenial` |
| An idle user is admitted and at once disconnected | *Fixed:* `TestIdleUserThatReturnsWhileItsGrantsLeaveStaysConnected` |
| `job inspect` once omitted a running wait under load | *Read:* a broker lists only open requests, so a wait is absent between two attempts, as after `ErrOverloaded`. Not reproduced |

## Watches

| Suspicion | Verdict |
|---|---|
| 20,000 watches that paused for 100 s all resumed beyond their share | *Fixed:* [their failed requests counted no feed](bugs/expired-watches-exceed-share.md). After a pause of 70 s, 18,606 now resume, which is the share |
| Paused watches end at a full leaf | *Tried:* the scenario still fails, and [no rule of accounting can pass it](bugs/paused-watches-end-at-full-leaf.md) |
| `selectExcessHolder` has only a scenario | *Read:* still so. The scenario passed |
| A shared feed stays charged to the user who opened it | *Read:* still so, while another user watches that target. It costs the opener no more than its own watch did, and the other's watch counts against the other |
| A prefix deletion looks up millions of keys in one callback | *Fixed:* `changedKeys` lists no deleted prefix, and [a batch's work is bounded](bugs/nested-watches-crash-members.md) |
| Each written key is hashed for each size of a watched prefix | *Fixed:* the feeds are in a radix tree. `TestNestedWatchesDoNotMultiplyOneCallback` |

## Pins

| Suspicion | Verdict |
|---|---|
| Adopted pins are not divided by user | *Fixed* [for their bytes](bugs/failover-loses-pin-evicted-by-other-user.md). Their number still is not: a user with half of the pins on each of two members leaves no room to adopt another's (read) |
| A pin that races with a release is not held at the member | *Fixed:* [it was not](bugs/pin-after-unpin-is-not-held.md) |
| A watch from an unpublished version adds a pin outside every share | *Read:* that pin is now transient, so it displaces no handle's |
| A renewal that a member forwards counts against no share | *Read:* still so for the number of pins, but it normally renews only a pin that a share has admitted. Its bytes now stay with that pin's user |
| A pin that is renewed on a cut-off member expires on the others | *Tried:* `partition-expires-renewed-pin` passes, since the others renew the pins that it had. One that it takes later is [a limit](inherent-limits.md) |

## The state machine's tables

| Suspicion | Verdict |
|---|---|
| One user's large results, or barriers with long names, evict the outcomes of others | *Fixed:* [both have an archive](bugs/one-user-evicts-outcomes-of-others.md) |
| The number of deduplication records has no shares | *Tried:* it reproduces in the state machine, and [is open](bugs/one-user-shortens-deduplication-window.md) |
| At the limit of open rounds, a round is evicted with its epochs | *Fixed* [between users](bugs/one-user-evicts-withdrawal-of-another.md): a withdrawn rank counted. The owner with the most rounds can still lose its own |
| One user takes the allowance for large moves with commits that fail | *Fixed:* [users take turns](bugs/range-deletion-starves-beside-copies.md). `TestUsersTakeTurnsAtTheRangeAllowance` |
| A move of over 65,536 keys empties every broker's entry cache | *Read:* still so. It costs each reader a fetch, and only the allowance for moves limits how often |

## Requests and rates

| Suspicion | Verdict |
|---|---|
| One user's open barriers on many leaves fill a relay's or a member's share | *Fixed:* they count against the named user. `TestUserWhoFillsAResourceDisturbsNoOther` opens 5,000 with long names on each of 24 leaves |
| A client's own arrivals starve its lease renewals | *Read:* both count against its share, and unlike watches, arrivals leave no reserve. Not tried |
| A barrier that timed out on an overloaded leaf named its own rank as missing | *Read:* the error has the last answered query, and the first is sent while the arrival may still be queued or refused. So the list was true when it was read. Not reproduced |
| Reads at a parent are not divided by user | *Read:* still by child. The table's test passes with one user's waiting and wide reads |
| One user's commits and exact reads delay another's put by seconds | *Read:* exact reads now [replay off the loop](shares.md#the-list), for each user in turn. The delay was not measured again |
| A merged commit charges all its ranks to every limited grant | *Fixed:* `TestRankOfFenceCountsOnlyAgainstItsOwnGrants` |
| Any `ErrOverloaded` starts the queue for rates | *Fixed:* `TestRefusalByRateDiffersFromOtherOverload` |
| Fences escape the default limit on a heavy user | *Read:* still so, as the manual says. A grant's rate covers them, and the leader paces merged commits. Not tried |
| Fences starve under a rate once a commit takes 100 ms | *Tried:* gone. Under `--rate 200`, with puts of 152 ms, all 500 ranks passed in 3.1 to 3.4 s, three times |
| A heavy user's caller with a short timeout falls to 9 commits a second | *Fixed* [for a grant's rate](bugs/serial-caller-starves-under-rate.md), whose scenario passed. The default limit uses the same reservations, and was not run |
| 62,500 ranks on a broker fail as `overloaded` | *Read:* [gone at 1M ranks](overload-0.10.0.md#the-known-problems-of-release-090). Not run again |
| Others' p99 beside a heavy user or a storm misses its goal | *Not examined:* it needs an idle machine |
| A `noisy` run with a change of leader counted one violation | *Not examined* beyond [the earlier explanation](heavy-users.md#one-violation) |
