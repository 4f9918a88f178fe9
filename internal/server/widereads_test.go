package server

import (
	"testing"
	"time"

	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/event/simulated"
)

// drainingConn writes one byte of its output in each millisecond.
type drainingConn struct {
	event.Conn
	loop      event.Loop
	byteCount int
}

func (c *drainingConn) QueuedBytes() int { return c.byteCount - int(c.loop.Now()/time.Millisecond) }

func TestSlowReaderDelaysOnlyItsOwnWideReads(t *testing.T) {
	const limitBytes, excessBytes = 1 << 20, 5000
	world := simulated.NewWorld(1)
	loop := world.NewProcess(event.Peer{}).NewLoop()
	q := newWideReadQueue(loop, &connectionSet{memory: &memoryLedger{limitBytes: wideReadBudgetDivisor * limitBytes}}, false)
	startTime := loop.Now()
	slow := &connection{conn: &drainingConn{loop: loop, byteCount: q.getUserLimit() + excessBytes + int(startTime/time.Millisecond)}, account: &account{}, share: &share{}}
	q.addReceiver(slow)
	startRead := func(c *connection) *time.Duration {
		r, answerTime := &Request{connection: c}, new(time.Duration)
		q.admitWalk(r, MaxNarrowReadKeys+1, func() { *answerTime = loop.Now() - startTime })
		return answerTime
	}
	ownTime, otherTime := startRead(slow), startRead(&connection{account: &account{}, share: &share{}})
	world.Run(time.Minute)
	if *otherTime == 0 || *otherTime >= maxSharedOutputAge || *ownTime < excessBytes*time.Millisecond {
		t.Errorf("another user's read started after %v and the slow user's after %v, expected less than maxSharedOutputAge and at least 5s", *otherTime, *ownTime)
	}
}
