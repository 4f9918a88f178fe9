# A bootstrap replaces a store without the administrator's files

## Problem

`restore` and `force-recover` run on the administrator's machine. They check the certificates for omitted machines, and [write the generation](store-generations.md) to the cluster file.
A second bootstrap also replaces a store, and did neither. Omitted members went on serving, and old disks resumed their store or outranked a later one.

## Options

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who stops omitted members? | The new store, once it has served: they dial a former voter, and hear its generation. Brokers probe the members of a newer file | A check in `member bootstrap`, which runs on a member and sees one certificate. A check in `cert issue`, which a restore on new machines runs before it can deny the old ones. A new administrator's command, which nothing could make a member wait for |
| Does a bootstrapped sole voter stop others? | No | Yes: `TestBootstrapOfOneVoterStopsNoOther` showed one machine with a wrong file stopping a healthy store |
| Who records the generation? | Brokers, schedulers and administrator's clients, in their roster files | `member bootstrap`, in the cluster file. Bootstrapping one member of a live store is harmless today, and would then write a generation that stops that store at the next copy of the file. The data directories, which are what gets replaced |
| Is a restored store's saved generation a minimum too? | No. The members' files name it | Yes: an operator who has moved back both disks and files returns the brokers by restarting them |
| What ends a saved minimum? | A change of `store_generation`, or of the file's members | A file that names the lower generation: after a restore and then a bootstrap, every file does |
| How does a restore exceed a bootstrap's wrong clock? | Brokers report their minimum to empty members | Refusing higher bootstrapped generations where a file names the store. Members could then not tell that from an intended bootstrap after a restore |

Brokers now save every roster, with the members of their cluster file. If those have changed at the next start, the file is the newer one, and the saved members are dropped.

## Wrong guesses

A model found three regressions in the first version: [a probe of an older file's members](bugs/probe-moves-brokers-to-trial.md), [a sole voter's generation as a minimum](bugs/sole-bootstrap-locks-out-broker.md), and [a roster file without a checksum](bugs/damaged-broker-roster-halts-store.md).

## Why a stop is final

kv3 reports a newer store, in which it serves with t1 and t2. Later it returns with an empty disk and the old cluster file. Two histories lead there, and give kv1, kv2 and kv3 the same files and messages:

1. The newer store was a trial, which has ended.
2. It replaced the old one, and t1 and t2 serve it. kv3 was installed again from an outdated image.

To resume in the first is to acknowledge commits in the second, which are lost when the brokers follow t1 and t2. These rules were rejected on paper, and not built:

| Resume when | Why not |
|---|---|
| The report ends | The omitted members would serve whenever kv3 is down |
| kv3 answers with an empty disk | History 2. If the new machines have taken the old names, one lost disk suffices, with a correct file |
| t1 and t2 are silent too | A partition looks the same |

## Costs and limits

- A voter of a running store [confirms no bootstrap](bugs/trial-on-failed-voter-stops-store.md). If it is cut off from that store at the time, a trial on its machine later stops the store, until a forced recovery.
- If a bootstrap shares no machine with the old store, or has one voter, the old members hear nothing. Brokers with the old file stay with them until they are denied.
- Old disks still resume their store among themselves, unless the file names the generation. Only a broker or a client that never used the new store accepts it.
- A clock that was ahead at a bootstrap still outranks a restore during which no broker runs, unless the backup or the administrator's roster is of that store.
