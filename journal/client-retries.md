# Client retries, failover and the send path

The client is the only component that retries a commit, so it alone knows whether "not applied" is true. It also runs in
every job process, so a timer or a goroutine for each request is paid 400,000 times a second.

## When a commit is "not applied"

The client keeps one fact for each commit: whether any attempt may be in the log. A queued request without a reply sets it,
and so does a broker's `ErrOutcomeUnknown`. From then on only a `CommitReply` is conclusive, and any other ending, even a final
error such as another store's `Welcome`, is `ErrOutcomeUnknown`. That error quotes its causes without wrapping them, because
a wrapped `ErrUnavailable` would make `errors.Is` claim that nothing was applied.

Retrying until the deadline has a flaw: the deadline may interrupt the last attempt, which turns many clean refusals into
an unknown outcome. So a retry starts only if there is time to hear its refusal.

| Reserve | Result |
|---|---|
| 100 ms plus twice the last attempt | First version. It gives a 100 ms context no retry at all, and a 100 ms stall defeats it |
| Twice the last attempt, plus half the time since the first failure (at most 500 ms); at most 2 s | Chosen. Early retries are free, and the margin is wide when refusals persist |

With no majority and 600 ms round trips, `put --timeout 3s` exits with status 75 after 1.8 s. A put sent at the moment
when the members were killed exits with status 3, as it must.

## Which error to report

The last error is often the least useful. Without a majority, a Latest read was refused with "the commit group has no
leader". Its last attempt then had less time than a round trip, and ended as "version 0 is required, and the broker has
version 5". A refusal now outlasts later attempts that the deadline shortened or interrupted.

## Failover

Closing the connection on a retryable error would let one far-future token disturb every session on that connection.
Instead the failing call alone moves to the next endpoint, and only a success there moves later calls. This also covers a
broker that answers but is cut off from its parents.

A paused broker gives no error. Short request timeouts would detect it, but would make 250,000 barrier ranks arrive again
every few seconds, through the log. Instead each connection has one 400 ms timer, which runs only while calls are
pending, and probes with an empty eventual read. With one endpoint there is no probe, because there is nowhere to go.

## Missing ranks

The first version asked for the missing ranks once, three round trips before the deadline, and measured the round trip on
the call's first request. A call that resumes a kept round makes no such request. The client now asks early, which measures
the round trip, and again as late as that allows. It still fails when the timeout is too short: with 600 ms round trips, a
4 s barrier named the ranks and a 2 s barrier reported them as unknown.

## Send path

`go test -run '^$' -bench GetMany ./client`: 5 cached keys of 150 B, one connection to a real broker, closed loop. Client CPU
time in µs for each request, three alternating runs of 0.7 s. The 32-core machine was shared and overloaded (load average
above 80), so only large differences mean anything.

| Who writes | 1 session | 16 sessions | 1,024 sessions |
|---|---|---|---|
| The caller, without blocking (chosen) | 83, 132, 105 | 22, 24, 23 | 23, 26, 26 |
| A new goroutine for each burst (`maxCallerWrites = 0`) | 139, 130, 122 | 27, 26, 26 | 24, 27, 28 |
| The caller, after `runtime.Gosched` if more than 8 calls are pending | 122, 117, 114 | 26, 26, 23 | 27, 26, 27 |

The guess that yielding would enlarge batches enough to save CPU time was not confirmed. With one session the first and
third rows run the same code, which shows the noise. A request makes 2 allocations: the entries and the reply's bytes.
About 25 µs a request is 10 cores at 400,000 requests a second, and has not been profiled.

## Resending large commits

With members built with the race detector, one 17 MB commit took between 20 and 78 s. In a separate run of 16 MiB puts, the
logs showed elections during each put. An election fails the proposal, the client resends the whole body, and that can
cause the next election. The result was correct each time. Without the race detector, a 16 MiB put took 2.2 s over links with
600 ms round trips. The client is unchanged, because a later resend costs the leader as much as an early one.

## Binding a session to a store

A session took its store ID before its first request. If its broker adopted a restored store during that request, the retry failed
with `ErrWrongStore`, although the session had seen nothing: 7 of 16 runs of the audit's restore. I had assumed that a fix needs a lock
on the token, so that the store can be replaced. Binding at the first *reply* needs none, because the ID is still set once. A reply that
loses the race against another store's is discarded, and for a commit that is `ErrOutcomeUnknown`. A commit that may be in the old
store's log is never sent to the new one, whose backup may or may not include it.

## The rules in release 0.9.0

| Mechanism | Behaviour |
|---|---|
| Backoff | Jittered, from 1–2 ms up to 100–200 ms |
| Attempt timeout | 2 s, doubling up to 16 s while attempts time out. A commit gets 1 s more for every 4 MB |
| Failover | A retryable failure moves that call to the next endpoint. If it succeeds there, later calls start there |
| Paused broker | With several endpoints, the client pings a silent connection, and closes it after 1.2 to 1.6 s. It waits 1 s for a handshake. Later calls then start at the next endpoint. This holds for every kind of call, whatever its deadline. Behind a large commit, the ping is a handshake on another connection |
| Idle connection | A commit that follows 5 s without one first repeats the handshake on another connection, to get a recent log index for deduplication |
| Refused commits | Retries stop up to 2 s before the deadline, because an interrupted attempt would make the outcome unknown |
| Flow control | At most 64 MiB of unanswered requests on a connection, plus one request. Further calls back off, except the renewals of leases and pins |

- `Dial` waits for a socket that does not exist yet. It fails at once if every endpoint denies permission, speaks another protocol or is not a socket.
- A lease is renewed three times a TTL, and a lost renewal is retried only after 2 to 4 s. That is why the manual advises a TTL of at least 10 s.
- A read counts at most 16 keys against the limit on concurrent calls. While the running calls stall, the limit doubles every 100 ms. A pipelined call's first attempt has no limit.
- While a barrier call waits, its client's commits above 32 KiB share a second connection.
- A pipeline opens one more connection for each client. A call that needs a retry, reads a value above 2 KiB or waits at a barrier for over 6 s continues on a goroutine and the client's own connection, as does each `List` and `Count`.
- A rank of a fence sends a second request if it still waits after 6 s or two fifths of its timeout, or if its session has not seen the end of the name's previous round.
- Canceled watches do not count against a broker's limit. If their memory is not yet free, a new watch waits.
- A pin is renewed every 5 s. A listing of several pages or of a value above 2 KiB takes one, and so does a transfer of values that lasts over 1 s.
