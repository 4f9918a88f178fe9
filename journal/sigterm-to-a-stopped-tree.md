# Sending SIGTERM to a stopped tree

## Problem

Each process of a preempted job must get one SIGTERM, and the steps that its handler starts must get none. The sender told the two apart from signal masks,
`wchan`, exit statuses and creation times, while the tree kept forking. That was patched repeatedly (the `bug-*sigterm*` and `bug-sigwait-*` entries), and a worker that
[changed its group](bugs/group-change-misses-sigterm.md) at the wrong moment still ran until SIGKILL.

## Design

Stop the tree, signal it, and continue it. What exists during the stop is a worker, and what appears later is a step. Nothing is inferred about handlers.

| Rule | Without it |
|---|---|
| The last scan begins after every process was seen stopped | See the trace below |
| A child is stopped after its parent, and continued before it | A parent in `vfork` never stops, and a job-control shell sees its child stop |
| A process that is stopped with SIGTERM blocked is resumed and stopped again, a bounded number of times | A shell that is stopped between its `sigprocmask` and its `fork` makes one more worker |
| The supervisor of `lease run` leaves its caller's group, but not its session | A wrapper's exit orphans the group while it has stopped members, so [the kernel sends SIGHUP](bugs/lease-run-stop-hangs-up-process-group.md) |
| In a session leader's group it still leaves the session | The program's exit would newly orphan that group, with the same result if any member is stopped |

## The first prototype's failure

It stopped all processes until one scan found no new or running process, and failed the case in 1 of 18 runs. With three copies of the case on three cores, it missed a worker
in 3 of 176 jobs with `sh` and 3 of 90 with `bash`. For each survivor, a trace recorded whether it had been signaled, and whether its ID preceded the signal.
All 12 existed at the signal and had never been listed. A scan reads the directory `/proc` first and each state afterwards. So a parent that finished its `fork` and stopped between those two reads
counted as stopped, and its child was not in the list. The first guess, a fork under a blocked SIGTERM, was wrong for these runs, although most of the shells were stopped with that mask.

## A deadline for the whole stop failed

The first version gave the stop 1 s. With six copies of the case on three cores, scans alone took longer, so the signal went to a stale list, and 20 of 37 `bash` jobs missed workers.
Now only a process that is not runnable has a timeout, and scans are bounded by their count. In a tight `bash` loop, a shell needed up to 16 resumptions in the traces read.

## Result

| Jobs with a missed worker, on three cores | First prototype | This design |
|---|---|---|
| `sh`, one copy of the case | 0 of 324 | 0 of 404 |
| `sh`, three copies | 3 of 176 | 0 of 420 |
| `bash`, three copies | 3 of 90 | 0 of 197 |

With three copies, stopping about 600 processes that were still starting took 0.9 to 1.4 s.

## Rejected

- **A process group for the program of `lease run`.** The terminal would have to be handed over, and Ctrl-Z, pipelines and `kill %1` proxied. Keeping the supervisor in the session is two system calls.
- **The cgroup freezer** needs a delegated cgroup, and `ptrace` excludes debuggers.

## Costs and limits

- Programs get SIGCONT, and a call such as `epoll_wait` can return `EINTR`, as after Ctrl-Z.
- A program that always blocks SIGTERM, as for `sigwait`, gets it after all the resumptions. A process in uninterruptible sleep delays the signal by `stopTimeout`.
- A process that blocks SIGTERM through all resumptions counts as handling it, so what it forks afterwards is a step.
- Processes that `hidepid` hides below another are not stopped. They get their group's signal, or their own once their parent has exited.

## Cost: SIGCHLD

The stop gives each parent without `SA_NOCLDSTOP` a SIGCHLD, whose handler runs before that of SIGTERM. A test program that reaps with a blocking `wait` there,
and ends its worker from the SIGTERM handler, then runs until SIGKILL. It works on 0.8.0. The changelog lists this as a break. Two remedies were examined, and not built:

- Leave running the children of a parent that catches SIGCHLD. Shells catch it too, and the race is in their children, so that needs a list of program names.
- Stop with `PTRACE_INTERRUPT`, which notifies no parent. It needs SIGSTOP as a fallback wherever ptrace is refused, and the reaper's `wait4` could swallow a tracee's pending signal.
