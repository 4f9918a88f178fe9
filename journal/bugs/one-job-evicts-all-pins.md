# One job evicted the pins of all others

- **Found by:** a model testing isolation between users.
- **Symptom:** A restricted user pinned 6,000 versions through three brokers, and another job's renewed pin expired.
- **Cause:** Only each broker counted a user's pins.
- **Fix:** `Pin.User` carries the user to the member. A user gets a new pin only while it has fewer than remain free, or fewer than 64. A renewal is never refused. Refusing all new pins at the limit was rejected, because one job would then block every listing.
- **Cost:** Wire revision 3. The limit applies once the brokers on the path and the member have it.
- **Tests:** `TestUserCannotEvictThePinsOfOthers` and `TestConcurrentPinsOfAUserReachTheMemberOnceWithThatUser`.
