# Brokers returned to the store that a restore had replaced

- **Found by:** a model testing recovery and restores.
- **Symptom:** Two omitted members came back. When the brokers' parent restarted, they moved to the old store for good.
- **Cause:** A broker without a healthy parent took any store that had a majority.
- **Fix:** `Welcome` carries the replaced stores. A broker refuses those and the stores that it has left, and prefers a successor to a healthy parent. A member that hears of a successor that has elected a leader stops, and marks its disk as damaged. A store that a sole voter forced stops nobody, because its disk may predate other voters.
- **Cost:** Putting the directories from before a restore back needs a restart of the brokers.
- **Tests:** `TestBrokerNeverReturnsToStoreThatItLeft`, `TestNewBrokerRefusesReplacedStore` and `TestOmittedMembersStopAndMisleadNoEmptyMember`.
