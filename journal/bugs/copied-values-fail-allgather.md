# Copied values failed the first allgather of their name

- **Found by:** a model reading the code. A copy or an import of a prefix with an open allgather makes its reserved keys permanent.
- **Cause.** The release looked for other calls' values only among the keys with a TTL. The ranks then listed a key too many.
- **Fix.** From feature level 8 it scans the tree.
- **Test.** `TestCopiedValuesAreNoPartOfARound` in statemachine.
