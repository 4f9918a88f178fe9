package member

import (
	"time"

	"holloway.example/rootcast/internal/flow"
	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/statemachine"
	"holloway.example/rootcast/internal/wire"
)

const (
	// maxStagedBytes leaves room for the largest commit beside one user's half.
	maxStagedBytes  = 2 * base.MaxBacklogBytes
	maxRefusalDelay = 5 * time.Second
)

// stager holds the leader's large commits, and proposes one at a time, in fragments within the credit. No step of the Raft
// loop then handles much more than MaxEntryBytes, and small commits pass a large one.
// A follower's stager forwards further commits only as the leader takes the earlier ones. See journal/staging.md.
type stager struct {
	// The commits were added in term, while this member was the leader if isLeader.
	term      uint64
	isLeader  bool
	queue     flow.FairQueue[*stagedCommit]
	userBytes map[uint32]int
	byteCount int // of queue and current
	// commitsByTag indexes queue and current. withdrawnTags holds the withdrawals since the last flush.
	commitsByTag  map[uint64]*stagedCommit
	withdrawnTags []uint64
	// busyTime is when the stager last held a commit. It is often empty while a follower forwards the next one.
	busyTime time.Duration
	// current has left the queue, and is nil unless a part of it is still to be proposed.
	current *stagedCommit
	// unapplied lists the proposed entries, and unappliedCost is the sum of their costs.
	unapplied     []stagedEntry
	unappliedCost int
	// refusals holds, oldest first, the errors of commits that did not fit. Each is sent when a commit leaves, or
	// after maxRefusalDelay, because the retry that it causes transfers the whole commit again.
	refusals []delayedRefusal
	// fragment is scratch space.
	fragment []byte
}

type delayedRefusal struct {
	send    func()
	dueTime time.Duration
}

// stagedCommit has no batch once it is removed. A withdrawn one stays in the queue until its turn.
type stagedCommit struct {
	proposal
	tag           uint64
	user          uint32
	proposedBytes int
}

// stagedEntry costs its own size, or that of the whole commit if it completes one.
type stagedEntry struct {
	index      uint64
	cost       int
	isLast     bool
	commitTime time.Duration // zero while it is uncommitted
}

func (p *proposal) isLarge() bool {
	if len(p.batch) <= wire.MaxSmallCommitBytes {
		return false
	}
	body, _ := statemachine.FindFirstCommit(p.batch)
	return len(body) > wire.MaxSmallCommitBytes
}

// addCommit lets a user hold no more than remains free.
func (s *stager) addCommit(proposed proposal) error {
	size := len(proposed.batch)
	body, tag := statemachine.FindFirstCommit(proposed.batch)
	user, key := wire.ScanCommit(body)
	if s.userBytes[user]+size > maxStagedBytes-s.byteCount {
		return kv.Errorf(kv.CodeOverloaded, "large commits that wait for the log take %d of %d bytes, %d of them from this user",
			s.byteCount, maxStagedBytes, s.userBytes[user])
	}
	if s.userBytes == nil {
		s.userBytes, s.commitsByTag = map[uint32]int{}, map[uint64]*stagedCommit{}
	}
	s.userBytes[user] += size
	s.byteCount += size
	staged := &stagedCommit{proposal: proposed, tag: tag, user: user}
	s.commitsByTag[tag] = staged
	s.queue.Push(user, key, size/wire.MaxSmallCommitBytes, staged)
	return nil
}

// selectCommit returns the commit to propose next, or nil.
func (s *stager) selectCommit() *stagedCommit {
	for s.current == nil && !s.queue.IsEmpty() {
		if next := s.queue.Pop(); next.batch != nil {
			s.current = next
		}
	}
	return s.current
}

func (s *stager) removeCommit(staged *stagedCommit) {
	user, size := staged.user, len(staged.batch)
	if staged == s.current {
		s.current = nil
	}
	delete(s.commitsByTag, staged.tag)
	staged.proposal, s.byteCount = proposal{}, s.byteCount-size
	s.userBytes[user] -= size
	if s.userBytes[user] == 0 {
		delete(s.userBytes, user)
	}
	if len(s.refusals) > 0 {
		s.sendRefusal()
	}
}

func (s *stager) sendRefusal() {
	oldest := s.refusals[0]
	s.refusals[0], s.refusals = delayedRefusal{}, s.refusals[1:]
	oldest.send()
}

