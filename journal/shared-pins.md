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
- At a limit, adopted pins are evicted before those of a member's own readers, and forwarding covers them.

## Limits

Pins are in memory, so a handle ends once all members have restarted. Each member now pays the memory of all pins, within its unchanged limit.
A member of release 0.3.0 gets no reports.
