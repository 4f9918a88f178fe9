package upstream

import "time"

const (
	// blockingFrameTimeout is how long an incomplete frame may delay other calls before its link loses every round.
	blockingFrameTimeout = 2 * time.Second
	// A move that discards a frame of at least minDiscardedFrameAge multiplies the grace period by frameGraceFactor.
	minDiscardedFrameAge = 100 * time.Millisecond
	frameGraceFactor     = 4
	// frameGraceWindow is the time after that move within which a frame must start to get the grace period.
	frameGraceWindow = 30 * time.Second
)

// measurePartialFrameAge returns zero if no frame is incomplete.
func (l *Link) measurePartialFrameAge() time.Duration {
	if l.partialFrameTime == 0 {
		return 0
	}
	return l.loop.Now() - l.partialFrameTime
}

// isBlockedByFrame detects a slow connection, which the probes on another connection to the same peer may not show.
func (l *Link) isBlockedByFrame() bool {
	return len(l.calls) > 1 && l.measurePartialFrameAge() >= blockingFrameTimeout
}

// frameGracePeriod is the age up to which an incomplete frame prevents a move to a faster parent.
//
// A move discards the frame, and its request is sent again. If all links are slow, whichever carries the reply loses
// its rounds. The period grows with each such move, so the reply arrives after a number of moves that is logarithmic in its duration.
type frameGracePeriod struct {
	duration, windowEndTime time.Duration
}

// recordMove is called before parent is closed for its latency.
func (g *frameGracePeriod) recordMove(parent *Link) {
	if parent.measurePartialFrameAge() < minDiscardedFrameAge {
		return
	}
	if parent.partialFrameTime >= g.windowEndTime {
		g.duration = blockingFrameTimeout
	}
	g.duration, g.windowEndTime = frameGraceFactor*g.duration, parent.loop.Now()+frameGraceWindow
}

func (g *frameGracePeriod) coversPartialFrame(parent *Link) bool {
	return parent.partialFrameTime != 0 && parent.partialFrameTime < g.windowEndTime && parent.measurePartialFrameAge() < g.duration
}
