package raftnode

import (
	"holloway.example/rootcast/internal/member/proposal"
	"holloway.example/rootcast/internal/state/statemachine"
)

const (
	minExpiryStep = 64
	// maxUnbuiltSteps keeps the execution from outrunning the builds of the tree.
	maxUnbuiltSteps = 8
)

// expiryPacer is the state of a mass expiry. One step is replicated while the one before is executed.
//
// Steps are sized so that the execution takes longer two times in three. On any machine the state machine is then nearly always busy,
// and a commit waits for about one more round trip of the log. See journal/mass-expiry.md.
type expiryPacer struct {
	stepCount int
	// stepIndexes has the log indexes of the last steps, newest first.
	stepIndexes [maxUnbuiltSteps]uint64
	// isReplicating is set until the newest step is committed.
	isReplicating bool
}

func (p *proposer) hasExpiryBacklog() bool {
	return p.IsLeader() && p.applied.Snapshot.Level >= statemachine.LevelCapacity && p.applied.HasExpiryBacklog()
}

// continueExpiry runs in each flush. One follows every commit, execution and build.
func (p *proposer) continueExpiry() {
	pacer := &p.expiry
	if !p.hasExpiryBacklog() {
		*pacer = expiryPacer{}
		return
	}
	if p.HardState.GetCommit() < pacer.stepIndexes[0] {
		return
	}
	isDue := p.hasExecuted(pacer.stepIndexes[1]) && pacer.stepIndexes[maxUnbuiltSteps-1] <= p.applied.Snapshot.Index
	if pacer.isReplicating && isDue {
		pacer.stepCount += pacer.stepCount / 8
	} else if pacer.isReplicating {
		pacer.stepCount -= pacer.stepCount / 16
	}
	pacer.stepCount, pacer.isReplicating = min(max(pacer.stepCount, minExpiryStep), statemachine.MaxExpiryCount), false
	// Proposals that are held for a sync go first.
	if isDue && len(p.queue) == 0 && p.proposeGroup([]proposal.Batch{{Data: statemachine.AppendExpiry(nil, pacer.stepCount)}}) == nil {
		copy(pacer.stepIndexes[1:], pacer.stepIndexes[:])
		pacer.stepIndexes[0], pacer.isReplicating = p.unapplied.GetLastIndex(), true
	}
}
