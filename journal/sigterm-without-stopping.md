# Sending SIGTERM without stopping the tree

## Problem

Each process of a preempted job must get one SIGTERM, and the steps that its handler starts must get none. [Stopping the tree](sigterm-to-a-stopped-tree.md) decided that exactly, but bred four worse bugs:
the signal was late for [threads with `sigwait`](bugs/sigwait-job-loses-grace-period.md) and [on busy CPUs](bugs/preemption-sigterm-late-on-busy-cpus.md),
parents [got SIGCHLD](bugs/preemption-sigchld-blocks-checkpoint.md), and [a stall](bugs/stalled-launcher-misses-workers.md) still missed workers. Every pass also read all processes of the machine, which [delayed SIGKILL](bugs/busy-program-outlives-its-lock.md).

## Design

Just before its signal, each process gets a mark with its own ID, as the soft value of `RLIMIT_RTTIME`, or of `RLIMIT_RSS` if the first has a real value. `fork` copies it. So any process that is found later, even an orphan in a new session, names the signaled ancestor that it followed.

| A process that is found has | It is |
|---|---|
| No mark | A worker: it existed, or its `fork` had begun, before the signal |
| The mark of a process that catches the signal, sleeps in `sigwait`, lives with the signal no longer pending, or exited with another status | A step |
| The mark of a process that died otherwise | A worker. This is the shell that blocks the signal around a `fork` |
| The mark of a process whose signal is pending | Undecided until a later walk |

Walks follow `/proc/PID/task/*/children` level by level, and end once every recipient is decided and a walk finds no new worker. SIGKILL uses the same walk, and kills each parent before it lists its children.
That replaced the stop, the scan of all processes, the probing of new process IDs, and the search for hidden ones.

| | Stopped tree | Marks |
|---|---|---|
| First SIGTERM, 64 ranks of 64 threads in `sigwait` | 5.0 s, with SIGKILL | 0.07 s |
| Handlers start, 600 starting workers and 12 busy processes on one CPU | 1 to 3.2 s | 0.15 to 0.38 s (9 jobs) |
| End of 128 busy threads, relative to the next lock holder | 2.2 to 5.4 s after | 2.0 s before |

## Rejected without a build

- **Release 0.8.0's cutoff by process ID** is one instant for the whole tree, so a worker that one process starts after another's signal looks like a step.
- **A mark without an ID** was [rejected earlier](bugs/sigwait-background-step-gets-sigterm.md), because a shell that blocks the signal passes it on. The ID lets the verdict wait for that shell's death.
- **Signaling those that will die first** closes the set of workers before any handler runs. But a handler would then see the end of its pipeline's input before its own signal.
- **Signals to process groups** are atomic, but a member that leaves at that moment gets none or two.
- **`ptrace` and the cgroup freezer** need privileges, and wait for every thread to get a CPU.

## What failed

The first version started the grace period after one walk. A parent that dies at once passes its children to the launcher before they are listed, so that walk can miss whole subtrees. Walks now repeat until one finds nothing.

It also signaled each level as it found it, for the least delay. A model testing it showed that a [forwarding wrapper](bugs/forwarded-sigterm-kills-checkpoint-step.md) and a
[pipeline](bugs/preempted-pipeline-ends-before-sigterm.md) then overtake the walk nearly every time. Each walk now lists the tree first, marks the descendants of a responding process before its signal, and signals a pipeline from its end. Signaling all responders first [failed too](bugs/responding-producer-ends-pipeline-early.md).

## Limits

- A worker that a surviving process starts between its mark and its signal counts as a step, and gets only SIGKILL. That is one system call apart, or below a responding ancestor as many as the job has responders.
- A process that takes the signal with `signalfd`, is not the launcher's own child, and exits before the next walk, counts as having died of it. A step that it left in the background then gets SIGTERM.
- A process whose limits may not be changed, or [cannot hold a mark](bugs/unmarked-responder-hides-new-workers.md), has its children listed before its signal instead, and [new orphans count as its steps](bugs/unmarked-rank-step-gets-sigterm.md).
- Signals are not simultaneous. A consumer that is older than its producer, as through a named pipe, can see the end of its input first.
- If `hidepid` hides a parent, its children are found by a scan of the visible processes, or once they are orphans.
- `scancel --signal=USR1` reaches a rank twice. The launcher cannot tell whether the sender has signaled the ranks too: Slurm does with `proctrack/cgroup` or `linuxproc`, but they are outside the group that `proctrack/pgid` signals. Not forwarding would lose the signal there.
- A launcher of 0.9.0 deletes a preempted job's prefix after `--timeout`, which ends the grace period of newer launchers in the same job. That commit is the same as a user's cancellation, so a launcher that ignored it would ignore those too.
