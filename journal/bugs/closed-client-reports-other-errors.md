# After a C client was closed, its waiting calls reported other errors

- **Found by:** a model reading the C library.
- **Symptom:** `lock` failed with `ROOTCAST_LEASE_UNCONFIRMED`, and an allgather with "timed out".
- **Cause:** Each converted the failure of a commit without checking why the call had ended.
- **Fix:** Both return `ROOTCAST_CLOSED`, and a canceled allgather returns `ROOTCAST_CANCELED`.
- **Tests:** `test_closed_client_ends_waits`.
