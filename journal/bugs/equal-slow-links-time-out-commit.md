# Leaders with equally slow links stepped down in turn

- **Found by:** a model testing e499f1f, of which it is a regression. No release has it.
- **Symptom:** With every member at 800 kB/s, the first put of 2 MB timed out in 4 of 4 runs. Release 0.7.0 needs 5 to 7 s.
- **Cause,** from the code: Any leader's queue delays its echo replies, so each one stepped down, and the commit was sent again.
- **Fix:** [That change](slow-leader-abandons-handover.md) is undone.
- **Test:** The script was rerun on real processes. CI has no test of it.
