# Contended Redis writes ended another client's listing

- **Found by:** a model testing the Redis gateway.
- **Symptom:** while clients with full access sent `SET ... GET` for one key from 24 brokers, a slow listing failed with "snapshot expired".
- **Cause:** the gateways' pins passed a member's 4,096, and the listing's was the least recently renewed.
- **Fix and cost:** the [transient pins](redis-contended-write-exhausts-pins.md), which are evicted first.
- **Tests:** `TestTransientPinsDisplaceNoOtherPin`, `TestContendedWriteNeedsNoPinOfItsUser`.
