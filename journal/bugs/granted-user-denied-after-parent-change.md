# A leaf that had changed parents denied a granted user

- **Found by:** a model testing users and brokers in release 0.9.0.
- **Symptom:** After its relay died, a leaf told a new user "has no grant", although the grant was old.
- **Cause:** The user's grants came with an announcement of a parent that was one version behind, so the leaf ignored them. The parent then reached exactly the leaf's version, and announced nothing before its ReadIndex reply.
- **Fix:** A parent that was behind its child announces once it has caught up.
- **Also fixed:** A leaf keeps a revoked user subscribed until it has confirmed the revocation, so a grant that has returned causes no final denial.
  It does not admit a dropped user by grants that are about to leave its policy.
- **Tests:** `TestUserIsAdmittedThroughParentThatWasBehind`, `TestUserWhoseGrantHasReturnedGetsNoFinalDenial`, `TestIdleUserThatReturnsWhileItsGrantsLeaveStaysConnected`.
