package resp

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"holloway.example/rootcast/client"
)

// stopGateway has the effect of Gateway.Close on c, and prepares c for serve and close.
func stopGateway(t *testing.T, c *connection) {
	c.stopAborting, c.stopEndingInput = func() bool { return false }, func() bool { return false }
	c.gateway.connectionCounts = map[uint32]int{c.user.uid: 1}
	c.gateway.goroutines.Add(1)
	c.socket.descriptor, _ = unix.Dup(c.socket.descriptor) // the test's cleanup closes the original
	if err := testNotifier.Watch(c.socket.descriptor, func(uint32) {}); err != nil {
		t.Fatal(err)
	}
	c.socket.writable, c.socket.mayHaveInput = make(chan struct{}, 1), true
	c.gateway.lifetime, c.gateway.cancel = context.WithCancel(t.Context())
	c.gateway.cancel()
	c.stopServing()
}

func TestStopAnswersInputAndWaitsForClientRead(t *testing.T) {
	for _, isRead := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c, clientDescriptor, _ := openBlockedConnection(t)
			c.tryStartCommit()
			c.socket.tryWrite([]byte(":1\r\n"))
			sendText(t, clientDescriptor, "PING\n")
			stopGateway(t, c)
			go c.serve()
			synctest.Wait()
			sendText(t, clientDescriptor, "PING\n") // EPIPE after a close
			if !isRead {
				time.Sleep(stopDrainTimeout + stopFlushTimeout)
				synctest.Wait()
			} else if replies := readReplies(t, clientDescriptor); replies != ":1 +PONG" {
				t.Errorf("replies = %q, expected :1 +PONG", replies)
			}
			c.socket.handleEvents(unix.EPOLLOUT)
			c.gateway.goroutines.Wait()
		})
	}
}

func TestStopFinishesPipelineBehindSlowWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, clientDescriptor, _ := openBlockedConnection(t)
		sendText(t, clientDescriptor, "PING\n")
		stopGateway(t, c)
		time.Sleep(DefaultTimeout + DefaultTimeout/graceDivisor) // the longest duration of a small write
		if c.lifetime.Err() != nil || c.isInterrupted.Load() {
			t.Error("the commands behind the write were interrupted")
		}
		c.serve()
		if replies := readReplies(t, clientDescriptor); replies != "+PONG" {
			t.Errorf("replies = %q, expected +PONG", replies)
		}
	})
}

func TestInterruptionWaitsForStartedWrite(t *testing.T) {
	c, _, _ := openBlockedConnection(t)
	if err := c.startWrite(); err != nil {
		t.Fatal(err)
	}
	inputEnded := make(chan struct{})
	c.socket.isParked, c.socket.resume = true, func() { close(inputEnded) }
	startTime := time.Now()
	go c.interruptCommands()
	<-inputEnded
	time.Sleep(10 * time.Millisecond) // synctest cannot wait for a goroutine that is blocked on a mutex
	if c.lifetime.Err() != nil && time.Since(startTime) < stopWriteTimeout {
		t.Error("the write was cancelled before stopWriteTimeout")
	}
	c.finishWrite()
	<-c.lifetime.Done()
	if err := c.startWrite(); !client.IsRetryable(err) {
		t.Errorf("startWrite() = %v after the interruption, expected a retryable error", err)
	}
}
