package server

import (
	"context"
	"log/slog"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/histogram"
)

const (
	// slowRequestThreshold is the least duration of a slow request.
	slowRequestThreshold = 100 * time.Millisecond
	// slowLogInterval is the least time between a server's records of slow requests of one RequestKind.
	slowLogInterval = 5 * time.Second
)

// RequestKind groups the requests whose durations share histograms.
type RequestKind uint8

const (
	kindRead RequestKind = iota
	kindTreeRead
	kindCommit
	// kindUntimed includes every request that waits by intent.
	kindUntimed
)

func (k RequestKind) String() string { return [...]string{"read", "tree_read", "commit", "untimed"}[k] }

func classifyRequest(message wire.Request) RequestKind {
	switch message := message.(type) {
	case *wire.Read:
		// A read without keys only waits for a version.
		if len(message.Keys) > 0 {
			return kindRead
		}
	case *wire.Commit:
		return kindCommit
	case *wire.List, *wire.ReadValue, *wire.Pin, *wire.Fetch:
		return kindTreeRead
	}
	return kindUntimed
}

// TimedStage groups the stages whose durations are summed.
type TimedStage uint8

const (
	timedUpstream TimedStage = iota
	timedQueue
	timedVersionWait
	timedConfirmation
	timedStageCount
)

// timedStages maps the stages that it omits to timedUpstream.
var timedStages = [stageCount]TimedStage{stageQueue: timedQueue, stageVersion: timedVersionWait, stageConfirmation: timedConfirmation}

func (s TimedStage) String() string {
	return [timedStageCount]string{"upstream", "queue", "version_wait", "confirmation"}[s]
}

// RequestDurations describes the finished requests of one RequestKind.
type RequestDurations struct {
	Total histogram.Histogram
	// Stages counts a request only in the stages in which it spent time.
	Stages    [timedStageCount]histogram.Histogram
	SlowCount uint64
}

// Merge adds the requests of other.
func (d *RequestDurations) Merge(other *RequestDurations) {
	d.Total.Merge(&other.Total)
	for index := range d.Stages {
		d.Stages[index].Merge(&other.Stages[index])
	}
	d.SlowCount += other.SlowCount
}

// requestTiming divides the time since a request's admission among its stages.
type requestTiming struct {
	kind RequestKind
	// hasEnteredStage is set by the first enterStage, whose stage counts from the admission and so needs no clock read.
	hasEnteredStage bool
	errorCode       kv.Code
	stageStartTime  time.Duration
	durations       [timedStageCount]time.Duration
}

func (r *Request) endTimedStage() {
	now := r.table.loop.TurnTime()
	r.timing.durations[timedStages[r.stage]] += now - r.timing.stageStartTime
	r.timing.stageStartTime = now
}

// durationRecorder counts the durations of finished requests, and logs the slow ones.
type durationRecorder struct {
	counters *Counters
	logger   *slog.Logger
	limiters [kindUntimed]slowLogLimiter
}

func (d *durationRecorder) recordRequest(r *Request) {
	if r.timing.kind == kindUntimed {
		return
	}
	r.endTimedStage()
	recorded := &d.counters.Requests[r.timing.kind]
	var total time.Duration
	for index, duration := range r.timing.durations {
		if duration > 0 {
			recorded.Stages[index].Observe(duration)
			total += duration
		}
	}
	recorded.Total.Observe(total)
	if total >= slowRequestThreshold {
		recorded.SlowCount++
		d.logSlowRequest(r, total)
	}
}

// slowLogLimiter applies slowLogInterval.
type slowLogLimiter struct {
	nextRecordTime  time.Duration
	suppressedCount int
}

// logSlowRequest logs no key, because the log's readers may have no grant for it.
func (d *durationRecorder) logSlowRequest(r *Request, total time.Duration) {
	c, now := r.connection, r.timing.stageStartTime
	limiter := &d.limiters[r.timing.kind]
	if now < limiter.nextRecordTime {
		limiter.suppressedCount++
		return
	}
	attributes := []slog.Attr{slog.String("request", r.timing.kind.String()), slog.Duration("duration", total)}
	for index, duration := range r.timing.durations {
		attributes = append(attributes, slog.Duration(TimedStage(index).String(), duration))
	}
	if c.usage != nil {
		attributes = append(attributes, slog.String("user", c.usage.user))
	} else {
		attributes = append(attributes, slog.String("child", c.peer.Name))
	}
	if r.timing.errorCode != kv.CodeOK {
		attributes = append(attributes, slog.String("error", r.timing.errorCode.String()))
	}
	attributes = append(attributes, slog.Int("suppressed_count", limiter.suppressedCount))
	d.logger.LogAttrs(context.Background(), slog.LevelWarn, "slow request", attributes...)
	*limiter = slowLogLimiter{nextRecordTime: now + slowLogInterval}
}
