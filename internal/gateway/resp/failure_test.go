package resp

import (
	"bytes"
	"context"
	"net"
	"strings"
	"testing"
	"testing/synctest"

	"golang.org/x/sys/unix"

	"holloway.example/rootcast/client"
)

// failingCommand fails without a broker, because the test's pool has no memory for its input.
var failingCommand = "ECHO " + strings.Repeat("v", maxInlineCommandBytes-5) + "\n"

// openNamedConnection returns a connection whose client has libraryName. It has no broker, so a write that is not refused panics.
func openNamedConnection(t *testing.T, libraryName string) (c *connection, clientDescriptor int) {
	c, clientDescriptor, _ = openBlockedConnection(t)
	c.libraryName = libraryName
	return c, clientDescriptor
}

// failLoneCommand has the effect of a small command that fails, with no other in flight.
func failLoneCommand(c *connection) {
	c.restoreWorkspace()
	c.burst.commandCount++
	c.replyWithError(client.ErrUnavailable)
	c.finishCommand()
	c.flushReplies()
	c.finishInput()
	c.releaseWorkspace()
}

// readOutput returns all that the socket holds, and whether the end of the stream follows.
func readOutput(clientDescriptor int) (output string, hasEnded bool) {
	for buffer := make([]byte, 1<<20); ; {
		byteCount, err := unix.Read(clientDescriptor, buffer)
		if byteCount <= 0 {
			return output, err == nil
		}
		output += string(buffer[:byteCount])
	}
}

func requireReplies(t *testing.T, c *connection, clientDescriptor int, commands, expected string) {
	t.Helper()
	if replies := servePipeline(t, c, clientDescriptor, []byte(commands), len(commands)); replies != expected {
		t.Fatalf("%.64q gave %q, expected %q", commands, replies, expected)
	}
}

func TestFailedPipelineEndsConnection(t *testing.T) {
	for _, libraryName := range []string{"ioredis", "Lettuce"} {
		synctest.Test(t, func(t *testing.T) {
			c, clientDescriptor := openNamedConnection(t, libraryName)
			requireReplies(t, c, clientDescriptor, "PING\n"+failingCommand+"SET a 1\nGET a\n"+failingCommand+"PING\n",
				"+PONG -TRYAGAIN -TRYAGAIN -TRYAGAIN -TRYAGAIN -TRYAGAIN *1")
			serveStream(t, c, clientDescriptor, []byte(strings.Repeat("SET a 1\n*x\n", 100_000)+failingCommand), standardBufferBytes)
			if output, hasEnded := readOutput(clientDescriptor); output != "" || !hasEnded || c.isClosing || c.account.byteCount != 0 {
				t.Errorf("later input gave %q, hasEnded = %t, isClosing = %t and %d reserved bytes", output, hasEnded, c.isClosing, c.account.byteCount)
			}
		})
	}
}

func TestLoneFailureKeepsConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, clientDescriptor := openNamedConnection(t, "ioredis")
		requireReplies(t, c, clientDescriptor, "PING\nPING\n", "+PONG +PONG")
		for range 3 {
			failLoneCommand(c)
			readReplies(t, clientDescriptor)
			requireReplies(t, c, clientDescriptor, "PING\n", "+PONG")
			if err := c.checkGuard(); err != nil {
				t.Fatalf("checkGuard() = %v after the client read the failure", err)
			}
		}
	})
}

