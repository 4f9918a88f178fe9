# A resumed leader applied an abandoned `job end`

- **Found by:** a model testing jobs under leader pauses.
- **Symptom:** after a pause of over 5 s under load, the confirmed keys of a requeued job's next attempt were deleted.
- **Cause:** the command waited in the queue of proposals, and the member forwarded it to the new leader.
- **Fix:** `Node.ProposeInTerm` binds every policy change and `delete-everything` to the term in which it was received.
- **Cost:** such a command is retried by its caller, not forwarded.
- **Tests:** `TestFollowerForwardsNoAdminCommand`.
