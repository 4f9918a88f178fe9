package upstream

import "time"

const (
	// blockingFrameTimeout is the least age at which an incomplete frame makes its link lose every round.
	blockingFrameTimeout = 2 * time.Second
	// A move that discards a frame of at least minDiscardedFrameAge multiplies frameGuard.minRatio by discardRatioFactor.
	minDiscardedFrameAge = 100 * time.Millisecond
	discardRatioFactor   = 8
	// discardWindow is the time after that move within which a frame must start for frameGuard.minRatio to apply.
	discardWindow = 30 * time.Second
)

// frameSample is the number of bytes that a frame lacked at an age.
type frameSample struct {
	age          time.Duration
	missingBytes int
}

// partialFrame is the progress of an incomplete frame. The zero value means that there is none.
type partialFrame struct {
	startTime    time.Duration
	missingBytes int
	// progressBytes counts toward minProgressBytes.
	progressBytes int
	// The rate is measured from older, which has at most half the frame's age, so that a short stall changes it little.
	older, newer frameSample
}

func (f *partialFrame) recordPart(missingBytes int, now time.Duration) {
	if f.missingBytes == 0 {
		f.startTime, f.newer = now, frameSample{missingBytes: missingBytes}
	}
	f.missingBytes = missingBytes
	if age := f.measureAge(now); age >= 2*f.newer.age {
		f.older, f.newer = f.newer, frameSample{age, missingBytes}
	}
}

// measureAge returns zero if no frame is incomplete.
func (f *partialFrame) measureAge(now time.Duration) time.Duration {
	if f.missingBytes == 0 {
		return 0
	}
	return now - f.startTime
}

// estimateRemainingRatio returns the time that the frame still needs, which is the most that a move can save,
// divided by its age, which is what a move wastes if the next link is as slow. The age must be positive.
func (f *partialFrame) estimateRemainingRatio(now time.Duration) float64 {
	age, receivedBytes := f.measureAge(now), max(f.older.missingBytes-f.missingBytes, 1)
	return float64(f.missingBytes) / float64(receivedBytes) * float64(age-f.older.age) / float64(age)
}

// isBlockedByFrame detects a slow connection, which the probes on another connection to the same peer may not show.
// A frame that has far to go counts even without another call, because frameGuard would protect it from a late one.
func (l *Link) isBlockedByFrame() bool {
	frame, now := &l.partialFrame, l.loop.Now()
	return frame.measureAge(now) >= blockingFrameTimeout && (len(l.calls) > 1 || frame.estimateRemainingRatio(now) >= discardRatioFactor)
}

// frameGuard prevents a move to a faster parent that could waste more time than it saves.
//
// A move discards the incomplete frame, and its request is sent again. If the broker's own link is slow, whichever parent
// carries the reply loses its rounds. So the first move needs a remaining ratio of 1, and each further one discardRatioFactor
// times more. At a constant rate, all moves together waste less than two thirds of the reply's duration.
type frameGuard struct {
	minRatio      float64
	windowEndTime time.Duration
}

func (g *frameGuard) getMinRatio(frame *partialFrame) float64 {
	if frame.missingBytes > 0 && frame.startTime < g.windowEndTime {
		return g.minRatio
	}
	return 1
}

// recordMove takes the frame of a parent that is about to be closed for its latency.
func (g *frameGuard) recordMove(frame *partialFrame, now time.Duration) {
	if frame.measureAge(now) >= minDiscardedFrameAge {
		g.minRatio, g.windowEndTime = discardRatioFactor*g.getMinRatio(frame), now+discardWindow
	}
}

// protectsFrame reports whether no move may discard frame. One that is too young for an estimate is protected only after a move.
func (g *frameGuard) protectsFrame(frame *partialFrame, now time.Duration) bool {
	if frame.measureAge(now) < suspectSilence {
		return g.getMinRatio(frame) > 1
	}
	return frame.estimateRemainingRatio(now) < g.getMinRatio(frame)
}
