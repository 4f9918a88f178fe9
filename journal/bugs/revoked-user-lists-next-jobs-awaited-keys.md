# A revoked user listed the keys that the next job awaited

- **Found by:** a model testing users and brokers in release 0.9.0.
- **Symptom:** After `job end` had returned, its user got the name of a key for which the prefix's next user waited.
- **Cause:** Other replies follow an announcement, which revokes first. This listing comes from the members on connections of its own, so current data passed an old policy.
- **Fix:** The user's broker confirms the latest policy after the listing has arrived, and before it replies. No message changed.
  The other requests of a restricted user are answered on the parent's link, name a version that the broker has, or carry the user to a member.
- **Cost:** One ReadIndex, so a restricted user cannot list awaited keys without a majority.
- **Tests:** `TestRevokedUserCannotListTheNextUsersWaits`.
