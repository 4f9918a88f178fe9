# Starting and ending jobs

## Problem

A scheduler needed `admin.pem`, a broker with full access, and three calls that could fail separately. Each policy command also copied and
hashed all rules between two commits, and each server compared all grants for each child.

## One command

Start and end are two more kinds of policy change, from feature level 3. A table of jobs was rejected: the grant and the quota already are the record.
An end works by prefix, so it needs no arguments from the start, and repeats safely.

- A lease has no prefix. An end revokes one whose keys are all under the prefix. Revoking any lease with a key there would delete keys of other jobs, or
  a scheduler's leader key. It visits at most 4,096 leases, the bound of an expiry. The others, and those without keys, expire.
- An abandoned start could be retransmitted after the job's end, and leave a grant. The administrator's client now closes with `SO_LINGER` 0. That does not
  cover a packet or a proxy that is delayed for a job's whole life. A fence by version would, at the cost of a second call. This has no test.
- The scheduler's prefix is in its certificate, because release 0.3.0 refuses unknown keys in the cluster file. Every other role has full access on the store's
  service, so the transport refuses this one there.
- 10,000 jobs with prefixes of 15 bytes exceeded the 512 KiB of the policy. Level 3 has 1 MiB.

## Cost of a change

| Option | Verdict |
|---|---|
| Keep the arrays, with a summed checksum and one cached delta | Not built: it keeps the copy, 3.4 MB for a start and an end on a member, and 0.8 MB on every broker |
| The B-tree library of the other tables | It cannot compare two trees, and package `kv` is linked into clients |
| Immutable treaps with hashed priorities | Chosen. A comparison skips shared subtrees, which gives both a child's delta and the checksum's |

Grants have a second tree, by prefix. It serves the end of a job, the end of a quota, and each watched deletion, which all scanned every grant.
A grant now takes about 200 bytes on a broker, where it took 40.

A relay discarded a hedged reply unless the leader had the same policy version, which is seldom true at 200 changes a second. It now compares only the grants of the keys read.

All figures are from a shared 32-core Xeon at 2.8 GHz, in three alternating runs. The load average was 56 to 97 during the handoff runs, so only large differences mean anything.
"Before" used `grant --quota` and `revoke`.

| With 10,000 jobs running | Before | After |
|---|---|---|
| `BenchmarkJobTurnover`: a start and an end, ms | 8.5, 8.3, 5.8 | 0.17, 0.15, 0.20 |
| `BenchmarkHandoffBesideJobTurnover`: handoff p50 alone, ms | 3.5, 4.5, 4.8 | 3.1, 3.6, 3.9 |
| p50 beside 100 jobs a second | 65, 24, 29 | 4.6, 7.1, 10.2 |
| p99 alone | 15, 23, 23 | 14, 19, 27 |
| p99 beside 100 jobs a second | 220, 238, 80 | 19, 25, 40 |
| p99 of a start, a put and an end | 497, 273, 157 | 39, 56, 81 |

One more run, at a load average of 25, had p50 2.5 ms alone and 2.6 beside, and p99 8.0 and 11.5.
A commit under one of 1,000 quotas (`BenchmarkPrefixQuotas`) took 11.6, 12.6 and 10.6 µs before, and 12.9, 11.3 and 14.5 after: it may be 10% slower.

Not measured by themselves, and left: each call makes a TLS handshake, and the first write under a new quota measures its prefix, which ends a batch.

## A million jobs

`go test ./internal/state/statemachine -run TestEndedJobsLeaveNoState -job-count 1000000 -v` gives each job a user, a quota, a lease, three keys and an open barrier, with 10,000 running.
Every table of jobs ends empty. What stays are the bounded records of recent commits, barrier outcomes and deletions. The heap grew until the
first of those was full, at 700,000 jobs, and then stayed between 212 and 215 MiB.

## Slurm

`TestSlurmRunsPrologAndEpilog` runs Slurm 22.05 with two nodes, and requeues a job once. The scripts run on the controller, so no compute node has the certificate.
Its first run found that `exec` failed a job whose rank was reaped before its process group had a guard.

## Two details

A command that no leader has answered begins again at an election. The renewal age of `job inspect` is the time from a lease's last renewal to the store's last log entry.
