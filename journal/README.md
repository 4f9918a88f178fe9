# Journal

Each entry records one decision: the problem, the options with their numbers, and what failed. An entry describes the code of its time, and [docs/architecture.md](../docs/architecture.md) that of today.
[bugs/](bugs/) has the cause and the fix of each bug.

## Job start

- [The address exchange of one very large job](exchange.md)
- [Where an address exchange spends its cores](exchange-cpu.md)
- [Other jobs' latency while a large job starts](bursts.md)
- [Fence, and cheaper barriers](fence.md)
- [Allgather](allgather.md)
- [Bulk reads down the tree](bulk-reads.md)
- [Barrier rounds](barrier-rounds.md)
- [Arrivals that end with their callers](barrier-holds.md)
- [Failures during a job's start](start-faults.md)
- [Starting and ending jobs](jobs.md)
- [The MPI launcher](pmi.md)
- [PMIx for Open MPI](pmix.md)
- [A rank's later MPI program runs or is refused](later-mpi-programs.md)
- [The writes and the barrier of a very large job](fence-at-scale.md)
- [The leader admits merged commits](fence-admission.md)
- [The timeline of a fence, and its key order behind relays](fence-timeline.md)
- [What bounds the reads of a start of a million ranks](exchange-reads-at-12000.md)
- [Wide reads of many leaves at once](wide-reads.md)
- [Sending SIGTERM without stopping the tree](sigterm-without-stopping.md)
- [Each part of a merged commit is decided once](deciding-parts.md)
- [How late ranks get an allgather's values](retained-allgather-values.md)

## The data model

- [Hash tree: node boundaries, memory layout and node size](hash-tree.md)
- [Tree nodes outside the Go heap](off-heap-tree.md)
- [The write set, and the conditional put](write-set.md)
- [Moves, sequential keys and prefix conditions](moves.md)
- [Ranges and counts](ranges.md)
- [Deduplication of commits](deduplication.md)
- [Leases](leases.md)
- [A million leases that expire together](mass-expiry.md)
- [Watches](watches.md)
- [Noticing that a followed value was replaced](follow-replacement.md)
- [What a pinned snapshot costs](snapshot-pins.md)
- [Pins that survive a change of parent](shared-pins.md)
- [Releasing pins](pin-release.md)
- [History and pins under load](history-budget.md)
- [Thinning the history: built and reverted](history-thinning.md)
- [Limits for 160,000 commits a second](scaled-limits.md)
- [Feature levels, grants and quotas](users-and-quotas.md)
- [Access begins and ends with its grant](grant-lifetimes.md)

## The commit path

- [The route of a commit](commit-route.md)
- [The commit pipeline](commit-pipeline.md)
- [One thread for the commit path](commit-path-owner.md)
- [The member's commit path and its tail](member-commit-path.md)
- [Copies of forwarded batches](batch-copies.md)
- [The cost of a build, and members' loops](build-cost.md)
- [Staging large commits](staging.md)
- [Fewer bytes from the leader, or copies between followers](replication-bytes.md)
- [What held replication to 65 MB/s, and what that limit had hidden](replication-rate.md)
- [Several connections to each follower](striped-links.md)
- [Handoff latency on one machine](handoff-latency.md)
- [What is left of the handoff at full scale](handoff-designs.md)
- [The tail at `dense`](dense-tail.md)
- [A peak on untouched memory](cold-memory.md)
- [What raised the p99 of `wide` after 0.3.0](wide-tail.md)
- [The collapse on a new machine, and the tail at 160,000 commits/s](peak-tail.md)
- [Wakeups: Go's network poller, or something cheaper](wakeups.md)
- [How a busy loop waits](polling.md)
- [A thread for log writes](log-write-thread.md)
- [The duration of a build](parallel-builds.md)
- [Breadth-first builds, and hashing in lanes](batched-builds.md)
- [What an ordinary commit costs a member](commit-cost.md)
- [One cost for each command](command-cost.md)

## Brokers and reads

- [The read path: pulls, the entry cache and read-ahead](read-path.md)
- [The CPU cost of a token read](read-cost.md)
- [Filtering and pacing announcements](fingerprint-filter.md)
- [Token reads behind a lagging member](lagging-members.md)
- [What a relay and a leaf cost](relay-cost.md)
- [Memory of a broker under combined overloads](broker-memory.md)
- [Choosing a parent, and hedging](parent-choice.md)
- [A leaf's second link: to other relays, or to a member](second-link.md)
- [Reloading the cluster file](reload.md)
- [What else a read costs](broker-cpu.md)
- [What a blocking call costs](call-cost.md)
- [Bounded work in one callback](bounded-callbacks.md)

## Flow control

- [Send windows at the relays](send-windows.md)
- [A congestion signal from the leader for small commits](commit-credits.md)
- [Credit for background streams](replication-credit.md)
- [The packet rate at the leader](packet-rate.md)
- [The size of a TCP segment](segment-size.md)
- [A slow leader](slow-leader.md)
- [Slow links](slow-links.md)
- [Probes of a path between members](path-probes.md)
- [Checks of a broker's path to the majority](path-checks.md)
- [Reads below saturated relays](saturated-relays.md)
- [One rule for the users' shares](shares.md)
- [A change of leader at peak](leader-change.md)
- [Flow control with real processes on one machine](heavy-users.md)
- [Workloads for slow machines and heavy users](slow-machine-workloads.md)
- [Safety check of flow control](flow-safety.md)
- [One user's small commits](fair-share.md), and [reservations of a rate](rate-reservations.md)
- [Saturating in place of collapsing](overload.md)
- [Past the capacity, and starved commit windows](overload-0.10.0.md)
- [Spreading reads over the members](striped-fetches.md)
- [Slow machines, heavy users and outages in release 0.9.0](degraded-and-noisy-0.9.0.md)
- [Send windows on a jittery network](window-jitter.md)

## Storage, memory and recovery

- [Storage engine: plain files or Pebble](storage-engine.md)
- [Checkpoints of a large store under scattered writes](checkpoint-runs.md)
- [Member memory and garbage collection](member-memory.md)
- [A store that outgrows its members' memory](memory-limit.md)
- [A member that is far behind](catch-up.md)
- [Rejoining with an old or empty disk](rejoin-protocol.md)
- [Changing members](membership-changes.md), and [recorded replacements](replacements.md)
- [Backup and restore](backup-restore.md)
- [The cluster file names the store's generation](store-generations.md)
- [A second bootstrap](second-bootstrap.md)
- [Only release 0.8.0 or later joins](oldest-release.md)
- [An announcement committed the wrong entry](announced-commit.md)
- [Bugs in the Raft driver](member-bugs.md)
- [Suspected losses in recovery](recovery-leads.md)
- [Evidence of a lost commit](recovery-evidence.md)
- [How brokers prove a rollback](broker-evidence.md)
- [A bootstrap replaces a store](bootstrap-replacement.md)
- [Transfers when memory is short](spooled-transfers.md)

## Clients and gateways

- [One client core](client-core.md)
- [Abandoned contenders of a lock](abandoned-contenders.md)
- [Client retries, failover and the send path](client-retries.md)
- [CPU cost of the client](client-speed.md)
- [C and Python clients](c-and-python-clients.md)
- [Export, followers and asyncio, and the cost of large results](client-features.md)
- [The C client's constants come from the Go source](generated-client-constants.md)
- [The Redis gateway](redis-gateway.md)
- [Right results with a Redis client's defaults](redis-defaults.md)
- [`SET` with `NX`, `XX` or `GET` cannot starve](redis-conditional-set.md)
- [A failure ends a Redis connection that may have unsent commands](redis-failed-pipelines.md)
- [Supervising processes, and logs that cannot stop a node](process-supervision.md)
- [Sending SIGTERM to a stopped tree](sigterm-to-a-stopped-tree.md)
- [One owner for a round's outcome](round-outcomes.md)

## Operations and structure

- [Denying and rotating certificates](certificates.md)
- [Metrics, and finding the slowest broker](observability.md)
- [Instruments for slow handoffs](instruments.md)
- [Packages of the clients and the PMIx helper](native-packages.md)
- [Launching many nodes on one machine](dev-cluster.md)
- [Splitting the member](member-structure.md)
- [The structure of the server and the broker](server-structure.md)
- [One package for each subject of the replicated state](state-packages.md)
- [What we take from Flux](flux.md)
- [Nodes learn the members and the denials](roster.md)
- [Spares](spares.md)
- [Stable parents](stable-parents.md)
- [Finding the busiest users and prefixes](top.md)

## Testing

- [History checker](history-checker.md)
- [Seeded simulation](simulation.md)
- [A simulator with resources](load-simulation.md)
- [Fault runs on real processes](fault-runs.md)
- [Conformance with what the store relies on](conformance.md)
- [Independent check of the promises](promise-check.md)
- [Runbook check](runbook-check.md)
- [Scenarios that can fail, and a quick test command](scenarios-and-quick-tests.md)
- [Checks that earlier fixes had removed](restored-test-checks.md)
- [Checks of the promise audit that could not fail](tests-that-could-not-fail.md)
- [Three known issues that are limits](inherent-limits.md)
- [Suspected bugs and recorded problems without a script](leads.md), and the verdicts on those about [recovery](leads-recovery.md), [members](leads-members.md), [brokers](leads-brokers.md), [users](leads-users.md) and [clients](leads-clients.md)
- [Promise check of 0.9.0: operations](promise-check-0.9.0-operations.md)
- [Promise check of 0.9.0: the job start and the clients](promise-check-0.9.0-job-start.md)
- [Promise check of 0.9.0: the late changes](promise-check-0.9.0-late-changes.md)
- [Promise check of 0.9.0: buffers, overload and packet loss](promise-check-0.9.0-buffers.md)
- [Promise check of 0.9.0: wide reads, admission and the apply backlog](promise-check-0.9.0-wide-reads.md)
- [Promise check of 0.9.0: clients, launchers and rates](promise-check-0.9.0-clients-and-rates.md)
- [Promise check of 0.9.0: the final code](promise-check-0.9.0-final.md)
- [Promise check of 0.10.0: clients' histories and members' memory](promise-check-0.10.0.md)
- [Promise check of 0.10.0: the upgrade and the operator's tools](promise-check-0.10.0-upgrade.md)

## Measurements

- [The load generator](load-generator.md)
- [Baseline](baseline.md)
- [Repairing the generator, and the baselines of 0.8.0](baselines-0.8.0.md)
- [The job start, the commit path and the brokers together, against 0.8.0](job-start-figures.md)
- [Operation costs of release 0.2.0](operation-costs-0.2.0.md)
- [Operations at their limits](slow-corners.md)
- [Release 0.3.0 on one machine](performance-0.3.0.md)
- [Release 0.4.0 on one machine](performance-0.4.0.md)
- [Release 0.9.0 on one machine](performance-0.9.0.md)
- [The figures of 0.10.0 on one machine](performance-0.10.0.md)
- [What the fixes after release 0.4.0 cost in speed](cost-of-fixes.md)
- [Runs at full scale](scale.md)
- [Results of release 0.3.0 at full scale](scale-0.3.0.md)
- [Runs at full scale for 0.4.0](scale-0.4.0.md)
- [Runs on many machines for 0.9.0](scale-0.9.0.md)
- [Runs on many machines for 0.10.0](scale-0.10.0.md)
- [Where the time goes on 12,100 brokers](where-the-time-goes.md)
- [Where the time went in 0.9.0](where-the-time-goes-0.9.0.md)
- [The commit path against 0.8.0, Valkey and etcd](commit-path-figures.md)
