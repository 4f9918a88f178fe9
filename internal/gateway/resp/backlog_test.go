package resp

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestRestOfPipelineBehindFullSocketIsRefused(t *testing.T) {
	command := "SET key " + strings.Repeat("v", 10_000) + "\n"
	for _, isRetry := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c, clientDescriptor, _ := openBlockedConnection(t)
			c.libraryName = "ioredis"
			c.socket.guard.isArmed.Store(true)
			c.socket.guard.hasPipelinedInput = true
			sendText(t, clientDescriptor, strings.Repeat(command, 15))
			served := make(chan struct{})
			go func() {
				defer close(served)
				serveSocket(c)
			}()
			time.Sleep(time.Second) // the client's event loop is busy
			readReplies(t, clientDescriptor)
			if isRetry {
				<-served
				readReplies(t, clientDescriptor)
			}
			sendText(t, clientDescriptor, "PING\n")
			<-served
			serveSocket(c)
			if isArmed := c.socket.guard.isArmed.Load(); isArmed == isRetry {
				t.Errorf("isRetry = %t: isArmed = %t", isRetry, isArmed)
			}
		})
	}
}

func TestWaitForBlockedSenderFitsClientTimeout(t *testing.T) {
	const timeout = 800 * time.Millisecond
	for libraryName, expected := range map[string]time.Duration{"go-redis(,go1.26)": 0, "": 0, "redis-py": timeout / 16} {
		synctest.Test(t, func(t *testing.T) {
			c, _, _ := openBlockedConnection(t)
			c.libraryName, c.gateway.options.Timeout = libraryName, timeout
			c.socket.guard.isArmed.Store(true)
			startTime := time.Now()
			c.waitForBlockedSender(minFullBacklogBytes)
			if elapsed := time.Since(startTime); elapsed != expected {
				t.Errorf("libraryName = %q: the wait took %s, expected %s", libraryName, elapsed, expected)
			}
		})
	}
}
