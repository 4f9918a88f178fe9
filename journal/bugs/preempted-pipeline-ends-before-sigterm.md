# A preempted pipeline's consumer saw the end of its input before SIGTERM

- **Found by:** a model testing [SIGTERM without a stop](../sigterm-without-stopping.md). No release had the bug.
- **Symptom:** in `producer | wrapper`, 142 of 160 consumers reported completion.
- **Cause:** signals went level by level, and the consumer was one level below its producer.
- **Fix:** the whole tree is listed first. Processes that respond, and their ancestors, get the signal before all others.
- **Test:** the scenario of this name.