func TestOtherCommandInFlightEndsConnection(t *testing.T) {
	for name, run := range map[string]func(c *connection, send func(string)){
		"input before the failure":  func(c *connection, send func(string)) { send("SET a 1\n"); failLoneCommand(c) },
		"input before its read":     func(c *connection, send func(string)) { failLoneCommand(c); send("SET a 1\n") },
		"incomplete command":        func(c *connection, send func(string)) { send("SET a"); serveSocket(c); failLoneCommand(c) },
		"unread earlier reply":      func(c *connection, send func(string)) { send("PING\n"); serveSocket(c); failLoneCommand(c) },
		"command that fills socket": func(c *connection, send func(string)) { send(failingCommand) },
		"stop": func(c *connection, _ func(string)) {
			c.gateway.lifetime, c.gateway.cancel = context.WithCancel(context.Background())
			c.gateway.cancel()
			failLoneCommand(c)
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			c, clientDescriptor := openNamedConnection(t, "ioredis")
			run(c, func(text string) { sendText(t, clientDescriptor, text) })
			serveSocket(c)
			if output, hasEnded := readOutput(clientDescriptor); !strings.Contains(output, "?reconnect") || !hasEnded {
				t.Errorf("%s: output = %q, hasEnded = %t; expected a failure, the end line and the end", name, output, hasEnded)
			}
		})
	}
}

// A crash can follow any write, so the socket must never hold the failure without the end line.
func TestFinalReplyIsOneWriteBehindAnyQueue(t *testing.T) {
	for unreadBytes := 0; unreadBytes < 600_000; unreadBytes += 7919 {
		synctest.Test(t, func(t *testing.T) {
			c, clientDescriptor, held := openBlockedConnection(t)
			held[0].release()
			held[1].release()
			c.libraryName = "ioredis"
			c.output.queuedBytes, c.output.drained = 1, make(chan struct{}) // as if drainQueue had yet to take the queue
			c.output.tryQueue(net.Buffers{bytes.Repeat([]byte("+"), unreadBytes)})
			sendText(t, clientDescriptor, strings.Repeat("SET a 1\n", 5000))
			c.restoreWorkspace()
			c.replyWithError(client.ErrUnavailable)
			for c.state != stateEnded {
				c.serveInput()
			}
			for unwritten := c.output.queue; len(unwritten) > 0; {
				c.output.writeSegments(&unwritten)
				if output, _ := readOutput(clientDescriptor); strings.Contains(output, "-TRYAGAIN") != strings.Contains(output, "?reconnect") {
					t.Errorf("behind %d bytes, a write ended between the failure and the end line", unreadBytes)
				}
			}
			close(c.output.drained)
			synctest.Wait()
		})
	}
}

func TestEndLineFollowsTransaction(t *testing.T) {
	for last, expected := range map[string]string{"MULTI\nSET a 1\nEXEC\nPING\n": "+OK +QUEUED -TRYAGAIN -TRYAGAIN *1", "UNWATCH\n": "+OK *1"} {
		synctest.Test(t, func(t *testing.T) {
			c, clientDescriptor := openNamedConnection(t, "ioredis")
			c.transaction.watches = map[string]watchedKey{"watched": {}}
			requireReplies(t, c, clientDescriptor, failingCommand+"PING\n", "-TRYAGAIN +PONG")
			requireReplies(t, c, clientDescriptor, "SET a 1\n", "-TRYAGAIN")
			requireReplies(t, c, clientDescriptor, last, expected)
		})
	}
}

func TestCloseDuringTransactionSendsEndLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, clientDescriptor := openNamedConnection(t, "ioredis")
		requireReplies(t, c, clientDescriptor, "MULTI\n"+failingCommand+"QUIT\n", "+OK -TRYAGAIN +OK *1")
	})
}

func TestEndLineHasCRLFOnlyIfItAnswersCommand(t *testing.T) {
	for incomplete, expected := range map[string]bool{"": false, "SET a": true} {
		synctest.Test(t, func(t *testing.T) {
			c, clientDescriptor := openNamedConnection(t, "ioredis")
			serveStream(t, c, clientDescriptor, []byte(failingCommand+"PING\n"+incomplete), 1<<20)
			if output, _ := readOutput(clientDescriptor); strings.HasSuffix(output, "\r\n") != expected || !strings.Contains(output, "?reconnect") {
				t.Errorf("with the incomplete command %q, output = %q", incomplete, output)
			}
		})
	}
}
