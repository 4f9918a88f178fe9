# A large read retried one expired snapshot while announcements were late

- **Found by:** a model testing late announcements.
- **Symptom:** token reads of a large value or a long listing failed at their timeout.
- **Cause:** the restarted read was satisfied by the broker's cached head, whose chunks and pins the members no longer had.
- **Fix:** a broker pulls a newer version before it tells a client that its head has expired. That also repairs the C client and earlier releases of both.
- **Cost:** that error takes one more round trip.
- **Tests:** `TestExpiryOfTheHeadPullsANewerVersion`.
