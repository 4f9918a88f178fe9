# An empty disk did not recover beside members of earlier releases

- **Found by:** a model testing rolling upgrades.
- **Symptom:** Three of five members ran release 0.4.0 and one was down. The fifth, with an empty disk, stayed `recovering`.
- **Cause:** Unless all voters answer, the undamaged ones must have recovered, and releases up to 0.4.0 never say so.
- **Fix:** A recovery that waits only for that flag asks for the voters' status. In every release, only a recovered member is a leader or a follower. The role counts only between two answers with the same nonce, so it cannot be that of a later process.
- **Cost:** One status query a second while such a recovery waits. The quorum is unchanged.
- **Tests:** `TestEmptyDiskRecoversOnceVotersAreKnownToServe`.
