# A job's `PATH` could fail its tasks

- **Found by:** a model reviewing 6e70f1c, which extended it from requeued jobs to all.
- **Symptom:** With a broken `awk` first in `PATH`, `task-prolog` exited with its status, which makes Slurm fail the task.
- **Cause:** The script inherits the job's environment, and ran `awk` under `set -e`.
- **Fix:** It parses the output of `scontrol` with shell builtins. A failure of `scontrol`, the only other program, was already ignored. `prolog` and `epilog` do not inherit the job's environment.
- **Cost:** None.
- **Rejected:** `command -p awk`, which the job's `LD_LIBRARY_PATH` can still break.
- **Tests:** `TestTaskPrologWorksWithAnyJobPath`.
