package proposal

import (
	"time"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/budget"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/flow"
	"holloway.example/rootcast/internal/state/statemachine"
	"holloway.example/rootcast/internal/state/txn"
)

const (
	// maxStagedBytes leaves room for the largest commit beside one user's half.
	maxStagedBytes  = 2 * base.MaxBacklogBytes
	maxRefusalDelay = 5 * time.Second
	// No large commit is completed while the estimated time of the unapplied ones has reached maxUnappliedTime, even in an idle store:
	// the next small commit or renewal waits for all of them.
	maxUnappliedTime = 500 * time.Millisecond
	// An apply that takes longer than maxApplyTime, or maxApplyFactor times its estimate, has waited for something other than its
	// commit, such as a backlog of small ones. The pause after it must not multiply that wait.
	maxApplyFactor, maxApplyTime = 4, time.Second
)

// ErrWithdrawn refuses a commit for WithdrawCommit.
var ErrWithdrawn = kv.Errorf(kv.CodeUnavailable, "the commit was withdrawn before it entered the log")

// Log is the leader's log.
type Log interface {
	// ProposeFragment appends batch as one entry, and returns its index.
	ProposeFragment(batch Batch) (uint64, error)
	// GetFragmentBytes returns the size of the fragment that the links to a majority may carry next, or zero.
	GetFragmentBytes() int
}

// Stager holds the leader's large commits, and proposes one at a time, in fragments within the congestion window and the links' windows.
// No step of the Raft loop then handles much more than MaxEntryBytes, and small commits pass a large one.
// A follower's stager forwards fragments in the same way, and further commits only as the leader takes the earlier ones. See journal/staging.md.
type Stager struct {
	Loop             event.Loop
	CongestionWindow *flow.CongestionWindow

	// The commits were added in term, while this member was the leader if isLeader.
	term      uint64
	isLeader  bool
	queue     flow.FairQueue[*stagedCommit]
	userBytes map[uint32]int
	ByteCount int // of queue and current
	// commitsByTag indexes queue and current.
	commitsByTag map[uint64]*stagedCommit
	// current has left the queue, and is nil unless a part of it is still to be proposed.
	current *stagedCommit
	// unapplied lists the proposed entries, and unappliedBytes and unappliedTime are their sums.
	unapplied      []stagedEntry
	unappliedBytes int
	unappliedTime  time.Duration
	// uncommittedBytes is the sum of fragmentBytes over the entries without a commitTime.
	uncommittedBytes int
	// LastSmallIndex is that of the newest entry of small commits in term.
	LastSmallIndex uint64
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
	Batch
	tag           uint64
	user          uint32
	proposedBytes int
}

// stagedEntry has its own size in fragmentBytes. So does byteCount, unless it completes a commit, whose size and estimated time it then has.
type stagedEntry struct {
	index                    uint64
	byteCount, fragmentBytes int
	applyTime                time.Duration
	isLast                   bool
	commitTime               time.Duration // zero while it is uncommitted
}

// Stage reports whether proposed is large, in which case it has taken it.
func (s *Stager) Stage(proposed Batch) bool {
	if !proposed.isLarge() {
		return false
	}
	if err := s.addCommit(proposed); err != nil {
		refused := proposed.Refused // The closure must not retain the batch.
		s.refusals = append(s.refusals, delayedRefusal{func() { refused(err) }, s.Loop.Now() + maxRefusalDelay})
	}
	return true
}

// addCommit refuses a commit that would raise its user's bytes above the free part of maxStagedBytes.
func (s *Stager) addCommit(proposed Batch) error {
	size := len(proposed.Data)
	body, tag := statemachine.FindFirstCommit(proposed.Data)
	user, key := wire.ScanCommit(body)
	if !budget.IsWithinShare(s.userBytes[user]+size, s.ByteCount, maxStagedBytes) {
		return kv.Errorf(kv.CodeOverloaded, "large commits that wait for the log take %d of %d bytes, %d of them from this user",
			s.ByteCount, maxStagedBytes, s.userBytes[user])
	}
	if s.userBytes == nil {
		s.userBytes, s.commitsByTag = map[uint32]int{}, map[uint64]*stagedCommit{}
	}
	s.userBytes[user] += size
	s.ByteCount += size
	staged := &stagedCommit{Batch: proposed, tag: tag, user: user}
	s.commitsByTag[tag] = staged
	s.queue.Push(user, key, size/wire.MaxSmallCommitBytes, staged)
	return nil
}

// selectCommit returns the commit to propose next, or nil.
func (s *Stager) selectCommit() *stagedCommit {
	for s.current == nil && !s.queue.IsEmpty() {
		if next := s.queue.Pop(); next.Data != nil {
			s.current = next
		}
	}
	return s.current
}

func (s *Stager) removeCommit(staged *stagedCommit) {
	user, size := staged.user, len(staged.Data)
	if staged == s.current {
		s.current = nil
	}
	delete(s.commitsByTag, staged.tag)
	staged.Batch, s.ByteCount = Batch{}, s.ByteCount-size
	s.userBytes[user] -= size
	if s.userBytes[user] == 0 {
		delete(s.userBytes, user)
	}
	if len(s.refusals) > 0 {
		s.sendRefusal()
	}
}

func (s *Stager) sendRefusal() {
	oldest := s.refusals[0]
	s.refusals[0], s.refusals = delayedRefusal{}, s.refusals[1:]
	oldest.send()
}

// SendDueRefusals sends the refusals that have waited for maxRefusalDelay, or all if no commit is staged.
func (s *Stager) SendDueRefusals(now time.Duration) {
	for len(s.refusals) > 0 && (s.ByteCount == 0 || s.refusals[0].dueTime <= now) {
		s.sendRefusal()
	}
}

