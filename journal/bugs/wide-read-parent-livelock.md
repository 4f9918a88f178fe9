# One wide read on a slow link made a broker change parents until it was restarted

- **Found by:** a model testing the broker tree.
- **Symptom:** A reply of 20 MB on 100 Mbit/s never arrived. The broker changed parents every 0.65 s, also after its last client had exited, and served no miss.
- **Cause:** Only a complete frame counted as a sign of life, and heartbeats queue behind the reply. The fetch was sent again on each new parent, whether or not a read waited for it.
- **Fix:** The transport reports the bytes of an incomplete frame, and they end the silence of any link. Each 64 KiB also restarts the timing of a relay's sampled fetch. A fetch is sent again only if one of its reads is unfinished.
- **Cost:** A parent that sends a large reply very slowly is no longer silent. Only the comparison of parents moves its children.
- **Tests:** `TestLargeReplyOnASlowLinkKeepsTheParent`, `TestFetchWithoutWaitersIsNotResent` and `TestHandlerObservesAnIncompleteFrame`.
