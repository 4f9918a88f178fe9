# Scenarios that can fail, and a quick test command

## Scenarios

Only a known issue marked `strict` could fail CI, and none of the 35 was. Two cases passed in the last run of 0.8.0, one of which had never shown its bug.
A broken script would have gone unnoticed in the same way.

| Option | Verdict |
|---|---|
| Port each fixed case to Go | Rejected. A port can be less strict without anybody seeing it, and the scripts need namespaces, other users and old releases |
| pytest with strict expected failures | Rejected. It adds a plugin for parallel runs, and the runner would still have to create the namespaces and build the releases |
| One list, in which a case passes or is a known issue with its own message | **Chosen.** A fix only deletes the mark. An intermittent bug gets a number of attempts |

The runner's global timeout skipped the cases that did not fit. Each case now has its own, and prints the stacks of Python and of all nodes at it.
The three Python launchers became one. Its first version listed a process's threads with `Path.glob`, which raised an error if the process exited meanwhile.

## `go test -short`

On two cores, `internal/harness/simulation` alone took over 15 minutes with the race detector. With `-short`, `testcluster.BuildBinary` skips its test, so a new test on
real processes needs no mark. The simulation runs a twentieth of its schedules, and the load simulation none.

| Two cores of a busy machine, one run each | Time | CPU |
|---|---|---|
| Compiled packages in the build cache | 97 s | 153 s |
| Empty build cache | 231 s | 433 s |

Compilation alone takes more than two minutes there, so no choice of tests brings the second row far below three.
