# Short handles merge the pins of different users (open)

- **Found by:** a model as tester of release 0.10.0.
- **Trigger.** One user's pins exceed the members' limit. Another user opens and closes a handle of most versions, and keeps some handles of versions that the first has pinned too.
- **Symptom.** Some of those handles get `ErrSnapshotExpired`, although they retain almost nothing. A single one did in 2 of 10 runs.
- **Cause.** `pinExpiry.extend` gives a pin of two users the reader `kv.UnmappedUser`, and no release undoes that. `selectVictim` treats all such pins as one user's.
- **Test.** The scenario `short-handles-merge-pins-of-users`.
