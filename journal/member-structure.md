# Splitting the member

`consensus` had 124 methods and `Replica` 82, spread over 51 files. Every part reached the rest through a pointer to one of
them, so none could be tested alone. e61866b is the last commit with that layout.

| Package under `internal/member/` | Owns |
|---|---|
| `base` | Configuration, clock, workers, counters and limits. No protocol state |
| `membership` | The immutable set of members, and its encoding |
| `peernet` | Peers, links, frames and their routing |
| `apply` | The state machine, its pipeline, and the queue from Raft |
| `datadir` | Creating, opening, rewriting and closing the data directory |
| `raftlog` | The log's tail, and the appender |
| `checkpoint` | Writing, sending and receiving checkpoints |
| `proposal` | The inbox, the stager and the forwarder |
| `raftnode` | One Raft instance: the order of a flush and a tick; elections, messages, proposals, confirmations, changes, reports, the leader monitor |
| `recovery` | When Raft runs: announcements, rejoining, forced recovery |
| `statusquery`, `pinshare`, `adminserver` | Status; pins shared with peers; administrators' requests |

The largest types are now `raftnode.Node` (33 methods), `Replica` (26, most of them its public interface) and `recovery.Supervisor` (24).

## Choices

- The parts of `raftnode` share `raftState`: the library's node and the mirror of its last Ready. Passing the term, role and
  commit index as arguments was not built, because a proposal drains a Ready in the middle of a flush and would outdate them.
- Each part keeps its own record of a peer. There was one record with twelve fields, which thirteen files used.
- The planned names `peer` and `admin` collide with a common variable and an existing package, and a snapshot is a version
  of the tree in this product. Hence `peernet`, `adminserver` and `checkpoint`.
- `member` imported `server` for one function, which answers a forwarded fetch. The frontend now supplies it.

## Deleted (last in e61866b)

- Pings and pongs without an announcement, which only the first release sent.
- The `pace` callback of `storage.NewCheckpoint`, and the hard state of `SetIdentity`. No caller passed either.
- The backup's own copies of the export in parts and of the pacing rule.

Kept, although they began with the first release: `admin.ForceFrame`, which 0.3.0 also uses, and the checkpoint after each new
feature level, which keeps a first-release program from opening a directory whose commands it would skip.
The polled inbox gained no CPU time, but it gained latency (member-commit-path.md).

## Results

The logs, client histories and coverage of 390 simulated schedules, of four kinds, have the same hashes before and after.
That comparison caught one mistake that the tests of `member` passed: an extraction had dropped the leader monitor's count of applied bytes.

One sequential commit makes 490 to 492 allocations on three members, against 500 to 505 (`BenchmarkCommit`, six runs each).

**The split added lines:** 7,454 became 8,349, without tests. Of the 895, 192 are imports and package clauses, 188 comments,
114 blank lines, and 401 code: dependency fields, constructors, and accessors for fields that were read directly.
`deadcode` found no unreachable function in these packages.
