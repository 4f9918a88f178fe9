# A lease that expires before its grant's reply is not granted again (open)

- **Found by:** the [last check of the promises](../promise-check-0.10.0.md#the-final-code), once in a run of 10 minutes. Release 0.9.0 has the same code.
- **Symptom:** `GrantLease`, with a TTL of 1 to 5 s, returned `ErrOutcomeUnknown` before its context had ended. The manual says that calls retry until then. Nothing was lost, and the error named the expired lease.
- **Cause:** after a late reply, `GrantLease` renews once, and reports any failure of that as an unknown outcome.
- **Left to try:** grant again after `ErrLeaseExpired`. That needs a bound for a context without a deadline, because a TTL below the round trip would never succeed. The C client was not examined.
- **Test:** `TestGrantThatExpiresBeforeItsReplyIsNotRepeated`, which is an expected failure.
