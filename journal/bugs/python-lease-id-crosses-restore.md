# A lease ID from before a restore revoked another holder's lease

- **Found by:** a model testing restores.
- **Symptom:** a new session revoked the ID of an old job's lease, and the restored store deleted the keys of a new lease with that ID.
- **Cause:** an ID is a version without a store, and a session without a token adopted the broker's store. Go had the same fault. The command line passes tokens, and did not.
- **Fix:** such a session takes the store of its client's grants, or refuses the ID. The C client also checks the store of `ROOTCAST_LEASE` whenever that ID is used. Requiring `Observe` of every session was rejected, because it breaks programs that read an ID from the store, which are safe.
- **Cost:** a program whose first call uses an ID from another client must observe a token first. A program that discards the token, and uses the ID in a session that has already read the restored store, is the subject of [a later entry](used-session-lease-id-crosses-restore.md).
- **Tests:** `TestLeaseIDIsSentOnlyToItsStore`, `test_lease_id_needs_its_store`, `test_inherited_lease_names_its_store`.
