# A leader that missed the undoing of a restore stopped the recovered store

- **Found by:** a model testing [the fix for a paused follower](paused-voter-stops-recovered-store.md).
- **Cause:** That fix requires a leader, and a resumed leader answers pings before it steps down.
- **Fix:** A member of a forced store is told only on a connection that is refused, as it was before reports on accepted ones were added.
- **Failed attempt:** A limit on the age of the last contact with a majority. Replies that waited in the sockets renew it.
- **Cost:** As in that entry: an omitted forced store that `stores.log` lacked is not stopped while its successors are down.
- **Test:** `TestAcceptedPeerWithForcedStoreIsNotToldOfServing`.
