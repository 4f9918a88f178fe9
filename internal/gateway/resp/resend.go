package resp

import (
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"holloway.example/rootcast/internal/model/kv"
)

const (
	// minSlowPipelineDuration is below the default ReadTimeout of go-redis, which also includes the client's own work.
	minSlowPipelineDuration = 2 * time.Second
	// resendWindow covers the default MaxRetryBackoff, WriteTimeout and ReadTimeout of go-redis, because slow reads can precede the first write.
	resendWindow = 11 * time.Second
	// maxHashedValueBytes bounds the cost of hashWrite.
	maxHashedValueBytes = 256
)

var (
	errResent     = kv.Errorf(kv.CodeOutcomeUnknown, "refused the resend of a pipeline")
	writeHashSeed = maphash.MakeSeed()
)

// pipelineTrace identifies a connection's current pipeline, and measures how long the gateway has worked on it.
//
// go-redis times a whole pipeline, and then closes its connection and resends it. So if a slow pipeline has written and loses its
// replies, the same first write of that process is refused for resendWindow. It may be an intended repetition, for which OUTCOMEUNKNOWN is true as well.
type pipelineTrace struct {
	// mutex orders the connection's writes and markAbandoned, which writes only expiry.
	mutex sync.Mutex
	// firstWriteHash is 0 until the pipeline starts a commit.
	firstWriteHash uint64
	// startTime is zero while the connection is parked or in a blocking command. duration is the time before it.
	startTime time.Time
	duration  time.Duration
	// expiry is the pipeline's value in Gateway.abandonedWrites, or nil.
	expiry *time.Time
}

// resetPipeline requires a running clock.
func (t *pipelineTrace) resetPipeline() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.firstWriteHash, t.startTime, t.duration, t.expiry = 0, time.Now(), 0, nil
}

func (t *pipelineTrace) startClock() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.startTime = time.Now()
}

func (t *pipelineTrace) stopClock() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.startTime, t.duration = time.Time{}, t.measureDuration()
}

func (t *pipelineTrace) isSlow() bool { return t.measureDuration() >= minSlowPipelineDuration }

func (t *pipelineTrace) measureDuration() time.Duration {
	if t.startTime.IsZero() {
		return t.duration
	}
	return t.duration + time.Since(t.startTime)
}

// hashWrite identifies the write s of the client's process.
func (c *connection) hashWrite(s *step) uint64 {
	write := struct {
		uid        uint32
		processID  int32
		kind       stepKind
		delta      int64
		key, value string
	}{uid: c.user.uid, processID: c.socket.processID, kind: s.kind, delta: s.delta, key: s.keys[0]}
	if len(s.values) > 0 {
		write.value = aliasString(s.values[0][:min(len(s.values[0]), maxHashedValueBytes)])
	}
	return maphash.Comparable(writeHashSeed, write)
}

// needsFirstWrite reports whether the client may time the whole pipeline, which has not written yet. go-redis sends no name with DisableIdentity.
func (c *connection) needsFirstWrite() bool {
	return c.trace.firstWriteHash == 0 && (c.libraryName == "" || c.isGoRedis())
}

// traceFirstWrite precedes the commit of steps.
func (c *connection) traceFirstWrite(steps []*step) {
	if index := slices.IndexFunc(steps, (*step).isWrite); index >= 0 && c.needsFirstWrite() {
		c.trace.mutex.Lock()
		defer c.trace.mutex.Unlock()
		c.trace.firstWriteHash = c.hashWrite(steps[index])
	}
}

// detectResend sets isResend if steps have the first write of an abandoned pipeline, whose groups may have been different.
func (c *connection) detectResend(steps []*step) {
	for index := 0; index < len(steps) && c.needsFirstWrite(); index++ {
		if !steps[index].isWrite() {
			continue
		}
		if _, c.isResend = c.gateway.abandonedWrites.Load(c.hashWrite(steps[index])); c.isResend {
			c.traceFirstWrite(steps[index:]) // the refusals can time out too
		}
	}
}

// markAbandoned follows a hangup. It is safe for concurrent use, because the resend can arrive before the current command ends.
func (c *connection) markAbandoned() {
	t, writes := &c.trace, &c.gateway.abandonedWrites
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.firstWriteHash == 0 || t.expiry != nil || !t.isSlow() {
		return
	}
	hash, expiry := t.firstWriteHash, new(time.Now().Add(resendWindow))
	t.expiry = expiry
	writes.Store(hash, expiry)
	time.AfterFunc(time.Until(*expiry), func() { writes.CompareAndDelete(hash, expiry) })
}

// finishTrace follows the socket's last event. It undoes markAbandoned if the client has read every reply.
func (c *connection) finishTrace(hasUnansweredInput bool) {
	if hasUnansweredInput || c.socket.isAborted.Load() {
		c.markAbandoned()
	} else {
		c.gateway.abandonedWrites.CompareAndDelete(c.trace.firstWriteHash, c.trace.expiry)
	}
}
