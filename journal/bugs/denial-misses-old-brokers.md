# `cert deny` reported success while relays of 0.8.0 accepted the certificate

- **Found by:** a model testing the rolling upgrade. Level 7 precedes the upgrade of the brokers.
- **Symptom:** The command said that the nodes learn the denial, and the denied leaf still wrote. After three `member replace`, a broker of 0.8.0 had no parent.
- **Cause:** That release takes no roster, and passes none on. No member sees which certificate a relay has accepted.
- **Fix:** `cert deny`, `member replace` and `member remove --deny` survey the tree, name those brokers, and ask for the copy of the cluster file that 0.8.0 required.
- **Follow-up:** That copy broke brokers of 0.8.0 if the file had a spare or a generation. `member add --spare` now refuses beside them, and with either key the advice is to upgrade.
- **Rejected:** Holding the level until every broker is upgraded: one forgotten node would withhold every feature.
- **Limit:** A broker of 0.8.0 that is down is not named, so the manual asks for the copy throughout the upgrade.
- **Test:** `TestDenialNamesOldBrokersDuringUpgrade`.
