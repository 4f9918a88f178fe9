package resp

import (
	"net"
	"testing"
	"testing/synctest"

	"golang.org/x/sys/unix"
)

func TestCommitProtectsOnlyItsOwnPipeline(t *testing.T) {
	for _, test := range []struct {
		name                     string
		isSentEarly, isReplyRead bool
		expected                 bool
	}{
		{name: "input after the reply was read", isReplyRead: true},
		{name: "input before the reply was read", expected: true},
		{name: "input before the reply was written", isSentEarly: true, isReplyRead: true, expected: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			c, clientDescriptor, _ := openBlockedConnection(t)
			transfer := func(isSelected bool, call func(int, []byte) (int, error)) {
				if !isSelected {
					return
				}
				if _, err := call(clientDescriptor, []byte("PING\r\n")); err != nil {
					t.Fatal(err)
				}
			}
			c.restoreWorkspace()
			c.tryStartCommit()
			transfer(test.isSentEarly, unix.Write)
			c.output.appendStatus("OK")
			c.output.flush()
			transfer(test.isReplyRead, unix.Read)
			transfer(!test.isSentEarly, unix.Write)
			c.serveInput()
			if actual := c.account.hasCommitted.Load(); actual != test.expected || c.socket.guard.isArmed.Load() {
				t.Errorf("%s: hasCommitted = %t, expected %t and a disarmed guard", test.name, actual, test.expected)
			}
		})
	}
}

func TestTransactionQueuedBehindFailureContinuesPipeline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, clientDescriptor, _ := openBlockedConnection(t)
		c.socket.guard.isArmed.Store(true)
		c.socket.guard.hasPipelinedInput = true
		for _, commands := range []string{"MULTI\nSET ready 1\n", "PING\n"} {
			servePipeline(t, c, clientDescriptor, []byte(commands), minBufferBytes)
		}
		if !c.socket.guard.isArmed.Load() {
			t.Fatal("the guard is disarmed before EXEC")
		}
		if replies := servePipeline(t, c, clientDescriptor, []byte("EXEC\n"), minBufferBytes); replies != "-TRYAGAIN" {
			t.Errorf("EXEC returned %q, expected -TRYAGAIN", replies)
		}
	})
}

func TestInputAfterQueuedReplyIsReadDisarmsGuard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, clientDescriptor, _ := openBlockedConnection(t)
		c.restoreWorkspace()
		c.socket.guard.isArmed.Store(true)
		segments := net.Buffers{[]byte("+OK\r\n")}
		costBytes, _ := c.output.measureQueueCost(segments)
		if err := unix.SetNonblock(clientDescriptor, false); err != nil || !c.output.reservation.tryGrowTo(costBytes) {
			t.Fatalf("SetNonblock returned %v, or %d bytes were not reserved", err, costBytes)
		}
		c.gateway.memory.mutex.Lock() // blocks drainQueue after its write
		c.output.tryQueue(segments)
		readReplies(t, clientDescriptor)
		sendText(t, clientDescriptor, "PING\n")
		c.readInput()
		c.gateway.memory.mutex.Unlock()
		c.output.waitUntilDrained()
		if c.socket.guard.isArmed.Load() {
			t.Error("input after the queued reply was read did not disarm the guard")
		}
	})
}

func TestInputBeforeQueuedReplyIsWrittenContinuesPipeline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, clientDescriptor, _ := openBlockedConnection(t)
		c.restoreWorkspace()
		c.socket.guard.isArmed.Store(true)
		c.output.queuedBytes = 1 // as if drainQueue had yet to take the queue
		isQueued := c.output.tryQueue(net.Buffers{[]byte("-TRYAGAIN\r\n")})
		sendText(t, clientDescriptor, "PING\n")
		c.readInput()
		if !isQueued || !c.socket.guard.isArmed.Load() {
			t.Errorf("isQueued = %t, isArmed = %t; expected both", isQueued, c.socket.guard.isArmed.Load())
		}
	})
}
