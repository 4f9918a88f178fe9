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

// frameSample is the number of bytes that had arrived at an age.
type frameSample struct {
	age           time.Duration
	receivedBytes int
}

// partialFrame is the progress of an incomplete frame. The zero value means that there is none.
//
// The replies to a wide read's segments count as one frame while each gap is shorter than the previous reply took.
// The link is then their limit. A parent that paces them leaves longer gaps.
type partialFrame struct {
	startTime time.Duration
	// missingBytes includes an estimate for the later replies.
	missingBytes, receivedBytes int
	isIncomplete                bool
	// The newest reply has about replyBytes and started at replyStartTime. The next must start before continuationEndTime.
	replyBytes                          int
	replyStartTime, continuationEndTime time.Duration
	// progressBytes counts toward minProgressBytes.
	progressBytes int
	// The rate is measured from older, which has at most half the frame's age, so that a short stall changes it little.
	older, newer frameSample
}

// recordPart takes byteCount bytes of a frame that still lacks missingBytes, and that laterCount replies of its size may follow.
func (f *partialFrame) recordPart(byteCount, missingBytes, laterCount int, now time.Duration) {
	if !f.isIncomplete {
		if now >= f.continuationEndTime {
			*f = partialFrame{startTime: now, receivedBytes: -byteCount, progressBytes: f.progressBytes}
		}
		f.replyBytes, f.replyStartTime, f.isIncomplete = byteCount+missingBytes, now, missingBytes > 0
	}
	f.missingBytes, f.receivedBytes = missingBytes+laterCount*f.replyBytes, f.receivedBytes+byteCount
	if age := f.measureAge(now); age >= 2*f.newer.age {
		f.older, f.newer = f.newer, frameSample{age, f.receivedBytes}
	}
}

// finishFrame is called for each complete frame. isContinued means that the reply to another segment is due.
func (f *partialFrame) finishFrame(isContinued bool, now time.Duration) {
	if f.isIncomplete && isContinued {
		f.continuationEndTime = 2*now - f.replyStartTime
	} else if f.isIncomplete {
		f.continuationEndTime = 0
	}
	f.isIncomplete, f.progressBytes = false, 0
}

func (f *partialFrame) exists(now time.Duration) bool {
	return f.isIncomplete || now < f.continuationEndTime
}

// measureAge returns zero if no frame is incomplete.
func (f *partialFrame) measureAge(now time.Duration) time.Duration {
	if !f.exists(now) {
		return 0
	}
	return now - f.startTime
}

// estimateRemainingRatio returns the time that the frame still needs, which is the most that a move can save,
// divided by its age, which is what a move wastes if the next link is as slow. The age must be positive.
func (f *partialFrame) estimateRemainingRatio(now time.Duration) float64 {
	age, receivedBytes := f.measureAge(now), max(f.receivedBytes-f.older.receivedBytes, 1)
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

func (g *frameGuard) getMinRatio(frame *partialFrame, now time.Duration) float64 {
	if frame.exists(now) && frame.startTime < g.windowEndTime {
		return g.minRatio
	}
	return 1
}

// recordMove takes the frame of a parent that is about to be closed for its latency.
func (g *frameGuard) recordMove(frame *partialFrame, now time.Duration) {
	if frame.measureAge(now) >= minDiscardedFrameAge {
		g.minRatio, g.windowEndTime = discardRatioFactor*g.getMinRatio(frame, now), now+discardWindow
	}
}

// protectsFrame reports whether no move may discard frame. One that is too young for an estimate is protected only after a move.
func (g *frameGuard) protectsFrame(frame *partialFrame, now time.Duration) bool {
	if frame.measureAge(now) < suspectSilence {
		return g.getMinRatio(frame, now) > 1
	}
	return frame.estimateRemainingRatio(now) < g.getMinRatio(frame, now)
}
