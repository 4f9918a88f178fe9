package client

import (
	"errors"
	"sync/atomic"
	"time"

	"holloway.example/rootcast/internal/wire"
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
// connection, which runs only while calls are pending. It counts ticks and not
// time, so a pause of the client's own process does not look like a silent broker.
type watchdog struct {
	hasActivity atomic.Bool // since the last tick

	// Guarded by connection.mutex.
	timer       *time.Timer
	isRunning   bool
	tick        uint64
	silentTicks int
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
	for _, call := range c.pending {
		if w.tick > call.expiryTick {
			c.failCall(call.id, errReplyOverdue)
			c.interruptReader() // its caller may be the reader
		}
	}
	// Without a fallback there is nothing to gain from a keepalive or a new connection.
	if w.hasActivity.Swap(false) || !c.endpoint.hasFallback {
		w.silentTicks = 0
	} else if len(c.pending) > 0 || w.silentTicks > 0 {
		w.silentTicks++
	}
	if w.silentTicks == maxSilentTicks {
		c.mutex.Unlock()
		c.Close(errBrokerSilent)
		return
	}
	if w.silentTicks == 1 && !c.isClosed.Load() {
		c.queueRequest(&wire.Read{Timeout: watchdogInterval}) // an eventual read of no keys
		if c.takeReaderRole() {
			go c.readUntilIdle()
		}
	}
	w.isRunning = len(c.pending) > 0 || w.silentTicks > 0
	if w.isRunning {
		w.timer.Reset(watchdogInterval)
	}
	c.flushAndUnlock()
}
