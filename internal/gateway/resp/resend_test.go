package resp

import (
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"
)

var tracedSteps = []*step{{kind: stepGet, keys: []string{"state"}}, {kind: stepAdd, keys: []string{"first"}, delta: 1}}

// openTracedConnection returns a connection that has committed tracedSteps, and has then worked for duration.
func openTracedConnection(t *testing.T, duration time.Duration) (c *connection, clientDescriptor int) {
	c, clientDescriptor, _ = openBlockedConnection(t)
	c.trace.startClock()
	c.traceFirstWrite(tracedSteps)
	c.tryStartCommit()
	time.Sleep(duration)
	return c, clientDescriptor
}

func TestOnlyRepetitionOfSlowAbandonedPipelineIsResend(t *testing.T) {
	for name, test := range map[string]struct {
		savedDuration, delay    time.Duration
		processID               int32
		hasAllReplies, expected bool
	}{
		"resend":           {expected: true},
		"late resend":      {delay: resendWindow - time.Millisecond, expected: true},
		"after the window": {delay: resendWindow + time.Millisecond},
		"fast pipeline":    {savedDuration: time.Millisecond},
		"other process":    {processID: 1},
		"all replies read": {hasAllReplies: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			original, _ := openTracedConnection(t, minSlowPipelineDuration-test.savedDuration)
			original.trace.stopClock()
			time.Sleep(time.Hour) // the connection is parked
			original.socket.handleEvents(unix.EPOLLHUP)
			if test.hasAllReplies {
				original.finishTrace(false)
			}
			time.Sleep(test.delay)
			c := original.gateway.newConnection(&socket{processID: test.processID}, original.user, 2)
			if c.detectResend(tracedSteps); c.isResend != test.expected {
				t.Errorf("%s: isResend = %t, expected %t", name, c.isResend, test.expected)
			}
		})
	}
}

func TestEveryWriteOfResendHasUnknownOutcome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		original, originalDescriptor := openTracedConnection(t, minSlowPipelineDuration)
		// The gateway reads this input before it gets the event of the hangup.
		sendText(t, originalDescriptor, "PING\n")
		if err := unix.Shutdown(originalDescriptor, unix.SHUT_RDWR); err != nil {
			t.Fatal(err)
		}
		serveSocket(original)
		c, clientDescriptor, _ := openBlockedConnection(t)
		c.gateway = original.gateway
		replies := servePipeline(t, c, clientDescriptor, []byte("INCR first\nPING\nINCR count\nROOTCAST.BARRIER name 0 1 1\n"), minBufferBytes)
		if expected := "-OUTCOMEUNKNOWN +PONG -OUTCOMEUNKNOWN -OUTCOMEUNKNOWN"; replies != expected {
			t.Errorf("replies = %q, expected %q", replies, expected)
		}
		servePipeline(t, c, clientDescriptor, []byte("PING\n"), minBufferBytes)
		if err := c.checkGuard(); err != nil {
			t.Errorf("the next pipeline's writes get %v", err)
		}
	})
}

func TestCloseKeepsMarkOnlyIfRepliesAreLost(t *testing.T) {
	for _, isReplyRead := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c, clientDescriptor := openTracedConnection(t, minSlowPipelineDuration)
			c.socket.tryWrite([]byte(":1\r\n"))
			if isReplyRead {
				readReplies(t, clientDescriptor)
			}
			// This closes the client's socket, and leaves a descriptor for the cleanup.
			if err := unix.Dup3(c.socket.descriptor, clientDescriptor, unix.O_CLOEXEC); err != nil {
				t.Fatal(err)
			}
			serveSocket(c)
			c.finishTrace(c.hasPartialCommand())
			if _, isMarked := c.gateway.abandonedWrites.Load(c.trace.firstWriteHash); isMarked == isReplyRead {
				t.Errorf("isReplyRead = %t: isMarked = %t", isReplyRead, isMarked)
			}
		})
	}
}
