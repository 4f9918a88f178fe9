# `SET ... XX` gets `TRYAGAIN` while others write its key

- **Found by:** a model testing the Redis gateway.
- **Symptom:** with 16 writers of the key and 2 to 4 ms to the parent, the command times out on a healthy store. Nothing is applied.
- **Cause:** the command depends only on the key's existence, but its commit requires the version that it read.
- **Not fixed:** it needs a condition "the key exists", which changes how the log is applied, and so needs a feature level. These substitutes were examined, and not built:
  - `IfValue` helps only if the other writers store the same bytes.
  - `IfUnchangedSince` with a future version also holds for an absent key, and no operation fails only for an absent key.
  - An unconditional put can recreate a deleted key, and readers would see it before a second commit removed it.
  - Replying `OK` without a write, as if the conflicting commit had overwritten it, is wrong if that was an add, an append or a conditional write.
- **Test:** the known issue `redis-set-xx-starves`.
- **Fixed in 0.9.0:** see [conditional SET](../redis-conditional-set.md).
