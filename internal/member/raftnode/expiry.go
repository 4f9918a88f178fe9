package raftnode

import (
	"time"

	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/state/statemachine"
)

// expiryPollInterval separates the leader's checks of its last expiry entry.
const expiryPollInterval = time.Millisecond

// expiryPacer is the state of a mass expiry, which advances by one step for each entry without commands.
//
// One such entry is unapplied at a time. While the store has other entries, a pause follows that is
// as long as the step took, so most commits wait for no step, however fast the machine is.
type expiryPacer struct {
	timer    event.Timer
	isActive bool
	// stepIndex is that of the unapplied entry, or zero. lastStepIndex is that of the one before.
	stepIndex, lastStepIndex uint64
	stepTime                 time.Duration
}

func (p *proposer) hasExpiryBacklog() bool {
	applied := p.applied
	return p.IsLeader() && applied.Snapshot.Level >= statemachine.LevelCapacity && applied.HasDeadline && applied.NextDeadline <= 0
}

func (p *proposer) startExpiry() {
	if p.expiry.isActive {
		return
	}
	if p.expiry.timer == nil {
		p.expiry.timer = p.Loop.NewTimer(p.continueExpiry)
	}
	p.expiry.isActive = true
	p.expiry.timer.Reset(expiryPollInterval)
}

func (p *proposer) continueExpiry() {
	pacer, now, delay := &p.expiry, p.Loop.Now(), expiryPollInterval
	switch {
	case !p.hasExpiryBacklog():
		*pacer = expiryPacer{timer: pacer.timer}
		return
	case pacer.stepIndex > p.applied.Snapshot.Index:
	case pacer.stepIndex != 0:
		delay = 0
		if hasOtherEntries := p.unapplied.GetLastIndex() > pacer.lastStepIndex+1; hasOtherEntries {
			delay = now - pacer.stepTime
		}
		pacer.stepIndex, pacer.lastStepIndex = 0, pacer.stepIndex
	case p.proposeGroup(nil) == nil:
		pacer.stepIndex, pacer.stepTime = p.unapplied.GetLastIndex(), now
		p.ScheduleFlush()
	}
	pacer.timer.Reset(delay)
}
