# A promoted leaf revoked its children's users

- **Found by:** a model testing reloads in release 0.9.0.
- **Symptom:** A reload made a leaf a relay. A user's open wait on its child failed with "has no grant".
- **Cause:** The new relay accepted children at once, while it still had only the grants of its own users. A child adopted that policy.
- **Fix:** It refuses children, with a retryable error, until it has adopted a policy from a new link.
- **Tests:** `TestPromotedLeafTakesNoChildBeforeItHasAllGrants`.
