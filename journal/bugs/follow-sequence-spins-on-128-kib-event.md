# FollowSequence never gets past an event of exactly 128 KiB

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** plain use, no fault, default flags. Events have 131,072 bytes, as when a file is split into chunks. A consumer reads one, and resumes after it on the same broker.
- **Symptom:** none. Without a deadline the call never returns. With one, it reports `unavailable: no reply from endpoint` from a healthy broker.
- **Cause:** internal/client/clientcore/sequence.go:83 lists from `lastKey` inclusive, and discards `Next`. internal/server/list.go:259 ends a page once its values fill a segment and exceed the prefetch distance. That is 0 in a new broker and after slow fetches, and grows only with a fetch, which a cached value does not cause. So each page holds only `lastKey`, and the follower repeats the request.
- **Fix:** a page starts above the last key. The other paged reads of Go and C continue from `Next`, so they cannot repeat a page.
- **Cost:** none.
- **Test:** `TestFollowSequenceAdvancesThroughPagesOfOneKey`, and the scenario of this name.
