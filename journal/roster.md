# Nodes learn the members and the denials

## Problem

Replacing a member took 11 steps and two copies of the cluster file to every node. A denial took another. At 12,000 nodes some always miss a copy.

## Choice

Members send a *roster* down the tree: the newest committed members, and the denials. Member lists are ordered by generation and version. Denials merge by the maximum for each name, so they need no order.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where do denials live? | In the membership. A denial is a change that keeps the voters, so checkpoints, transfers and recovery carry it already | The state machine: a new record, digest and command. Pings: 12,000 names are 170 KB, so pings omit them |
| What does a broker keep across a restart? | A JSON file, which nothing depends on | Nothing: a rack that reboots after all members were replaced is lost. Rewriting the cluster file: the broker cannot write there, and another tool may own it |
| What becomes of the file's members? | A last resort, one in each pass after the first | Dropping them: a second bootstrap on the file's machines is announced by no roster. Keeping them as equals: each dead one costs a failover a dial timeout |
| Where does a new member go in a broker's order? | At a position from a hash of both names | Last: no broker would prefer it. A new order for all: every relay would move |
| Is the saved generation a minimum? | No. It only limits where a learned address may lead | Yes: a restart would no longer be the remedy for a broker that refuses the store in use |
| How does a client learn? | A stamp after the final frame, where release 0.8.0 does not read. It asks for the roster if that is newer | A field in the request: 0.8.0 refuses it. The roster in each reply: up to 512 KiB for each job start. A periodic request: it misses quick replacements, and doubles the handshakes of a command |

## The four objections to replicated denials

[certificates.md](certificates.md) rejected them. The cluster file still has every denial, and the store only adds to it.

| Objection | Now |
|---|---|
| It needs a majority | `cert deny` writes the file first. Members pass on their files' denials, so a copy to the members is enough |
| A stolen `admin.pem` could deny everyone, or withdraw its own denial | Nothing withdraws one. The request needs a certificate that the command makes from `ca.key` and never saves |
| A restore brings certificates back | The members' files and the brokers' rosters keep the denials |
| A node may learn from the denied peer | Still so for a hostile relay or leader, which can withhold or forge a roster. Its children show as missing, and need the file. Signing each roster would stop the forgery and not the withholding |

The leader refuses a denial that would cost the majority, and hands over before its own. It reads each member's generation from its status.

## Limits

- A client cannot tell the store before it sends a request. A former member that holds a trial, with a certificate that is not denied, can answer a client with an old roster, as it can one with an old file.
- An empty member still needs a file that lists one current member. Accepting any majority that dials it would let omitted machines capture a member that was emptied for a restore.
- A broker that a relay of release 0.8.0 serves learns nothing.

## Cost

`cert deny` of 12,000 names took 3.7 s on shared cores, most of it CPU time of the command. Three members and four brokers applied the denials within 25 ms of each other.
The roster file then has 444 KB, and a leaf's resident memory rose from 26 to 35 MB, measured one second later while its load was starting.