// refuseCommits is correct for one with fragments in the log, because only the last fragment applies it.
func (s *stager) refuseCommits(err error) {
	for s.selectCommit() != nil {
		s.current.refused(err)
		s.removeCommit(s.current)
	}
	s.unapplied, s.unappliedCost = nil, 0
}

func (s *stager) observeProgress(commitIndex, appliedIndex uint64, credit *flow.Credit, now time.Duration) {
	for index := range s.unapplied {
		if entry := &s.unapplied[index]; entry.commitTime == 0 && entry.index <= commitIndex {
			entry.commitTime = now
		}
	}
	for len(s.unapplied) > 0 && s.unapplied[0].index <= appliedIndex {
		entry := s.unapplied[0]
		s.unapplied, s.unappliedCost = s.unapplied[1:], s.unappliedCost-entry.cost
		if entry.isLast {
			credit.ObserveLargeApply(now-entry.commitTime, now)
		}
	}
}

// stageProposal reports whether it has taken proposed.
func (c *consensus) stageProposal(proposed proposal) bool {
	if !proposed.isLarge() || c.replica.applied.Snapshot.Level < statemachine.LevelIsolation {
		return false
	}
	if err := c.stager.addCommit(proposed); err != nil {
		refused := proposed.refused // The closure must not retain the batch.
		c.stager.refusals = append(c.stager.refusals, delayedRefusal{func() { refused(err) }, c.Loop.Now() + maxRefusalDelay})
	}
	return true
}

// setRole refuses the commits of an earlier term or role.
func (s *stager) setRole(term uint64, isLeader bool) {
	if s.term != term || s.isLeader != isLeader {
		s.term, s.isLeader = term, isLeader
		s.refuseCommits(base.ErrNoLeader)
	}
}

func (c *consensus) flushStaged(now time.Duration) {
	s := &c.stager
	c.flushWithdrawals()
	if s.byteCount > 0 {
		s.busyTime = now
	}
	if c.isLeader() {
		c.proposeStaged(now)
	}
	for !c.isLeader() && c.proposer.forwardBytes < 2*base.MaxEntryBytes && s.selectCommit() != nil {
		group := []proposal{s.current.proposal}
		if err := c.forwardGroup(group); err != nil {
			refuseAll(group, err)
		}
		s.removeCommit(s.current)
		group[0].releaseBatch()
	}
	for len(s.refusals) > 0 && (s.byteCount == 0 || s.refusals[0].dueTime <= now) {
		s.sendRefusal()
	}
}

// proposeStaged proposes what the credit allows. It keeps at most two full entries uncommitted, which bounds its own time.
func (c *consensus) proposeStaged(now time.Duration) {
	s, commitIndex := &c.stager, c.hardState.GetCommit()
	s.observeProgress(commitIndex, c.replica.applied.Snapshot.Index, &c.credit.Credit, now)
	for s.selectCommit() != nil && c.applies.Unapplied.MeasureUncommitted(commitIndex) < 2*base.MaxEntryBytes {
		staged := s.current
		if c.credit.RequestStagedBytes(s.unappliedCost, now) == 0 {
			return
		}
		// Two fragments in flight keep the network busy while one is synced.
		end := min(staged.proposedBytes+min(c.credit.GetLimit(now)/2, base.MaxEntryBytes), len(staged.batch))
		entry := stagedEntry{cost: end - staged.proposedBytes, isLast: end == len(staged.batch)}
		if entry.isLast && !c.credit.MayApplyLarge(now) {
			return
		}
		part := proposal{batch: staged.batch}
		if entry.cost < len(staged.batch) {
			s.fragment = statemachine.AppendFragment(s.fragment[:0], staged.batch, staged.proposedBytes, end)
			part.batch = s.fragment
		}
		if entry.isLast {
			part.accepted, entry.cost = staged.accepted, len(staged.batch)
		}
		if err := c.proposeGroup([]proposal{part}); err != nil {
			staged.refused(err)
			s.removeCommit(s.current)
			continue
		}
		c.drainReady()
		c.credit.RecordSent(len(part.batch))
		staged.proposedBytes, entry.index = end, c.applies.Unapplied.GetLastIndex()
		s.unapplied, s.unappliedCost = append(s.unapplied, entry), s.unappliedCost+entry.cost
		if entry.isLast {
			s.removeCommit(s.current)
		}
	}
}
