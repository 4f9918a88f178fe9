# The upgrade of a broker failed a running fence

- **Found by:** a model testing the rolling upgrade from 0.8.0 under load. A fence failed at once with an unknown outcome and "the commit was sent to store 0000000000000000".
- **Cause.** Its writes went to the old broker as an ordinary commit, whose reply was lost. The new broker could merge, so the Go client discarded the body of an uncertain commit.
- **Fix.** An uncertain commit is never merged, as in the C client. Both clients also keep a part's ID after a refusal by the same broker, and Go refreshes the log index before it takes a new one.
- **Test.** `TestUncertainWritesOfFenceAreNotMergedLater` and `TestRefusedFenceKeepsItsIDAtTheSameBroker` in client.
