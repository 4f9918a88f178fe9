package member

import "holloway.example/rootcast/internal/statemachine"

// LargeCommandBytes is the size above which a command needs a batch of its own, which the leader stages.
const LargeCommandBytes = maxEntryBytes

// stager holds the leader's large batches, and proposes one at a time in fragments. No step of the Raft loop then
// handles much more than maxEntryBytes, so heartbeats and small commits pass a large one. See journal/staging.md.
type stager struct {
	queue     []proposal
	byteCount int
	// proposedBytes of the first batch are in the log of term.
	proposedBytes int
	term          uint64
}

func (p *proposal) isLarge() bool {
	return statemachine.MeasureFirstCommand(p.batch) > LargeCommandBytes
}

// stageProposal reports whether it has taken proposed.
func (c *consensus) stageProposal(proposed proposal) bool {
	s := &c.stager
	if !c.isLeader() || !proposed.isLarge() || c.replica.applied.snapshot.Level < statemachine.LevelIsolation {
		return false
	}
	if s.byteCount+len(proposed.batch) > maxBacklogBytes {
		proposed.refused(errBacklog)
	} else {
		s.queue, s.byteCount = append(s.queue, proposed), s.byteCount+len(proposed.batch)
	}
	return true
}

// refuseStaged is correct for a batch with fragments in the log, because only the last fragment applies it.
func (c *consensus) refuseStaged(err error) {
	queue := c.stager.queue
	c.stager = stager{term: c.hardState.GetTerm()}
	refuseAll(queue, err)
}

// flushStaged proposes fragments while less than two entries' worth is uncommitted.
func (c *consensus) flushStaged() {
	s := &c.stager
	for len(s.queue) > 0 && c.unapplied.measureUncommitted(c.hardState.GetCommit()) < 2*maxEntryBytes {
		staged := s.queue[0]
		end := min(s.proposedBytes+maxEntryBytes, len(staged.batch))
		fragment := proposal{batch: statemachine.AppendFragment(nil, staged.batch, s.proposedBytes, end)}
		if end == len(staged.batch) {
			fragment.accepted = staged.accepted
		}
		err := c.proposeGroup([]proposal{fragment})
		if err != nil {
			staged.refused(err)
		}
		s.proposedBytes = end
		if err != nil || end == len(staged.batch) {
			s.queue[0] = proposal{}
			s.queue, s.byteCount, s.proposedBytes = s.queue[1:], s.byteCount-len(staged.batch), 0
		}
		c.drainReady()
	}
}
