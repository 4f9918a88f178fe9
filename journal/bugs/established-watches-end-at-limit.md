# Another user's new watches end a user's established watches with a final error

- **Found by:** a model testing release 0.9.0. File positions are of that release.
- **Trigger:** plain use. On one leaf, user 1001 has 20,000 watches, within the documented 22,000. User 1002 opens 8,000. User 1001's keys are then written.
- **Symptom:** all 8,000 new ones are accepted, and 2,300 of the established ones end with `quota exceeded: too many watches`, which the client does not retry. Later changes never reach them. An idle watch repeats its request too, so by the code no write is needed.
- **Cause:** a watch is a repeated request, and `checkWatchLimit` (internal/server/memory.go:77, 97) treats each as new. The share is what remains free, so it shrinks below what the first user holds. `yieldChanges` (client/watch.go) ends on that final error.
- **Fix:** a server counts the watches that are between two requests, and does not apply the share to their next ones. See [shares.md](../shares.md).
- **Test:** `TestNewWatchesDoNotTakeTheMemoryOfEstablishedOnes`, `TestWatchesOfASlowConsumerContinueBeyondTheShare`, and the scenario of this name.
- **Cost:** a watch that ends without a withdrawal stays reserved for up to 5 s. One whose consumer pauses for longer can end if others have filled the server meanwhile.
