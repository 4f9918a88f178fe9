package raftnode

import (
	"cmp"
	"time"

	"holloway.example/rootcast/internal/member/proposal"
	"holloway.example/rootcast/internal/state/statemachine"
)

const (
	// A step is executed for expiryWorkFactor times as long as it is replicated, and has a count of at least minExpiryStep.
	expiryWorkFactor, minExpiryStep = 2, 128
	// maxUnbuiltSteps keeps the execution from outrunning the builds of the tree.
	maxUnbuiltSteps = 4
)

// expiryPacer is the state of a mass expiry, of which one step is unexecuted at a time.
//
// A commit waits only while a step is executed, and not while it is replicated or its tree is built. Steps are sized by the time of
// their replication, so on any machine they delay a commit by about its own latency. See journal/mass-expiry.md.
type expiryPacer struct {
	stepCount      int
	leastRoundTrip time.Duration
	// stepIndexes has the log indexes of the last steps, newest first. The times are those of the newest, until it is executed.
	stepIndexes              [maxUnbuiltSteps]uint64
	proposalTime, commitTime time.Duration
}

func (p *proposer) hasExpiryBacklog() bool {
	return p.IsLeader() && p.applied.Snapshot.Level >= statemachine.LevelCapacity && p.applied.HasExpiryBacklog()
}

// continueExpiry runs in each flush. One follows every commit, execution and build.
func (p *proposer) continueExpiry(now time.Duration) {
	pacer := &p.expiry
	if !p.hasExpiryBacklog() {
		*pacer = expiryPacer{}
		return
	}
	if pacer.proposalTime != 0 {
		if pacer.commitTime == 0 && p.HardState.GetCommit() >= pacer.stepIndexes[0] {
			pacer.commitTime = now
		}
		if !p.hasExecuted(pacer.stepIndexes[0]) {
			return
		}
		// Large steps also delay the followers, so a mean would make them grow without end.
		roundTrip := pacer.commitTime - pacer.proposalTime
		pacer.leastRoundTrip = min(roundTrip, cmp.Or(pacer.leastRoundTrip+pacer.leastRoundTrip/64, roundTrip))
		if now-pacer.commitTime < expiryWorkFactor*pacer.leastRoundTrip {
			pacer.stepCount += pacer.stepCount / 8
		} else {
			pacer.stepCount -= pacer.stepCount / 8
		}
		pacer.proposalTime, pacer.commitTime = 0, 0
	}
	pacer.stepCount = min(max(pacer.stepCount, minExpiryStep), statemachine.MaxExpiryCount)
	// Proposals that are held for a sync go first.
	if len(p.queue) == 0 && pacer.stepIndexes[maxUnbuiltSteps-1] <= p.applied.Snapshot.Index &&
		p.proposeGroup([]proposal.Batch{{Data: statemachine.AppendExpiry(nil, pacer.stepCount)}}) == nil {
		copy(pacer.stepIndexes[1:], pacer.stepIndexes[:])
		pacer.stepIndexes[0], pacer.proposalTime = p.unapplied.GetLastIndex(), now
	}
}
