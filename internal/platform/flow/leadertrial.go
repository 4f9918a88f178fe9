package flow

import "time"

const (
	// leaderTrialDuration bounds the stay of a successor that is slow through a fault of its own.
	leaderTrialDuration = 5 * time.Minute
	// slowLeaderMemory covers the ticks from the last complaint to the change of leader.
	slowLeaderMemory = time.Second
	// minTrialLoad is in bytes a second. A lower load slows no leader.
	minTrialLoad = 10_000
	// A leader that carries a load without complaints is expected to carry provenLoadFactor times that.
	provenLoadFactor = 1.1
)

// leaderTrial remembers the load at which a slow leader left. Echoes do not show whether that load or the machine was
// the cause, because any idle voter answers sooner than a busy leader. Only the successor's result does. So until a leader
// has carried that load without complaints, there is no further handover at a similar one. See journal/slow-leader.md.
type leaderTrial struct {
	// slowEndTime is when a change of leader no longer counts as that of a slow one.
	slowEndTime time.Duration
	// Until endTime, a handover needs a load of at most maxLoad.
	slowLoad, maxLoad float64
	endTime           time.Duration
	// loadSum and tickCount cover the ticks without a complaint since startTime.
	loadSum   float64
	tickCount int
	startTime time.Duration
}

func (t *leaderTrial) recordMove(load float64, now time.Duration) {
	if now < t.slowEndTime && load >= minTrialLoad {
		// A leader that delivers half as much is slower than its predecessor.
		t.slowLoad, t.maxLoad, t.endTime = load, load/2, now+leaderTrialDuration
	}
	t.restartPeriod(now)
}

func (t *leaderTrial) restartPeriod(now time.Duration) {
	t.loadSum, t.tickCount, t.startTime = 0, 0, now
}

func (t *leaderTrial) observeLoad(load float64, hasComplaint bool, now time.Duration) {
	t.loadSum, t.tickCount = t.loadSum+load, t.tickCount+1
	if hasComplaint {
		t.restartPeriod(now)
	} else if now-t.startTime >= minLeaderBackoff {
		if t.maxLoad = max(t.maxLoad, provenLoadFactor*t.loadSum/float64(t.tickCount)); t.maxLoad >= t.slowLoad {
			t.endTime = 0
		}
		t.restartPeriod(now)
	}
}

func (t *leaderTrial) allowsHandover(load float64, now time.Duration) bool {
	return now >= t.endTime || load <= t.maxLoad
}
