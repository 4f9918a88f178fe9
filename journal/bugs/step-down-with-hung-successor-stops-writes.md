# A slow leader stepped down although its successor's disk hung

- **Found by:** a model testing e499f1f, of which it is a regression. No release has it.
- **Symptom:** A put of 2 MB timed out in 4 of 4 runs. In another, writes stopped for 12.6 s, against 5.7 s in release 0.7.0.
- **Cause,** from the code: The leader counted a responsive voter that could not sync a vote, and then did not campaign for 3 s.
- **Fix:** [That change](slow-leader-abandons-handover.md) is undone.
- **Test:** The script was rerun on real processes. CI has no test of it.
