# Pins that survive a change of parent

## Problem

A pin existed only on the member that served it. A relay leaves a member that becomes the leader, so `member transfer-leader`
expired every handle and listing that was older than the other members' 10 s window.

## Options

Only the last was built, and none was timed.

| Option | Verdict |
|---|---|
| Pins in the Raft log | Each exact read would cost a sync and need a majority, and a restarted member would still lack the tree |
| A broker pins on all its parents | Connections to every parent from every broker, and a leaf knows only some relays |
| A broker keeps its old link while it has pins | Fails when that parent dies, and keeps reading from the slow parent that it left |
| Members report their pins to each other, and forward what they lack | Chosen. Brokers and clients need no change |

## Design

- A member with pins answers each control ping, every 200 to 250 ms, with all of them: about 6 bytes each, 4,096 at most. A whole
  list needs no acknowledgment or resend, and a lagging member adopts a version once it has applied it.
- A report has only the time that the sender's own readers asked for. With the pin's whole remaining time, members would extend each other's pins by the network delay.
- Adoption alone is not enough. A restarted member has no old tree, and its brokers return to it within 5 s. It forwards their
  `Pin` and `Fetch` to the peer that reported the version last. Copying the tree would cost up to the store's size.
- At a limit, adopted pins are evicted before those of a member's own readers, and forwarding covers them. A report [names each pin's user](bugs/failover-loses-pin-evicted-by-other-user.md), so the largest user loses them first.

## Limits

Pins are in memory, so a handle ends once all members have restarted. Each member now pays the memory of all pins, within its unchanged limit.
A member of release 0.3.0 gets no reports.

## The rules in release 0.9.0

Members report their pins to each other, and adopt them. One that lacks a pinned snapshot, as after a restart,
forwards its brokers' requests for it to a peer. For 15 s after a broker has renewed a pin, an expiry that another parent reports is retryable.
So is a member's refusal of a pin during the first 15 s of a peer's silence, unless that peer has closed its connection.
Each server counts the connections that hold a pin, and releases it upstream when the last has sent `Unpin`. A closed connection holds its pins until they expire.
A *released* pin lasts until its expiry, space permitting: it counts against no share, and displaces only released pins of the user who has the most. An exact read without a handle takes one.
So does a single read of a recent version, as for the reply to a contended Redis write, but the members do not share that *transient* pin.
