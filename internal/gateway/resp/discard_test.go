package resp

import (
	"bytes"
	"errors"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/platform/transport"
)

const inputTestTimeout = 4 * time.Second

// testNotifier starts outside any synctest bubble, whose clock its goroutine would stop. The tests ignore its events.
var testNotifier, errTestNotifier = transport.NewNotifier()

// openBlockedConnection returns a connection without a broker, its client's descriptor, and the reservations that fill the pool.
func openBlockedConnection(t *testing.T) (c *connection, clientDescriptor int, held []*reservation) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM, 0)
	if err := errors.Join(err, errTestNotifier); err != nil {
		t.Fatal(err)
	}
	for _, descriptor := range descriptors {
		t.Cleanup(func() { _ = unix.Close(descriptor) })
		if err := unix.SetNonblock(descriptor, true); err != nil {
			t.Fatal(err)
		}
	}
	if err := testNotifier.Watch(descriptors[0], func(uint32) {}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { time.Sleep(stallCheckInterval) }) // ends the stall checks
	g := &Gateway{options: Options{Timeout: inputTestTimeout}, lifetime: t.Context(), memory: newTestPool()}
	for _, byteCount := range []int{largeReservationBytes, poolBytes/2 - 1} {
		other, _ := reserveBytes(t, g.memory, byteCount)
		held = append(held, other)
	}
	c = g.newConnection(&socket{descriptor: descriptors[0], notifier: testNotifier}, &user{}, 1)
	c.account.clientWaitCount.Store(0) // as in serve
	c.libraryName = "go-redis"         // a failure does not end its connection
	t.Cleanup(c.socket.guard.order.stopRecording)
	t.Cleanup(func() { // as in socket.close: a later abort must not shut down a reused descriptor
		c.socket.mutex.Lock()
		defer c.socket.mutex.Unlock()
		c.socket.isClosed = true
	})
	return c, descriptors[1], held
}

// servePipeline is serveStream and then readReplies.
func servePipeline(t *testing.T, c *connection, clientDescriptor int, stream []byte, chunkBytes int) string {
	serveStream(t, c, clientDescriptor, stream, chunkBytes)
	return readReplies(t, clientDescriptor)
}

// serveStream sends stream in writes of at most chunkBytes, and serves each.
func serveStream(t *testing.T, c *connection, clientDescriptor int, stream []byte, chunkBytes int) {
	for len(stream) > 0 && !c.isClosing {
		stream = stream[sendText(t, clientDescriptor, string(stream[:min(chunkBytes, len(stream))])):]
		serveSocket(c)
	}
}

