# A message to a closed pipe killed `exec` and `lease run`

- **Found by:** a model testing `exec ... 2>&1 | head -1`. A successful job had status 141, and its daemon kept running.
- **Cause:** a Go program dies of SIGPIPE on standard error unless it catches the signal.
- **Fix:** `catchJobSignals` catches it for the rest of the process. The programs still get the default action.
- **Test:** `TestProgramStatusSurvivesClosedOutput` in test/e2e.
