# Trimming one log failed conditions on unrelated prefixes

- **Found by:** a model testing release 0.9.0.
- **Symptom:** after 150,000 trims of `events/`, `IfPrefixUnchangedSince` failed for `config/`.
- **Cause:** each raw prefix that covers a range had a record of its own, so the records moved the table's horizon.
- **Fix:** from level 8, the raw prefixes within one directory share a marker. A condition below that directory then consults the table of deleted keys, which has each prefix. A deleted directory takes one record, not two.
- **Cost and limits:** A subdirectory of such a directory now has the shorter horizon of that table. The marker alone was rejected: deleting `job/7` would fail a condition on `job/8/`.
- **Test:** `TestTrimmingAffectsNoOtherDirectory` and the two beside it in internal/state/txn.