// RefuseCommits is correct for one with fragments in the log, because only the last fragment applies it.
func (s *Stager) RefuseCommits(err error) {
	for s.selectCommit() != nil {
		s.current.Refused(err)
		s.removeCommit(s.current)
	}
	s.unapplied, s.unappliedBytes, s.unappliedTime, s.uncommittedBytes = nil, 0, 0, 0
}

// WithdrawCommit reports whether it has refused the commit. One with fragments in the log or at the leader is completed, so that they are not wasted.
func (s *Stager) WithdrawCommit(tag uint64) bool {
	staged := s.commitsByTag[tag]
	if staged == nil || staged.proposedBytes > 0 {
		return false
	}
	staged.Refused(ErrWithdrawn)
	s.removeCommit(staged)
	return true
}

// SetRole refuses the commits of an earlier term or role.
func (s *Stager) SetRole(term uint64, isLeader bool) {
	if s.term != term || s.isLeader != isLeader {
		s.term, s.isLeader, s.LastSmallIndex = term, isLeader, 0
		s.RefuseCommits(base.ErrNoLeader)
	}
}

func (s *Stager) observeProgress(commitIndex, appliedIndex uint64, now time.Duration) {
	for index := range s.unapplied {
		entry := &s.unapplied[index]
		if entry.commitTime == 0 && entry.index <= commitIndex {
			entry.commitTime = now
			s.uncommittedBytes -= entry.fragmentBytes
		}
		// Small commits that wait for this apply fill the brokers' windows, so the lack of new ones does not mean an idle store.
		if entry.isLast && entry.commitTime != 0 && entry.index < s.LastSmallIndex {
			s.CongestionWindow.ObserveProposal(now)
		}
	}
	for len(s.unapplied) > 0 && s.unapplied[0].index <= appliedIndex {
		entry := s.unapplied[0]
		s.unapplied, s.unappliedBytes, s.unappliedTime = s.unapplied[1:], s.unappliedBytes-entry.byteCount, s.unappliedTime-entry.applyTime
		if entry.isLast {
			estimate := entry.applyTime + txn.Cost{CopiedBytes: entry.byteCount}.EstimateTime()
			s.CongestionWindow.ObserveLargeApply(min(now-entry.commitTime, maxApplyFactor*estimate, maxApplyTime), now)
		}
	}
}

// ForwardFragment passes up to maxBytes of a follower's next commit to forward, and reports whether there were any.
func (s *Stager) ForwardFragment(maxBytes int, forward func(batch Batch, start, end int) error) bool {
	if maxBytes == 0 || s.selectCommit() == nil {
		return false
	}
	staged, start := s.current, s.current.proposedBytes
	staged.proposedBytes += min(maxBytes, len(staged.Data)-start)
	err := forward(staged.Batch, start, staged.proposedBytes)
	if err != nil {
		staged.Refused(err)
	}
	if err != nil || staged.proposedBytes == len(staged.Data) {
		batch := staged.Batch
		s.removeCommit(staged)
		batch.Release()
	}
	return true
}

// mayComplete reports whether the state machine has room for a further large commit.
func (s *Stager) mayComplete(now time.Duration) bool {
	completedBytes := 0
	for _, entry := range s.unapplied {
		if entry.isLast {
			completedBytes += entry.byteCount
		}
	}
	return s.unappliedTime < maxUnappliedTime && s.CongestionWindow.MayApplyLarge(now) && s.CongestionWindow.RequestStagedBytes(completedBytes, now) > 0
}

// ProposeFragments proposes what the congestion window and the links allow.
func (s *Stager) ProposeFragments(log Log, commitIndex, appliedIndex uint64, now time.Duration) {
	s.observeProgress(commitIndex, appliedIndex, now)
	for s.selectCommit() != nil {
		maxBytes := log.GetFragmentBytes()
		if maxBytes == 0 {
			return
		}
		staged := s.current
		// Committed fragments load no link. They may wait long behind the apply of small commits.
		if s.CongestionWindow.RequestStagedBytes(s.uncommittedBytes, now) == 0 || s.unappliedBytes >= flow.MaxCongestionWindowBytes {
			return
		}
		// Two fragments in flight keep the network busy while one is synced.
		end := min(staged.proposedBytes+min(s.CongestionWindow.GetLimit(now)/2, maxBytes), len(staged.Data))
		entry := stagedEntry{byteCount: end - staged.proposedBytes, fragmentBytes: end - staged.proposedBytes, isLast: end == len(staged.Data)}
		if entry.isLast && !s.mayComplete(now) {
			return
		}
		part := Batch{Data: staged.Data}
		if entry.byteCount < len(staged.Data) {
			s.fragment = statemachine.AppendFragment(s.fragment[:0], staged.Data, staged.proposedBytes, end)
			part.Data = s.fragment
		}
		if entry.isLast {
			body, _ := statemachine.FindFirstCommit(staged.Data)
			part.Accepted, entry.byteCount, entry.applyTime = staged.Accepted, len(staged.Data), txn.MeasureRequest(body).EstimateTime()
		}
		index, err := log.ProposeFragment(part)
		if err != nil {
			return // The cause either passes or ends the term, and a refusal would make every client send its commit again.
		}
		s.CongestionWindow.RecordSent(len(part.Data))
		staged.proposedBytes, entry.index, s.uncommittedBytes = end, index, s.uncommittedBytes+entry.fragmentBytes
		s.unapplied, s.unappliedBytes, s.unappliedTime = append(s.unapplied, entry), s.unappliedBytes+entry.byteCount, s.unappliedTime+entry.applyTime
		if entry.isLast {
			s.removeCommit(s.current)
		}
	}
}