func sendText(t *testing.T, clientDescriptor int, text string) (byteCount int) {
	byteCount, err := unix.Write(clientDescriptor, []byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return byteCount
}

// serveSocket serves the input that the socket holds.
func serveSocket(c *connection) {
	c.restoreWorkspace()
	for c.socket.mayHaveInput = true; c.socket.mayHaveInput && !c.isClosing; {
		c.serveInput()
	}
	if c.isClosing {
		c.endReplies() // as in close
	}
	c.releaseWorkspace()
}

// readReplies returns the first word of each unread reply.
func readReplies(t *testing.T, clientDescriptor int) string {
	replies := make([]byte, 4096)
	byteCount, err := unix.Read(clientDescriptor, replies)
	if err != nil {
		t.Fatal(err)
	}
	return strings.Join(regexp.MustCompile(`(?m)^\S+`).FindAllString(string(replies[:byteCount]), -1), " ")
}

func TestCommandWithoutMemoryIsDiscardedWithinTimeout(t *testing.T) {
	value, ping := strings.Repeat("PING\r\n", 12_000), []string{"PING"}
	largeSet := []string{"MSET", "a", value, "b", "", "c", "*1\r\n$4\r\nQUIT\r\n"}
	for name, test := range map[string]struct {
		stream   []byte
		expected string
	}{
		"pipeline":    {encodeCommands(ping, largeSet, largeSet, []string{"INCR", "a"}, ping), "+PONG -TRYAGAIN -TRYAGAIN -TRYAGAIN +PONG"},
		"transaction": {encodeCommands([]string{"MULTI"}, largeSet, []string{"EXEC"}, ping), "+OK -TRYAGAIN -EXECABORT +PONG"},
		"inline":      {[]byte("ECHO " + strings.Repeat("v", maxInlineCommandBytes-5) + "\nPING\n"), "-TRYAGAIN +PONG"},
		"malformed":   {[]byte("*2\r\n$4\r\nECHO\r\n$72000\r\n" + value + "..PING\r\n"), "-ERR"},
	} {
		for _, chunkBytes := range []int{1, 4099, len(test.stream)} {
			synctest.Test(t, func(t *testing.T) {
				c, clientDescriptor, _ := openBlockedConnection(t)
				startTime := time.Now()
				replies := servePipeline(t, c, clientDescriptor, test.stream, chunkBytes)
				if elapsed := time.Since(startTime); replies != test.expected || elapsed > inputTestTimeout+inputTestTimeout/graceDivisor {
					t.Errorf("%s in writes of %d bytes: replies = %q after %s, expected %q within one timeout", name, chunkBytes, replies, elapsed, test.expected)
				}
				if c.isClosing != (name == "malformed") || c.account.byteCount != 0 {
					t.Errorf("%s in writes of %d bytes: isClosing = %t with %d bytes reserved", name, chunkBytes, c.isClosing, c.account.byteCount)
				}
			})
		}
	}
}

func TestDiscardedCommandArmsGuardUntilReplyIsRead(t *testing.T) {
	for _, test := range []struct {
		pause        time.Duration
		hasCommitted bool
	}{{0, false}, {0, true}, {time.Hour, false}, {time.Hour, true}} {
		synctest.Test(t, func(t *testing.T) {
			c, clientDescriptor, _ := openBlockedConnection(t)
			guard := &c.socket.guard
			c.account.hasCommitted.Store(test.hasCommitted)
			guard.hasPipelinedInput = test.hasCommitted // the command is in the commit's pipeline
			serveStream(t, c, clientDescriptor, encodeCommands([]string{"SET", "data", strings.Repeat("v", 72_000)}), standardBufferBytes)
			time.Sleep(test.pause)
			serveSocket(c) // a wakeup without input
			sendText(t, clientDescriptor, "PING\n")
			refusal := readReplies(t, clientDescriptor)
			serveSocket(c)
			replies := refusal + " " + readReplies(t, clientDescriptor)
			if replies != "-TRYAGAIN +PONG" || !guard.isArmed.Load() || c.account.hasCommitted.Load() != test.hasCommitted {
				t.Errorf("%+v, input before the refusal was read: replies = %q, isArmed = %t, hasCommitted = %t", test, replies, guard.isArmed.Load(), c.account.hasCommitted.Load())
			}
			servePipeline(t, c, clientDescriptor, []byte("PING\n"), minBufferBytes)
			for field, isSet := range map[string]bool{
				"isArmed":           guard.isArmed.Load(),
				"isRecording":       guard.order.isRecording,
				"hasCommitted":      c.account.hasCommitted.Load(),
				"waitBudget.isUsed": c.account.waitBudget.isUsed.Load(),
				"pipelineDeadline":  !c.timeout.pipelineDeadline.IsZero(),
			} {
				if isSet {
					t.Errorf("%+v: input after the last reply was read did not reset %s", test, field)
				}
			}
		})
	}
}

func TestRestOfDiscardedCommandContinuesPipeline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, clientDescriptor, _ := openBlockedConnection(t)
		c.tryStartCommit()
		c.socket.guard.hasPipelinedInput = true
		stream := encodeCommands([]string{"SET", "data", strings.Repeat("v", 72_000)})
		if replies := servePipeline(t, c, clientDescriptor, stream, standardBufferBytes); replies != "-TRYAGAIN" || !c.account.hasCommitted.Load() {
			t.Errorf("replies = %q, hasCommitted = %t; expected -TRYAGAIN and true", replies, c.account.hasCommitted.Load())
		}
	})
}

func TestBarrierCountsAsCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, clientDescriptor, _ := openBlockedConnection(t)
		// A half-close ends the barrier before it needs a broker.
		if err := unix.Shutdown(clientDescriptor, unix.SHUT_WR); err != nil {
			t.Fatal(err)
		}
		c.restoreWorkspace()
		err := c.runBarrier(bytes.Fields([]byte("name 0 2 1000")))
		if !errors.Is(err, client.ErrClosed) || !c.account.hasCommitted.Load() {
			t.Errorf("error = %v, hasCommitted = %t; expected ErrClosed and true", err, c.account.hasCommitted.Load())
		}
	})
}

func TestWaitForInputMemoryCountsTowardItsCommandOnly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const memoryWait = 3 * time.Second
		c, _, held := openBlockedConnection(t)
		time.AfterFunc(memoryWait, held[0].release)
		for _, totalBytes := range []int{poolBytes, 2 * poolBytes} {
			if err := c.reserveInput(totalBytes); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Minute) // the client's transfer does not count
		}
		for _, expected := range []time.Duration{inputTestTimeout - memoryWait, inputTestTimeout} {
			c.startTimeout()
			if remaining := time.Until(c.timeout.deadline); remaining != expected {
				t.Errorf("the command's timeout is %s, expected %s", remaining, expected)
			}
		}
	})
}
