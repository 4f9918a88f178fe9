# Denying and rotating certificates

## Problem

The first release issued certificates for 20 years, read them once, and had no revocation. A stolen compute node kept access
to every key, a stolen member could vote, and the only remedy was a new CA and a restart of all nodes at once. A dialer
also checked only the name of a parent or of an administrator's target, and not its role.

## Where denials live

| Option | Outcome |
|---|---|
| The replicated policy, beside the grants | Its fields were added and then removed. It reaches all nodes in one commit, but it fails exactly when needed: see below |
| An X.509 CRL file | One more file to distribute, and a node that lacks it accepts everyone. It needs the serial numbers of all earlier certificates |
| **The cluster file** | Needs a copy and a reload on each node. Operators already distribute it, and a node cannot start without it |

A replicated list has four gaps. A member with an empty disk, and a broker that has just started, learn it from a peer,
which can be the denied one. It cannot change without a majority, which a lost member may have cost. A stolen
administrator's certificate could remove its own denial, or deny everyone else. A restore would bring denied certificates back.
Release 0.9.0 replicates them in addition: see [roster.md](roster.md).

## What a denial names

| Option | Outcome |
|---|---|
| A serial number or fingerprint | `cert issue --renew` overwrites the administrator's copy, and the thief may hold any earlier certificate |
| A name | The reinstalled machine could never come back |
| A name and a time | `NotBefore` has a resolution of 1 s, so `deny` followed by `issue` in a script collides. It also trusts the issuer's clock |
| **A name and a generation** | The subject's serial number attribute holds it. Certificates of the first release have none, which is generation 0 |

`cert deny` appends to the file instead of encoding it again, which would drop the operator's comments.

The first version reissued a denied certificate in every `cert issue` and rotation. The runbook copies every file to its
host, so that would have sent a valid key to a compromised machine. Now only `cert issue NAME` does it.

## Open connections

Connections last for months, so a check in the handshake is not enough. After a reload each loop visits its TLS connections,
and compares the verified chain with the new authorities and denials. It verifies no signature, and no request pays anything. A
handshake can finish during a reload, so a loop also checks each socket that it attaches.

## Rotating the CA

A node's file holds its key, its certificate and all trusted authorities, so one rename replaces them together. The
rotation's state is the set of `ca.*.key` files, and each step is followed by the same pass that brings every file up to date. A step
can therefore be repeated after a crash. Cross-signing would save one of three distributions, but needs chains of varying length and
still needs the last step. With 4,000 brokers, `init` took 3.0 s and each step about 2.1 s, on a shared 32-core machine.

Connections from before the second step keep their old certificates until the third closes them. Closing a node's
connections when its own certificate changes would only move that reconnection, and add one to every renewal.

The third step also closes the leader's links, so it costs one election. In four runs of the rotation test, with three members on one
shared machine, the slowest commit and read during that step took 95 to 118 ms, and no request failed.
