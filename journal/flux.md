# What we take from Flux

Read before the design: flux-core at 76fc215a, `src/modules/kvs/kvs.c` (`setroot`, `setroot_event_process`,
`wait_version_request_cb`), `doc/guide/kvs.rst` and `doc/guide/kvs_gc.rst`.

## How Flux publishes a root

Rank 0 applies a transaction, calls `setroot` with the sequence number plus one, and publishes one event with the
root reference, the sequence number and the names of the transactions. Every broker receives every event. A broker
adopts a root only if its sequence number is higher than its own, and then releases the requests that wait for it.
The same event completes the commits that it names, so a commit's latency includes the broadcast.

`wait_version_request_cb` compares the requested sequence number with the broker's. If the broker is behind, it adds
the request to a list and returns. It sends nothing upstream, and the request has no deadline and the list no bound.
A lookup is a separate request, so a reader that forgets to wait reads whatever root the broker has.

## Taken

- A snapshot is a root hash and a number, so "at least as new" is one comparison.
- Nodes are immutable and named by hash, so a cached node needs no invalidation, whichever parent it came from.
- A broker only moves forward.
- Misses travel up the same tree that roots travel down, and are coalesced at each hop.

## Changed

| Flux | Rootcast | Reason |
|---|---|---|
| One rank orders commits | A Raft majority syncs them first | A version must never be reused after a crash |
| One event for each root | Each hop sends only its newest root, at most once an interval | 40,000 roots/s times 4,000 brokers is 160M messages/s |
| The root event completes a commit | The commit's reply carries its own version | `setroot_event_process` completes transactions before it calls `setroot`; a token taken from the broker's root at that point is one too old |
| Waiting is a separate call | Every read carries its minimum version | A reader cannot forget it, and it saves a round trip |
| Waiters have no deadline or bound | Both; the highest version is refused first | Fan-out lag must not become memory |
| A getroot request races with the subscription, so Flux saves the events that arrive in between | The reply to the subscription is the root, on the same ordered connection, and heartbeats repeat it | There is no race to repair |
| Directories are tree nodes | Node boundaries come from a hash of the key | One write to a directory of 200,000 ranks must not rewrite it |
| One blob for each request | A whole path for each request | A round trip for each level is 15 ms on a 3 ms network |
| An external mark-and-sweep tool frees old blobs | Trees live in memory, and the Go collector frees what leaves the history window | Checkpoints hold one snapshot, so there is no garbage on disk |
