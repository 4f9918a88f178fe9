# After repeated copies, every member ran out of memory at each restart

- **Found by:** a model testing the limits on memory.
- **Symptom:** After 120 copies of 30 MiB in a store of 60 MiB, members with 2 GiB died at every start.
- **Cause:** A replay ended a batch by its log bytes, and the editor kept each copied value until the build.
- **Fix:** A batch ends by [the cost of commands](../command-cost.md), and the editor builds once it holds 64 MiB. `backup --data-dir` also keeps to its memory limit.
- **Test:** `TestAmplification`, `TestCrashLoopEndsDuringUpgrade`.
