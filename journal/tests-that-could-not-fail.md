# Checks of the promise audit that could not fail

A model that read the audit listed these. Each repair was tried with a planted bug, in one run of 8 s with the old checks and one with the new.

| Planted bug | Old checks | New check that caught it |
|---|---|---|
| Every `ROOTCAST.READ` gets `TRYAGAIN` | Passed | `no-success`: a kind of call that is refused over 30 times must also succeed |
| Every listing of `large/` is empty | Passed | `empty-listing`: some snapshot that is fresh enough must be empty |
| An abandoned barrier call gets `ErrInvalidArgument` | Passed | Only documented errors are accepted |
| A commit without a majority gets `ErrQuotaExceeded` | Passed | The same |
| `GrantLease` gets `ErrInvalidArgument` | Failed only through `exec` | The same |
| Each expiry skips a version | Passed | **None in the audit.** A test of internal/state/statemachine fails |

- The allowance for unseen versions is smaller: acknowledged grants and leased puts now count exactly, and a pipeline's reads not at all. It still
  hides gaps in a run with jobs, because `exec` does not report its versions. Runs without leases, jobs or pipelines have no allowance.
- `.ci/audit` ran only seed 1, which has five members and neither leases nor jobs. It now runs seed 2 as well.
- A cached Redis `GET` that does not raise the session's token is still not detected. By reading, no client can observe it: that session reads only
  through the broker whose cache answered, and `ROOTCAST.TOKEN` returns that broker's current version.
- Both of the missed bugs [have checks now](restored-test-checks.md).

## A slow log that was not slow

`slow-commits-starve-barrier` delayed `fdatasync`, which a direct write does not call. So it delayed only the appends that passed through the page cache, and once aborted because its probe was not among them.
It now delays every `pwrite64` to a log segment, with the same delay and deadline. Three runs passed in 17 to 31 s, where four runs of the old script took 12 s.
