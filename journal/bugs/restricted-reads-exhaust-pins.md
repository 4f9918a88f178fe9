# A restricted user's reads of changing values exhausted its pins

- **Found by:** a model testing reads under contention.
- **Symptom:** followers of growing values above 2 KiB stalled for seconds, and `get` was refused.
- **Cause:** if the head had another value, `verifyManifest` read the request's version under an ordinary pin.
- **Fix and cost:** that read takes a [transient pin](redis-contended-write-exhausts-pins.md).
- **Test:** `TestReadOfOverwrittenValueTakesOnlyATransientPin`.
