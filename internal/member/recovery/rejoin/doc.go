// Package rejoin decides when a member whose disk may be old or empty can take
// part in Raft again. It is a pure state machine: no I/O, clock or randomness.
//
// # Protocol
//
// A member that lost state may have lost votes and acknowledged entries. Epochs
// replace the votes, and a floor replaces the entries. The epoch of a Raft term is its
// high 32 bits. A member without an intact witness keeps its Raft ID and its log, stays
// out of Raft, and polls the voters. Each step needs answers from a quorum, itself included: a recovered
// majority and one more voter, or all voters, among them a majority that is not known to be damaged.
//
//  1. Query: learn the highest reserved epoch, E.
//  2. Reserve: have the quorum persist E, and then E+1. This does not affect Raft.
//  3. Fence: have the quorum raise its terms to epoch E+1, which costs one election.
//     The best log position in that quorum is the floor.
//  4. Catch up: run Raft, without campaigning and without voting for a log below the floor.
//  5. Once the member's own log reaches the floor, create the witness.
//
// Members that recover at the same time need no agreement: each runs its own steps.
//
// # Bootstrap
//
// A bootstrap cannot know whether it is the member's first, so it leaves a provisional disk and no witness.
// The member starts Raft on that disk only once every member has reported an equal bootstrap that has seen no
// election. If one has seen an election, the member discards its disk and recovers as an empty one does.
// Only if no member retains any trace of an election does a repeated bootstrap start a store, under a new ID.
// That ID depends on a nonce that each voter draws whenever it opens a provisional disk. A member that accepted
// an ID with an outdated nonce replaces it, as long as it has seen no election. If the members have changed since, it empties its disk.
//
// # Fault model
//
// Any members may crash, lose their witnesses or be cut off, at any time. Messages may be
// lost, delayed, duplicated and reordered. A disk that was rolled back or emptied is bad
// until its member completes step 5. No acknowledged entry is lost unless a majority of some membership is bad,
// and one of those disks is not known to be damaged (empty, provisional, corrupt, or behind its witness).
// Writes resume once a majority of recovered members, or a quorum, is connected.
//
// # Evidence
//
// Beyond that fault model, a recovery waits if any of these shows that its floor may lack a commit:
//   - A peer records a later recovery of a member than that member's disk, which then counts as damaged.
//   - A disk has dropped its last frame, and another is damaged.
//   - A learner or a Remnant knows of a committed entry that no voter's log reaches. The voters persist that entry.
//
// Proof that a store has continued without a commit halts it: see Machine.Halt. Only a new store ends that.
//
// # Membership changes
//
// Voters change one at a time, and a new voter is first a recovered learner. A member polls the
// newest membership that it knows to be committed, from its log or from any peer. A log that
// holds change n+2 knows that change n+1 is committed, so a quorum that reports nothing newer
// than n is at most one change behind, and includes a good disk of every majority of n+1.
// Two voters share only one member with a majority of three. So their learners must answer too,
// and a removal that leaves them is committed by both. Reserved epochs travel with all
// messages, so whoever knows of change n+2 also knows every epoch that a quorum of n reserved.
//
// A rolled-back disk and a damaged one can together hide any number of changes. So a quorum with a bare undamaged majority,
// not all of it recovered, also needs the learners. That finds a promotion of any learner that the quorum knows.
//
// A voter may become a learner, with its Raft ID and its log, if that leaves at least three voters.
//
// A sole voter is its own quorum, so nothing shows that its disk is current. It recovers only by ForceRecover.
//
// # Generations
//
// Each new store has a higher generation. After a restore or a forced recovery, the cluster file names it. A store is current on
// a member whose file names it or, unless it is a bootstrapped store of one voter, on which it has served.
// A member serves no store below the generation of its own file, or below
// that of a current store on a voter that it dials. It discards its log only for a higher generation that a majority holds.
// Nothing else orders two stores: where generations do not single out a log, the operator selects it.
//
// # Driver contract
//
//   - Create a Machine each time storage is opened. Call Tick at once and then every 100 ms
//     or so, and Receive for each Message, whether or not Raft is running.
//   - The Disk argument holds only what is durable, read in one piece between two writes.
//   - Perform the fields of an Output in their order, in the queue of Raft's own writes. Each is
//     requested once: if a write fails, reopen storage and create a new Machine, which may ResumeRecovery.
//   - After an Output with StopRaft, make no call until all of it is durable.
//   - Exchange Messages with every member, and Raft messages only with members of the same State.Store.
//   - Before a Message from the same store, pass its sender's membership to SetMembers if that is newer.
//     Before a Message or a Raft message, pass its sender's highest reserved epoch to ObserveEpoch.
//     Likewise pass its sender's State.Recoveries to ObserveRecoveries, and drop the message if IsSuperseded.
//     Send State.Recoveries only once it is durable.
//   - Pass the generation of each confirmed voter that answers a dial with a current store to ObserveGeneration.
//   - Do not call Tick for an unrecovered sole voter, unless its disk is provisional or it was forced or halted.
//   - Propose a change only after the previous one is applied. While there are two voters, propose
//     nothing after a change or an election until that entry is applied.
//   - Do not append the member's own removal if it leaves two voters. Call ObserveOwnRemoval instead.
//   - Drop MsgVote and MsgPreVote unless AllowsVote. Until IsRecovered, do not campaign, drop
//     MsgTimeoutNow, and serve no reads.
//   - A leader that steps down because its term's epoch rose should campaign at once.
//
// journal/rejoin-protocol.md has the argument for safety and the results of the model checker.
package rejoin
