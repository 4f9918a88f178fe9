# Runbook check

The operator features were written separately. This check, by a model that wrote none of them, followed docs/operations.md
from start to finish, and then combined its procedures with faults.

## Method

The executable came from the Debian package. All nodes ran on loopback, each with its own configuration directory. `push` was the
function in the page, with `ssh` and `systemctl` replaced by local scripts. **No real systemd ran, and the package was extracted, not installed.**
SIGSTOP stood in for a partition, and SIGKILL with a removed witness for a reboot.

The sequence: init, bootstrap, rolling upgrade, four more brokers, grants and quotas with a second Unix user, add, remove,
transfer, a learner, a disk replacement, renewal, denial, CA rotation, metrics, backup, restore, reboot, forced recovery.

| Load | First release | Result |
|---|---|---|
| Command line: put, token read on another broker, read-back of all | 0.1.0; current | 268; 225 writes, none lost, no failed request |
| `rootcast-faults record`, without the second user's calls, the restore and the forced recovery | 0.1.0 | No violation: 54,795 calls succeeded, 425 failed, 87 outcomes unknown |
| The same | current | No violation: 46,743 succeeded, 391 failed, 52 unknown |
| The same for 12 s with no operation, for comparison | current | 42608 calls succeeded (13277 commits, 333 barrier calls, 2080 GET pipelines), 89 failed, 6 outcomes unknown (5 applied) |

The recorder's calls also fail on an undisturbed cluster, so only the first row and `TestRunbookUnderLoad` show the absence of
downtime. That test takes 13 to 16 s on two cores with the race detector.

## Found and fixed

No acknowledged write was lost.

| Finding | Cause | Test |
|---|---|---|
| `grants` and `quota list` could be stale | The leader did not confirm its leadership, or wait for an entry of its term | `TestIsolatedLeaderReportsNoPolicy` |
| A first member that missed a CA rotation failed every administrator's command, its own removal included. One of 0.1.0 failed `backup` | One member's refusal was final. Now a majority's is | `TestAdminCommandsSkipFaultyFirstMember` |
| A member that stalled after the handshake held `member add` for 30 minutes (found by reading) | No timeout for a reply | The same |
| With one data directory from before a restore, the other two members awaited nobody after a reboot, and `force-recover` said to wait | A voter of another store counted as answering | `TestListAwaitedNamesSilentThenDamagedVoters` |
| With another cluster's `ca.key`, `cert issue` replaced every certificate and reported success | Any other issuer looked like a rotation | `TestCertIssueAfterMistakes` |
| `cert issue` said "up to date" while it skipped a denied node. A byte order mark broke a credentials file | | The same |
| A removed member blamed its disk in `restore` and `force-recover`. A timed-out `member add` blamed a healthy member | Messages | None |

## Found and documented

- **A grant covers retained snapshots.** With `get --at`, a new user of a prefix read a key that had been deleted before the grant.
  That lasts 10 s, or as long as a pin. A first version in each grant would close it, but would also refuse a watch from a
  launcher's token that precedes the grant. The page now says to give each job a new prefix.
- **A lease outlives the revocation of one prefix.** A user with another read-write grant renewed a lease, and then deleted a key under
  the revoked prefix by revoking that lease. The page had promised otherwise.
- **`push` terminates nodes of 0.1.0,** which do not catch SIGHUP. It stopped all three old brokers of a half-upgraded cluster.
- `rootcast status` has no default endpoint, so it failed as written. A repeated restore moved the data directory into the first
  copy. A restore needs members that were started with the current member list. configuration.md gave 4 CPUs for each serving loop, not 2.

## Promises that held

| Promise | Combination |
|---|---|
| Member changes are safe to interrupt and repeat | Six replacements while the leader was paused or rebooted, the new member was wiped, or all members rebooted. SIGINT, and then `remove` |
| A member recovers from an empty disk | After changes; at feature level 1 with both releases; as a learner; added again under its name |
| A removed or denied member is harmless | Running, restarted, wiped, and as the leader. New members that were bootstrapped by mistake changed nothing |
| A restore changes nothing before verification | SIGKILL of one member, and SIGINT, at 0.1 to 1.2 s of a 172 MiB restore. All members killed while writing: still no store |
| A restore has the backup's grants and the file's members | After changes and a forced recovery; with a paused broker whose old policy had the same version number |
| A backup appears only when complete | SIGINT, and SIGKILL of the sender: no file remained |
| A grant is usable when the command returns | 36 grants with quotas across 12 leader kills |
| Nothing written after a revocation is read | Open watch, key wait, `--follow` and barrier; token, latest and exact reads and a listing, with the relay paused; Redis commands |
| A reload needs no majority | A new fanout and new certificates with two of three members paused |
| Metrics and `status` contain no keys | Searched on members, a relay and a leaf |
| Bad input is refused | Wrong files and names, quota 0, an empty prefix, a newer checkpoint on 0.1.0. CRLF and a byte order mark are accepted |

## Remaining weaknesses

- Without a leader, `status` gives one member's totals and awaited members. That member may be empty, or hold another store.
- If the old data directory is of a store that had a forced recovery, the other members' `force-recover` says that it "has a more
  recent log". Only that member's own refusal says to empty it.
- `cert issue` cannot tell that a rotation step was not pushed before the next.

## Under systemd, and on arm64

At a50aca7 the package ran in a Debian 12 guest with systemd 252 (debootstrap, and QEMU without KVM), with one member, one broker and real `ssh`.
Nothing failed in: installation, `push`, bootstrap, a reload with a valid and an invalid file, a restart without a recovery, SIGKILL,
reinstallation without a restart, a second user through both sockets, backup, `backup --data-dir`, restore, a reboot, removal, and
installation from the archive. `promtool` 2.42 accepts the alert rules. No test repeats this.

Under qemu-user, two arm64 members and an arm64 broker opened the fixture of 0.2.0, ran a job, and ended with the root of an amd64 member.

An earlier manual run had logged two "bad certificate" warnings, whose log was not kept. That alert means that the *dialer* refused the
node. It is the same for a denial, another CA and another name, so a node of another cluster that dials a reused port causes it too. Which of these
happened is unknown. The warning now names the node that the dialer expected: `TestRefusalByDialerNamesItsCause`.
