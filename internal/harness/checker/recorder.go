package checker

import (
	"sync"
	"time"
)

// Recorder builds the History of one clock. It is safe for concurrent use.
//
// Its times are positive and strictly increasing, so that calls stay ordered even
// on a simulated clock that does not advance between them.
type Recorder struct {
	clock   ClockID
	readNow func() time.Duration

	mutex      sync.Mutex
	lastTime   time.Duration
	healedAt   time.Duration
	operations []*Operation
}

// NewRecorder returns a Recorder whose times come from readNow, which must be monotonic.
func NewRecorder(clock ClockID, readNow func() time.Duration) *Recorder {
	return &Recorder{clock: clock, readNow: readNow}
}

func (r *Recorder) takeTime() time.Duration {
	r.lastTime = max(r.lastTime+1, r.readNow())
	return r.lastTime
}

// Begin records a call that is about to be made. timeout is 0 if it has no deadline.
func (r *Recorder) Begin(session SessionID, request Request, timeout time.Duration) *Operation {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	operation := &Operation{Clock: r.clock, Session: session, Start: r.takeTime(), Request: request}
	if timeout > 0 {
		operation.Deadline = operation.Start + timeout
	}
	r.operations = append(r.operations, operation)
	return operation
}

// Finish records the response of an operation from Begin. It retains response's slices.
func (r *Recorder) Finish(operation *Operation, response Response) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	operation.End, operation.Response = r.takeTime(), response
}

// MarkHealed records that the last fault has ended. Operations that start more
// than recoveryTimeout from now must succeed.
func (r *Recorder) MarkHealed(recoveryTimeout time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.healedAt = r.takeTime() + recoveryTimeout
}

// History returns a copy of the record so far.
func (r *Recorder) History() History {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	history := History{Operations: make([]*Operation, len(r.operations))}
	for index, operation := range r.operations {
		history.Operations[index] = new(*operation)
	}
	if r.healedAt != 0 {
		history.HealedAt = map[ClockID]time.Duration{r.clock: r.healedAt}
	}
	return history
}
