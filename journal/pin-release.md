# Releasing pins

## Problem

A pin lasted 15 s after its last use, and a connection may hold 2,048. So the 2,049th repetition of a put and a listing of one
2,049-byte value was refused as overloaded. Snapshot handles that were closed, and exact reads from C, Python and Redis, did the same.

## Options

| Option | Verdict |
|---|---|
| Pin a listing only once it has lasted a second | Not built. Closed handles and exact reads would still exhaust the pins |
| Every reader sends a release, exact reads included | Not built. Each exact read would cost a pin and a release at every hop, where brokers now answer all reads of a version with one request a second |
| Free the snapshot at its release | Not built. The C library promises that an exact read keeps its version for 15 s, and scripts repeat `get --at` for that. A release that overtakes another reader's pin would also lose the snapshot |
| `Unpin`, with transient pins for exact reads, promoted after a second on the same connection | Lost: "statemachine, server: release pins, and size the history from memory" |
| `Unpin`, with released pins that the members share and evict fairly | Chosen |

## The design that lost

It passed every test in the tree. Two older reproduction scripts then failed, both of which keep a version with `get --at`:

- Members did not share a transient pin, so the version was lost when the broker's member restarted.
- Each command has a new connection, so its pin was never promoted, and another user's 6,000 pins evicted it.

The wrong guess was that only handles and listings need a pin's guarantees. A finished read needs them too, only not its share.

## Design

- A client counts its readers of each version, and each server counts its connections that hold it. The last one sends `Unpin`.
  A closed connection holds on until the expiry, because its client may have failed over.
- A released pin stays until its expiry, and counts against no share. Past 4,096 of them, the user with the most loses some: first those
  that nobody read again, then the oldest. They are evicted 256 at a time, so that a sort serves many new pins.
- An exact read takes a released pin at once. So C, Python and the Redis gateway needed no change.
- Members report released pins in a second list, and adopt them as released. Otherwise one user's reads would stop the adoption of other users' handles.

## Limits

A parent of release 0.8.0 keeps every pin for 15 s, so its limits apply until it is upgraded. The C library does not release
the pin of a value transfer that lasts over a second, which is too rare to exhaust anything. Nor is a pin released that a member has forwarded to a peer.
