package resp

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"
)

// openFailedConnection returns a connection whose next input belongs to a failed pipeline.
func openFailedConnection(t *testing.T) (c *connection, clientDescriptor int) {
	c, clientDescriptor, _ = openBlockedConnection(t)
	c.socket.guard.isArmed.Store(true)
	c.socket.guard.hasPipelinedInput = true
	return c, clientDescriptor
}

// fillSocket sends a SET with valueBytes in each write, until the socket is full.
func fillSocket(clientDescriptor, valueBytes int) (commandCount int) {
	for command := []byte("SET key " + strings.Repeat("v", valueBytes) + "\n"); ; commandCount++ {
		if _, err := unix.Write(clientDescriptor, command); err != nil {
			return commandCount
		}
	}
}

// drainReplies reads until the connection writes nothing more without a timer.
func drainReplies(c *connection, clientDescriptor int) (lineCount int) {
	for replies := make([]byte, 1<<20); ; {
		serveSocket(c)
		byteCount, err := unix.Read(clientDescriptor, replies)
		if err != nil {
			return lineCount
		}
		lineCount += strings.Count(string(replies[:byteCount]), "\n")
	}
}

func TestRestOfPipelineBehindFullSocketIsRefused(t *testing.T) {
	for valueBytes := 1; valueBytes < 20_000; valueBytes += 1 + valueBytes/8 {
		for _, isRetry := range []bool{false, true} {
			synctest.Test(t, func(t *testing.T) {
				c, clientDescriptor := openFailedConnection(t)
				commandCount := fillSocket(clientDescriptor, valueBytes)
				serveSocket(c)
				time.Sleep(time.Hour) // the client's event loop is busy
				replyCount := drainReplies(c, clientDescriptor)
				time.Sleep(senderResumeTimeout - time.Millisecond)
				if isRetry {
					time.Sleep(time.Millisecond)
				}
				replyCount += drainReplies(c, clientDescriptor)
				serveStream(t, c, clientDescriptor, []byte("PING\n"), minBufferBytes)
				if isArmed := c.socket.guard.isArmed.Load(); isArmed == isRetry || (replyCount == commandCount) != isRetry {
					t.Errorf("valueBytes = %d, isRetry = %t: isArmed = %t after %d of %d replies", valueBytes, isRetry, isArmed, replyCount, commandCount)
				}
			})
		}
	}
}

// redis-cli --pipe reads after every 128 KiB, even if the socket was never full.
func TestPipelineWithPeriodicReadsStaysRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, clientDescriptor := openFailedConnection(t)
		command := "SET key " + strings.Repeat("v", 4087) + "\n"
		for range 3 {
			serveStream(t, c, clientDescriptor, []byte(strings.Repeat(command, 33)), len(command))
			drainReplies(c, clientDescriptor)
			serveStream(t, c, clientDescriptor, []byte("PING\n"), minBufferBytes)
			if !c.socket.guard.isArmed.Load() {
				t.Fatal("the input after a read disarmed the guard")
			}
		}
	})
}

func TestSteadyTrafficEndsFailedPipeline(t *testing.T) {
	const interval = 100 * time.Millisecond
	for commandCount, expected := range map[int]time.Duration{100: 2 * interval, 1000: DefaultTimeout + interval} {
		synctest.Test(t, func(t *testing.T) {
			c, clientDescriptor := openFailedConnection(t)
			startTime := time.Now()
			fillSocket(clientDescriptor, 1)
			for drainReplies(c, clientDescriptor); c.socket.guard.isArmed.Load() && time.Since(startTime) <= expected; drainReplies(c, clientDescriptor) {
				time.Sleep(interval)
				sendText(t, clientDescriptor, strings.Repeat("PING\n", commandCount))
			}
			if elapsed := time.Since(startTime); elapsed != expected {
				t.Errorf("commandCount = %d: the guard was armed for %s, expected %s", commandCount, elapsed, expected)
			}
		})
	}
}

func TestWaitForBlockedSenderFitsClientTimeout(t *testing.T) {
	const timeout = 800 * time.Millisecond
	for libraryName, expected := range map[string]time.Duration{"go-redis(,go1.26)": 0, "": timeout / 16, "redis-py": timeout / 16} {
		synctest.Test(t, func(t *testing.T) {
			c, clientDescriptor := openFailedConnection(t)
			c.libraryName, c.gateway.options.Timeout = libraryName, timeout
			resumed, startTime := make(chan struct{}), time.Now()
			c.socket.resume = func() { close(resumed) }
			missingCount := fillSocket(clientDescriptor, 1) - drainReplies(c, clientDescriptor)
			if missingCount > 0 && c.socket.tryPark() {
				<-resumed
				missingCount -= drainReplies(c, clientDescriptor)
			}
			if elapsed := time.Since(startTime); elapsed != expected || missingCount != 0 {
				t.Errorf("libraryName = %q: %d replies are missing after %s, expected none after %s", libraryName, missingCount, elapsed, expected)
			}
		})
	}
}

// An event loop sends directly after its read, and computes before the next one.
func TestOnlyFullSocketProlongsFailurePastEstimateTimeout(t *testing.T) {
	const interval = 100 * time.Millisecond
	for _, test := range []struct {
		libraryName     string
		valueBytes      int
		isArmedExpected bool
	}{{"ioredis", 1, false}, {"ioredis", 500, false}, {"ioredis", 700, true}, {"", 700, false}} {
		synctest.Test(t, func(t *testing.T) {
			c, clientDescriptor := openFailedConnection(t)
			c.libraryName = test.libraryName
			for elapsed := time.Duration(0); elapsed < DefaultTimeout+5*interval; elapsed += interval {
				_, _ = unix.Read(clientDescriptor, make([]byte, 1<<20))
				sendText(t, clientDescriptor, strings.Repeat("PING"+strings.Repeat(" ", test.valueBytes)+"\n", 200))
				serveSocket(c)
				if elapsed < DefaultTimeout && !c.socket.guard.isArmed.Load() {
					t.Fatalf("%+v: the guard was disarmed after %s", test, elapsed)
				}
				time.Sleep(interval)
			}
			if isArmed := c.socket.guard.isArmed.Load(); isArmed != test.isArmedExpected {
				t.Errorf("%+v: isArmed = %t", test, isArmed)
			}
		})
	}
}

func TestTimeoutOfLargeCommandIsNotHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, clientDescriptor, _ := openBlockedConnection(t)
		c.libraryName = "redis-py"
		serveStream(t, c, clientDescriptor, encodeCommands([]string{"APPEND", "log", strings.Repeat("v", 2_500_000)}), standardBufferBytes)
		if replyCount := drainReplies(c, clientDescriptor); replyCount != 1 {
			t.Errorf("replyCount = %d directly after the timeout, expected 1", replyCount)
		}
	})
}
