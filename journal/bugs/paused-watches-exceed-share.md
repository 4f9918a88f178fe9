# Paused watches exceed their user's share

- **Found by:** a model as tester.
- **Symptom.** A user opens 20,000 watches on a leaf, and 14,000 more while the first are paused. It keeps 29,900, although its share is 23,200. Another user then gets 3,300 of 7,000.
- **Cause.** `admitWatch` counts no feed for a dormant watch when it admits a new one of that holder. The dormant watch opens its feed again when it resumes.
- **Fix.** It counts that feed again.
- **Test.** The scenario of this name.
