# A producer with a handler ended its pipeline before the consumer had SIGTERM

- **Found by:** a model testing [an earlier fix](preempted-pipeline-ends-before-sigterm.md). No release had the bug.
- **Symptom:** 198 of 320 consumers ran their next command.
- **Cause:** all responders got the signal first, and one that exits at once closes its pipe.
- **Fix:** within a rank the order depends only on the tree. Only ranks are ordered by their handlers.
- **Test:** `TestRespondingRanksAndConsumersGetSIGTERMFirst` in internal/platform/proctree.
