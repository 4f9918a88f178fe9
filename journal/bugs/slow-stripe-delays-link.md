# A slow but live stripe delays its whole link

- **Found by:** a model reading the code of the stripes.
- **Symptom:** in the simulation, a stripe that passed five frames a second held back all later frames of its bulk link.
- **Cause:** a link failed only when no bytes arrived, and the follower handles appends in order.
- **Fix:** if one stripe has a ping that is 1.7 s old while another answers within 0.4 s, the leader redials the bulk link.
- **Test:** `TestFaultOfAnyConnectionIsLossOfBulkLink/stripe_is_slow`.
- **Cost:** that follower gets the unacknowledged appends again, and its open forwards have unknown outcomes. A stripe with less delay stays.
