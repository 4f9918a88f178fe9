package client

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"holloway.example/rootcast/internal/model/wire"
)

const (
	watchdogInterval = 400 * time.Millisecond
	// maxSilentTicks is how many consecutive intervals without activity close a
	// connection that has a fallback. A keepalive is sent after the first.
	maxSilentTicks = 3
	// replyMarginTicks is how long after a request's Timeout its reply is awaited.
	replyMarginTicks = 4
)

var (
	errBrokerSilent = errors.New("the broker did not answer a keepalive request")
	errReplyOverdue = errors.New("the request's timeout passed")
)

// watchdog detects a paused broker and overdue replies with one timer a
// connection, which runs only while a reply is due. It counts ticks and not
// time, so a pause of the client's own process does not look like a silent broker.
type watchdog struct {
	hasActivity atomic.Bool // since the last tick

	// Guarded by connection.mutex.
	timer       *time.Timer
	isRunning   bool
	tick        uint64
	silentTicks int
	// isKeepaliveDue is set while another connection to the endpoint relies on this one to detect a pause.
	isKeepaliveDue bool
}

func (w *watchdog) recordActivity() {
	if !w.hasActivity.Load() {
		w.hasActivity.Store(true)
	}
}

// watchRequest starts the timer and returns the tick at which the reply is overdue. The caller holds mutex.
func (c *connection) watchRequest(timeout time.Duration) uint64 {
	w := &c.watchdog
	if w.timer == nil {
		w.timer = time.AfterFunc(watchdogInterval, c.checkLiveness)
	} else if !w.isRunning {
		w.timer.Reset(watchdogInterval)
	}
	w.isRunning = true
	return w.tick + uint64(timeout/watchdogInterval) + replyMarginTicks
}

func (c *connection) checkLiveness() {
	w := &c.watchdog
	c.mutex.Lock()
	w.tick++
	hasLargeCall := false
	for _, call := range c.pending {
		hasLargeCall = hasLargeCall || call.costBytes > wire.MaxSmallCommitBytes
		if w.tick > call.expiryTick {
			c.failCall(call.id, errReplyOverdue)
			c.interruptReader() // its caller may be the reader
		}
	}
	// Without a fallback there is nothing to gain from a keepalive or a new connection.
	if w.hasActivity.Swap(false) || !c.endpoint.hasFallback {
		w.silentTicks = 0
	} else if c.isAwaitingBroker() {
		w.silentTicks, w.isKeepaliveDue = w.silentTicks+1, false
	}
	if w.silentTicks == maxSilentTicks {
		c.mutex.Unlock()
		c.endpoint.recordSilence()
		c.Close(errBrokerSilent)
		return
	}
	isKeepaliveSent := w.silentTicks == 1 && !c.isClosed.Load()
	if isKeepaliveSent {
		c.queueRequest(&wire.Read{Timeout: watchdogInterval}) // an eventual read of no keys
		if c.takeReaderRole() {
			go c.readUntilIdle()
		}
	}
	w.isRunning = len(c.pending) > 0 || c.isAwaitingBroker()
	if w.isRunning {
		w.timer.Reset(watchdogInterval)
	}
	c.flushAndUnlock()
	if isKeepaliveSent && hasLargeCall {
		// A broker stops reading at a large request while it forwards another, and the keepalive is behind it.
		c.endpoint.joinProbe()
	}
}

// isAwaitingBroker reports whether silence counts against the broker. The requests of
// abandoned calls count too, so that no call's deadline matters. The caller holds mutex.
func (c *connection) isAwaitingBroker() bool {
	w := &c.watchdog
	return c.endpoint.hasFallback && !c.isClosed.Load() && (c.unansweredCount > 0 || w.isKeepaliveDue || w.silentTicks > 0)
}

// recordSilence makes later calls start at the next endpoint.
func (e *endpoint) recordSilence() {
	if e.hasFallback {
		e.client.core.PreferredIndex.CompareAndSwap(e.index, (e.index+1)%int32(len(e.client.endpoints)))
		e.silenceCount.Add(1)
	}
}

// requestLivenessCheck makes silenceCount rise within 1.6 s if the broker is paused.
// It is for a connection that has no watchdog, and that awaits the broker.
func (e *endpoint) requestLivenessCheck() {
	if !e.hasFallback {
		return
	}
	c := e.current.Load()
	if c == nil || c.isClosed.Load() {
		e.joinDial()
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.watchdog.isKeepaliveDue = true
	c.watchRequest(0)
}

// cancelOnSilence calls cancel if the broker is found silent before ctx ends.
func (e *endpoint) cancelOnSilence(ctx context.Context, cancel context.CancelFunc) {
	defer cancel()
	for silenceCount := e.silenceCount.Load(); e.silenceCount.Load() == silenceCount; {
		e.requestLivenessCheck()
		if !e.client.core.Sleep(ctx, sweepInterval) {
			return
		}
	}
}
