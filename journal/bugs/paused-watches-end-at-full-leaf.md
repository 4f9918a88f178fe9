# Paused watches end at a full leaf (open)

- **Found by:** a model as tester, from the cost that [shares.md](../shares.md#paused-watches) states.
- **Symptom.** The consumers of a user's 20,000 watches pause for over 5 s, and another user opens 20,000 on that leaf. About 6,000 of the first then end with `ErrQuotaExceeded`. With release 0.9.0, about 10,000 end.
- **Cause.** A dormant watch holds no memory, so `admitWatch` gives it to new ones.
- **Test.** The scenario of this name, which is expected to fail.
