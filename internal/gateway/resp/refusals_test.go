package resp

import (
	"bytes"
	"testing"
	"testing/synctest"
)

func TestQueuedRefusalsShareMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, _, held := openBlockedConnection(t)
		for _, other := range held {
			other.release()
		}
		c.restoreWorkspace()
		c.socket.guard.isArmed.Store(true)
		c.output.queuedBytes = 1 // as if drainQueue were blocked
		c.socket.guard.addUnwrittenBytes(1)
		var expected reply
		for _, refusalCount := range []int{0, 1, 2, 3, maxSharedRefusalCount, maxSharedRefusalCount + 1, 5000} {
			for range refusalCount {
				c.backlog.commandCount++
				c.output.appendError(errBehindFailure)
				expected.appendError(errBehindFailure)
				c.flushIfFull()
			}
			value := make([]byte, refusalCount)
			c.output.appendSharedValue(value, true)
			expected.appendBulk(value)
			c.flushIfFull()
		}
		if c.account.byteCount > maxOverdraftAccountBytes {
			t.Errorf("the replies reserve %d bytes, expected at most %d", c.account.byteCount, maxOverdraftAccountBytes)
		}
		c.flushAll()
		if !bytes.Equal(bytes.Join(c.output.queue, nil), expected.buffer) {
			t.Error("the queued bytes differ from the replies")
		}
	})
}
