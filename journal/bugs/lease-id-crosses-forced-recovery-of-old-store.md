# A lease ID crossed the forced recovery of a store below feature level 5

- **Found by:** a model testing [the fix for new bootstraps](lease-id-crosses-new-bootstrap.md).
- **Symptom:** A store of release 0.3.0 granted a lease, and was force-recovered from an older disk. Revoking that ID then deleted another holder's key.
- **Cause:** The [start command](lease-id-crosses-forced-recovery.md) needs level 5. The store serves at once, so the entry that later raises its level must keep the versions.
- **Failed attempt:** A sole member that had accepted `force-recover` raised the level and skipped the versions in one entry, before it served. The script passed.
  But only the process knew that the entry was due. In a simulation, the member was killed at each of the first 300 ms after the command. It kept the old versions in 97 runs.
  In 51 it served an old version and then applied the entry, which is a gap in a served store. It did nothing for several members.
- **Rejected on review:** Waiting for that entry in every forced store below level 5. One that an earlier release has forced and served looks the same, and would stop serving during a rolling upgrade.
- **Fix:** The generation records that the entry is due: such a recovery raises it to the next multiple of 2^20, and any other by one.
  It is written and sent together with the store ID, and every release parses it and only compares it. In such a store no member serves
  until a leader has raised the level to 6 and skipped the versions, in one entry. A running member of an earlier release would ignore the mark, so the command refuses beside one.
- **Cost:** That refusal. The level rises without the absent members, so the store cannot return to its release. An absent member of 0.3.0, 0.4.0 or 0.5.0 moved its log aside, as it always has,
  exited with status 2 and both levels, and joined after its upgrade. A member's status has one more field.
- **Not covered:** Members that run an earlier release in the marked store before its first commit, as after a downgrade that follows an interrupted command.
- **Tests:** `TestForcedRecoveryOfInitialLevelReusesNoVersion` kills the founders at 100 delays after the command, for one and for three voters.
  Also `TestForcedRecoveryOfInitialLevelRefusesFounderOfEarlierRelease`, and `TestForcedRecoveryDuringUpgradeReusesNoVersion` with each release.

## Other options, rejected on review

| Option | Why not |
|---|---|
| The mark in the lineage, or in a new flag | Omitted machines of earlier releases must parse the pings that carry it |
| The command appends the entry itself | A restarted member serves its committed prefix first. An entry that no leader wrote also breaks the comparison with a store that went on |
| A new checkpoint with the higher version, as in a restore | It needs no level, but a founder with an equal log position would keep its own, different state |
| Refuse, and name `backup --data-dir` and `restore` | `dev --members 1` forces its recovery unaided, and would no longer open an old directory after a reboot |
| Refuse a lease ID that has no store | The session has read from the new store, so the request equals a correct one |
| Raise the level only if no member is absent | The command exists for absent members |
