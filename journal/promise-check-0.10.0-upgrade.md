# Promise check of 0.10.0: the upgrade and the operator's tools

A model ran these on unchanged builds of 90940568 and of release 0.9.0 (2e070a0a), as separate processes on 4 cores of a busy machine. The programs are not in this repository.

No upgrade lost a commit, gave a wrong answer, or made members diverge. The check found four bugs elsewhere:

- `force-recover` can run beside a serving majority, and so lose confirmed writes: [after two interrupted replacements](bugs/force-recover-counts-outgoing-voter.md), and [after one of a learner](bugs/force-recover-ignores-learner-successor.md).
- [No lease expires while a member exits during each recovery](bugs/restarting-learner-keeps-leases.md).
- [After `grant --rate` on a job, another user's job can start within it](bugs/rate-lets-job-start-within-job.md).

## Upgrades under a recorded load

Each run starts 3 or 5 members and 8 brokers of 0.9.0, and restarts them with 0.10.0 during 40 s of load, unless `--duration` differs. A model of the store replays the commits, and checks each result, read, listing and watch.
The 74 runs checked 1,629,066 applied commits and 2,928,135 observations. Each ends with a restart of every member. Seeds 101 to 112 ran twice, and 109 three times.

| Term | Meaning |
|---|---|
| Library | The Go client of 0.9.0 (`old`) or 0.10.0 (`new`), or the latter beside the C library of 0.9.0 (`mixed`) |
| `--order` | By default that of the manual. `hold` leaves one member and half of the brokers on 0.9.0. `mixed-brokers` keeps changing the brokers' releases at level 8 |
| `--downgrades` | Attempts to return a node to 0.9.0 for a while, before the last member's upgrade |
| `--raise-fault` | A fault right after the rise of the level, or up to 0.4 s after the last member's restart |
| `--loads` | By default every operation and condition, watches, fences, allgathers, locks, leases and TTLs. `ALL` adds handles, bulk moves and withdrawn rounds. `rewrite` makes members at level 7 drop their published tree. A third of the clients are restricted users |

| Seed | Library | Flags | Commits | Observations | Result |
|---|---|---|---|---|---|
| 1 | new | `--faults= --loads ALL` | 21,551 | 48,304 | Passed |
| 2 | old | `--faults= --loads ALL` | 20,679 | 45,970 | Passed |
| 3 | new | `--faults= --order brokers-first --loads ALL` | 22,563 | 47,434 | Passed |
| 4 | new | `--faults= --order random --downgrades 8` | 26,983 | 53,788 | Passed |
| 5 | new | `--faults process,network,leader --order hold` | 20,396 | 40,992 | Passed |
| 6 | new | `--faults storage,process --order random` | 24,325 | 47,442 | Passed |
| 7 | new | `--faults= --raise-fault downgrade --order leader-first` | 21,407 | 44,186 | Passed |
| 8 | new | `--faults= --raise-fault reboot-all --order members-only` | 22,149 | 42,700 | Passed |
| 9 | new | `--faults= --raise-fault kill-leader` | 32,366 | 56,173 | Passed |
| 10 | old | `--faults= --raise-fault kill-all --order leader-first` | 18,174 | 35,792 | Passed |
| 11 | new | `--faults= --raise-fault isolate-leader --order brokers-first` | 25,470 | 50,096 | Passed |
| 12 | new | `--faults= --raise-fault pause-follower --order random --members 5` | 21,577 | 43,506 | Passed |
| 13 | new | `--faults= --raise-fault old-disk` | 17,970 | 36,082 | Passed |
| 14 | new | `--faults= --raise-fault empty-disk --order children-first` | 14,028 | 29,214 | Passed |
| 15 | new | `--faults= --raise-fault disk-full` | 18,567 | 38,624 | Passed |
| 16 | new | `--faults grants,leader --order hold --loads mixed,watch,fence,reads` | 20,925 | 51,269 | Passed |
| 17 | old | `--faults process,network,storage,stall,leader,client --order random` | 14,008 | 31,777 | Passed |
| 18 | new | `--faults process,network,storage,stall,leader,client --order documented --loads ALL` | 15,236 | 33,307 | Passed |
| 19 | new | `--faults storage --order hold --loads mixed,giant,long-keys,bulk` | 18,392 | 42,757 | Passed |
| 20 | new | `--faults leader,process --order random --rate 300 --loads mixed,fence,gather,lock,wide,wide-gather` | 35,638 | 32,584 | Passed |
| 21 | old | `--faults leader,reload --order brokers-first --loads mixed,fence,gather,results,withdraw` | 7,755 | 12,853 | Passed |
| 22 | new | `--faults storage,network --order random --members 5 --downgrades 4` | 17,953 | 37,590 | Passed |
| 31 | new | `--faults= --order hold --memory-limit 1GiB --loads mixed,watch,fence,gather,lock,lifetime,reads,rewrite,backup` | 21,640 | 46,742 | Passed |
| 32 | new | `--faults= --order hold --memory-limit 1GiB --loads mixed,watch,fence,gather,lock,lifetime,reads,rewrite,backup` | 23,534 | 48,274 | Allgather aborted at level 7 |
| 33 | new | `--faults leader,stall --order mixed-brokers` | 20,709 | 42,032 | Passed |
| 34 | new | `--faults process,leader --order hold --memory-limit 1GiB --loads mixed,watch,fence,lock,lifetime,reads,rewrite,backup` | 18,739 | 41,840 | Passed |
| 35 | new | `--faults leader,network,reload --order mixed-brokers --fault-gap 3s` | 19,865 | 37,127 | Passed |
| 36 | old | `--faults storage,leader --order documented --memory-limit 1GiB --loads mixed,watch,fence,lock,lifetime,reads,rewrite,backup` | 11,885 | 26,714 | Passed |
| 37 | old | `--faults storage,leader,client --order mixed-brokers --members 5` | 19,213 | 39,806 | Passed |
| 37 | old | `--faults storage,leader,client --order mixed-brokers --members 5` | 27,940 | 56,114 | Passed |
| 38 | new | `--faults grants,leader --order mixed-brokers --loads mixed,watch,fence,reads,wide --rate 2000` | 48,582 | 42,612 | Passed |
| 41 | mixed | `--faults leader,process --order random --loads mixed,watch,fence,gather,withdraw` | 20,906 | 48,437 | Passed |
| 42 | mixed | `--faults= --order documented --loads mixed,watch,fence,gather` | 22,054 | 44,043 | Passed |
| 43 | mixed | `--faults network,client,stall --order mixed-brokers --loads mixed,watch,fence,gather` | 10,306 | 23,225 | Passed |
| 44 | new | `--faults= --order random --downgrades 14 --loads mixed,bulk,giant,long-keys,watch,backup --duration 60s` | 17,935 | 51,539 | Passed |
| 45 | new | `--faults leader --order random --downgrades 14 --connection-rate 2000000 --loads mixed,bulk,giant,watch,fence --duration 60s` | 33,167 | 73,126 | Passed |
| 46 | new | `--faults storage,leader --order hold --connection-rate 3000000 --loads mixed,bulk,giant,watch,fence,lock --members 5` | 23,085 | 47,256 | Passed |
| 47 | new | `--faults= --order children-first --keep-logs --loads mixed,watch,bulk,giant,reads --broker-flags=--cache-bytes=1MiB --connection-rate 3000000` | 8,666 | 27,070 | Passed |
| 48 | new | `--faults= --order children-first --keep-logs --loads mixed,watch,bulk,giant,reads` | 17,990 | 52,651 | Passed |
| 51 | new | `--faults process,network,storage,stall,leader,client --order random --fault-gap 4s --raise-fault kill-all` | 7,186 | 15,428 | Allgather aborted at level 7 |
| 52 | old | `--faults process,network,storage,leader --order mixed-brokers --fault-gap 3s` | 8,139 | 16,361 | Passed |
| 53 | new | `--faults process,network,leader --order random --downgrades 6 --raise-fault downgrade --members 5` | 16,442 | 35,279 | Passed |
| 54 | mixed | `--faults storage,leader,client --order children-first --raise-fault isolate-leader --loads mixed,watch,fence,gather,withdraw,lock` | 13,292 | 28,529 | Passed |
| 55 | new | `--faults network,leader --order brokers-first --raise-fault pause-follower --loads mixed,watch,fence,gather,lock,lifetime,wide,wide-gather` | 51,790 | 47,344 | Passed |
| 56 | old | `--faults process,stall,client --order members-only --loads mixed,watch,fence,gather,lock,lifetime,results,bulk` | 4,449 | 10,276 | Passed |
| 57 | new | `--faults storage,leader --order members-only --rate 500 --loads mixed,fence,gather,lock,lifetime,withdraw` | 22,515 | 33,944 | Allgather aborted at level 7 |
| 58 | old | `--faults grants,process --order random --loads mixed,watch,fence,reads,wide` | 71,515 | 60,458 | Passed |
| 59 | new | `--faults= --duration 10s --order members-only --plant lost-write` | 10,336 | 19,041 | Caught the planted violation |
| 60 | new | `--faults= --duration 10s --order members-only --plant wrong-gather` | 11,509 | 20,950 | Caught the planted violation |
| 101 | new | `--faults= --order documented --loads ALL` | 31,400 | 64,494 | Passed |
| 101 | new | `--faults= --order documented --loads ALL` | 14,640 | 30,045 | Passed |
| 102 | old | `--faults= --order brokers-first --loads ALL` | 28,908 | 58,373 | Passed |
| 102 | old | `--faults= --order brokers-first --loads ALL` | 22,260 | 45,928 | Passed |
| 103 | mixed | `--faults= --order random --downgrades 8 --loads mixed,watch,fence,gather,lock,bulk,giant,long-keys,backup` | 19,711 | 38,963 | Passed |
| 103 | mixed | `--faults= --order random --downgrades 8 --loads mixed,watch,fence,gather,lock,bulk,giant,long-keys,backup` | 13,073 | 25,709 | Passed |
| 104 | new | `--faults process,network,leader --order leader-first --raise-fault kill-leader` | 17,244 | 30,034 | Passed |
| 104 | new | `--faults process,network,leader --order leader-first --raise-fault kill-leader` | 10,068 | 18,420 | Passed |
| 105 | old | `--faults= --order children-first --raise-fault reboot-all` | 25,351 | 50,203 | Passed |
| 105 | old | `--faults= --order children-first --raise-fault reboot-all` | 22,045 | 43,907 | Passed |
| 106 | new | `--faults= --order documented --raise-fault downgrade` | 27,164 | 52,165 | Passed |
| 106 | new | `--faults= --order documented --raise-fault downgrade` | 19,857 | 38,666 | Passed |
| 107 | mixed | `--faults client --order random --raise-fault old-disk --members 5` | 14,036 | 31,358 | Passed |
| 107 | mixed | `--faults client --order random --raise-fault old-disk --members 5` | 16,297 | 35,180 | Passed |
| 108 | new | `--faults process,network,storage,stall,leader,client --order random --raise-fault isolate-leader` | 10,542 | 21,791 | Passed |
| 108 | new | `--faults process,network,storage,stall,leader,client --order random --raise-fault isolate-leader` | 9,997 | 20,869 | Passed |
| 109 | new | `--faults storage,leader --order hold --memory-limit 1GiB --loads mixed,watch,fence,lock,lifetime,reads,rewrite,backup` | 17,072 | 35,297 | Level rose by mistake; leases did not expire |
| 109 | new | `--faults storage,leader --order hold --memory-limit 1GiB --loads mixed,watch,fence,lock,lifetime,reads,rewrite,backup` | 27,247 | 56,405 | Passed |
| 109 | new | `--faults storage,leader --order hold --memory-limit 1GiB --loads mixed,watch,fence,lock,lifetime,reads,rewrite,backup` | 17,807 | 36,470 | Passed |
| 110 | old | `--faults leader,network,reload --order mixed-brokers` | 16,760 | 33,334 | Passed |
| 110 | old | `--faults leader,network,reload --order mixed-brokers` | 13,226 | 26,898 | Passed |
| 111 | new | `--faults grants,leader --order random --rate 2000 --loads mixed,watch,fence,reads,wide` | 98,213 | 76,012 | Passed |
| 111 | new | `--faults grants,leader --order random --rate 2000 --loads mixed,watch,fence,reads,wide` | 64,695 | 53,385 | Passed |
| 112 | new | `--faults leader --order random --downgrades 8 --connection-rate 2000000 --loads mixed,bulk,giant,watch,fence` | 14,860 | 32,005 | Passed |
| 112 | new | `--faults leader --order random --downgrades 8 --connection-rate 2000000 --loads mixed,bulk,giant,watch,fence` | 15,092 | 33,566 | Passed |

- The aborted allgathers had lost their snapshot below level 8: twice as all members rebooted, and once under rewrites at a limit of 1 GiB, probably for lack of memory. The manual allows that. From seed 101 on, the checker accepts it in runs with faults, so those do not check that level 8 retains values.
- In the failed run of seed 109, a fault removed the last member of 0.9.0 and added it again. The level rose meanwhile, so the member exited at each start, which showed the bug of leases. The checker no longer injects that fault.
- A first run of seed 36 did not start, because its checker was outdated.

## Operator's steps on mixed releases

Each run of 70 or 80 s takes random steps on a store of 0.9.0, and after each looks for all acknowledged keys through both brokers. Seeds 31 to 34 also use the commands of 0.9.0. All of these passed.
Six earlier runs ended at a flag that the script passed wrongly, and 14 at its parsing of a listing.

| Seed | Steps | Acknowledged puts | Key checks |
|---|---|---|---|
| 4 | 47 | 1,547 | 76,213 |
| 5 | 39 | 1,543 | 67,586 |
| 6 | 36 | 1,671 | 85,774 |
| 14 | 49 | 1,954 | 105,544 |
| 15 | 46 | 1,489 | 75,466 |
| 16 | 31 | 1,816 | 71,190 |
| 21 | 32 | 1,457 | 51,945 |
| 22 | 23 | 1,594 | 71,415 |
| 23 | 17 | 1,893 | 58,314 |
| 24 | 18 | 1,395 | 41,980 |
| 31 | 44 | 1,885 | 104,591 |
| 32 | 41 | 2,102 | 129,849 |
| 33 | 39 | 1,453 | 74,381 |
| 34 | 38 | 1,671 | 79,048 |
| 41 | 37 | 1,552 | 59,160 |
| 41 | 43 | 1,526 | 71,903 |
| 42 | 37 | 1,541 | 74,987 |
| 42 | 37 | 1,598 | 76,522 |
| 51 | 33 | 1,887 | 76,909 |
| 52 | 39 | 1,674 | 63,713 |
| 61 | 34 | 1,914 | 90,261 |
| 62 | 32 | 1,613 | 72,083 |
| 71 | 29 | 1,638 | 76,559 |
| 72 | 34 | 1,719 | 77,340 |

The steps were `swap` 117, `replace` 115, `damage` 89, `add` 79, `absent_broker` 74, `pending` 67, `unmount` 66, `restart_brokers` 53, `rotate` 36, `remove` 28, `restore` 28, `deny` 26, `force` 26, `promote` 26, `power` 25.
`swap` changes a node's release, `damage` empties, corrupts or rolls back a disk, and `pending` leaves a replacement waiting through another step.

## Other checks

| Check | Count | Result |
|---|---|---|
| Commands and session files of both releases across an upgrade: barriers, fences, allgathers, locks, leases, watches and `exec`. The return to 0.9.0 from three kinds of backup | 392, 400 and 400 checks | Passed, but for 4 allgathers of the first run that were aborted at level 7, as documented |
| Redis pipelines at each stage of two orders | 3 runs of 45,319 commands | Passed |
| Upgrades of stores that 0.9.0 had restored, forced, bootstrapped again, grown or shrunk, with 1 to 5 voters | 59 | Passed. 3 more histories were refused by 0.9.0 |
| `force-recover` while a majority is silent, after random interrupted changes of members | 80 histories, 395 refusals | One was accepted, in 3 of 3 runs: the first bug |
| Random logs through both state machines, in a test build | 2,500 at level 7, 1,800 below | Equal digests |
| Corrupt directories with and without another member's recovery | 10 | Quarantined exactly after a recovery |
| Volumes unmounted above the data directory, also behind a symbolic link, with `restore` and `force-recover` | 8 | Nothing written to the bare mount point |
| The same with a second mount below the volume | 4 | The member takes that mount for a new volume |
| An allgather's retained values of up to 18 MiB through a backup, an empty disk and a power loss | 4 | Passed |
| `demo`: concurrent, interrupted, and with odd paths | 39 | Passed. SIGHUP and a closed pipe leave its temporary directory |
| `dev` directories of 0.9.0 | 12 starts | Passed |
| The units' `--check` of 0.10.0 beside running nodes of 0.9.0; the nodes' system calls against `@system-service` | 1 run | No file changed, and no call is outside the filter. The units did not run under systemd |

## After the fixes of `force-recover`

These ran on 4170d4a4.

| Check | Count | Result |
|---|---|---|
| `force-recover` while a majority is silent, after random interrupted changes of members | 141 histories, 705 calls | All refused |
| The same with reused names and killed removals | 196 histories, 980 calls | All refused |
| Operator's steps on mixed releases, with 13 forced recoveries | 57 steps, 1,594 puts | Passed |
| Job, policy and backup commands beside a stray sole voter, with the others killed or paused | 80 calls | All exited with 75 |
| `cert deny` beside that voter | 12 runs | [Reports the denial as stored](bugs/cert-deny-reaches-stray-sole-voter.md) |
| Job commands and backups on valid stores of both releases, most with one voter | 64 calls | Passed |

## Leads

- A running 0.9.0 machine in the cluster file of a level 8 store can make `member add` exit with 2 and "use the command of release 0.9.0 or later" (seen).
- docs/upgrade.md does not say that jobs from before level 8 never refuse a job within them (tried).
- A learner with `--memory-limit 1GiB` loaded 1.3 GB, and still ran 17 s after its start (seen once).
- Below level 8, a leader keeps `retiringID` if its proposal is lost, and may later remove that voter instead of making it a spare (read).
- `force-recover` assumes that the voters have not become fewer since the most recent log that answers. `member remove` without `--deny` leaves such a file (read).
- An interrupted `member replace OLD LEARNER` of release 0.9.0 leaves the file equal to an old log, so `force-recover` may still ignore that learner after an upgrade (read).

## The final code

The model that merged the fixes repeated the plan once, unchanged, after the last change of the product. All 18 runs passed: 400 checks of commands, 45,319 Redis commands, two runs of operators' steps,
six stores that 0.9.0 had reshaped, four histories of `force-recover`, and these rolling upgrades under load, without a violation.

| Seed | Client library | Commits applied | Observations |
|---|---|---|---|
| 101 | new | 29,486 of 35,597 | 60,134 |
| 102 | old | 33,851 of 40,746 | 67,682 |
| 103 | mixed | 22,300 of 26,879 | 43,449 |
| 104 | new | 18,399 of 22,095 | 33,332 |
| 105 | old | 32,001 of 38,613 | 62,743 |
| 106 | new | 22,589 of 27,274 | 44,021 |
| 107 | mixed | 19,287 of 23,207 | 42,242 |
| 108 | new | 16,059 of 19,249 | 31,854 |
| 109 | new | 23,139 of 28,056 | 46,452 |
| 110 | old | 21,115 of 25,928 | 42,234 |
| 111 | new | 122,787 of 131,299 | 93,855 |
| 112 | new | 18,843 of 22,541 | 38,023 |
