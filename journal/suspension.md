# A job that the scheduler suspends

## Problem

A launcher's lease has two purposes: it shows the launcher's death, and it removes the job's keys. A [suspended launcher](bugs/slurm-suspend-fails-mpi-job.md) looks dead.

| Option | Verdict |
|---|---|
| A process that escapes the stop renews the lease | Rejected: none escapes a cgroup |
| The broker renews while the launcher's socket is open | Rejected: it changes the protocol, fails at a broker's restart, and hides a hung launcher |
| Register again after the resumption | Rejected: the lost keys look like a cancellation, and every node would race its watcher |
| Move the keys to a long lease at SIGTSTP | Chosen. Slurm sends that signal 2 s before SIGSTOP for this purpose |

## Details

The launcher does not stop itself after SIGTSTP: a SIGCONT that came first would leave it stopped forever. It ignores SIGCONT too, and moves the keys back after it has run for 5 s, which also covers a SIGTSTP without a stop.
It moves only the keys that still have the value that it wrote, so it never takes over another launcher's `pmi/abort`.

The first version failed the job directly when the next launcher stayed suspended. It then waited for `--timeout`, because the killed launcher's node key remained. It now deletes that key, as the expiry would.

A model testing that version found two more duties of the usual lease that the long one lacked: [ending a launcher that is cut off](bugs/resumed-launcher-ignores-lost-broker.md),
and [removing a dead launcher's key after a failure](bugs/failed-job-waits-for-killed-suspended-launcher.md).

## Limits

The keys of a launcher that is killed during a suspension stay for 7 days, or until `job end`, unless the author of the failure deletes the prefix. It does not if its `--timeout` ends before it has expired that node, or if it is cut off.
