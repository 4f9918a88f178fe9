# A preempted pipeline's consumer saw the end of its input before SIGTERM

- **Found by:** a model testing [SIGTERM without a stop](../sigterm-without-stopping.md). No release had the bug.
- **Symptom:** in `producer | wrapper`, 142 of 160 consumers reported completion.
- **Cause:** signals went level by level, and the consumer was one level below its producer.
- **Fix:** the whole tree is listed first. The newest sibling and its descendants get the signal first.
- **Test:** the scenario of this name.
