# A trial restore on a non-member stopped the production store

- **Found by:** a model testing recovery and restores.
- **Symptom:** A spare that held a trial restore started with the production cluster file. All voters marked their disks as damaged, and stopped serving.
- **Cause:** A member believed any sender with a member's certificate that announced a successor of its store.
- **Fix:** It believes only a voter of its confirmed membership, or a store that lists the member itself. A learner does not count, because `member add` makes the spare one without checking its disk.
- **Cost:** A restore that includes no voter of the old store does not stop the omitted members. Brokers still cannot tell a trial copy from a real restore if their cluster file lists its holder.
- **Tests:** `TestTrialRestoreOnNonMemberDoesNotStopStore`.
