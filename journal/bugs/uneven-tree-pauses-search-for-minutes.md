# A leaf of an uneven tree pauses its search for the majority for minutes

- **Found by:** a model that read the code. Another reproduced it with simulated members.
- **Trigger:** the leaf's relay has 1,333 children, beside 102 relays with far fewer. It stays cut off as an outage ends.
- **Symptom:** the leaf had no other parent after 60 s. The pause, which also paces the redials of its path checks, was about 137 s.
- **Cause:** the leaf estimated the number of leaves as its siblings times the members' children.
- **Fix:** the estimate is at most 20,000, the largest size that the design allows for.
- **Test:** `TestLeafOfAnUnevenTreeSearchesAsOftenAsInTheLargestCluster`.
- **Cost:** with more leaves than that, a member gets over 1,000 dials a second in an outage.
