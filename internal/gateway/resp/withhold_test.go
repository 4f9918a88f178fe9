package resp

import (
	"strings"
	"testing"
	"testing/synctest"

	"holloway.example/rootcast/client"
)

// readOnce is the read of one iteration of an event loop.
func readOnce(c *connection, clientDescriptor int) string {
	output, _ := readOutput(clientDescriptor)
	serveSocket(c)
	c.output.waitUntilDrained()
	return output
}

func TestRepliesFollowProbesWithoutLargeWrite(t *testing.T) {
	largeWrite := "PING" + strings.Repeat(" ", minInterruptedWriteBytes) + "\n"
	for _, libraryName := range []string{"redis-py", "node-redis"} {
		for write, expectedReadCount := range map[string]int{"": 4, "PING\n": 4, largeWrite: 6} {
			synctest.Test(t, func(t *testing.T) {
				c, clientDescriptor := openNamedConnection(t, libraryName)
				serveStream(t, c, clientDescriptor, []byte(failingCommand+"SET a 1\n"), 1<<20)
				replies, readCount := "", 0
				for ; !strings.Contains(replies, "\r") && readCount < 10; readCount++ {
					output, _ := readOutput(clientDescriptor)
					if replies += output; readCount == 1 && write != "" {
						sendText(t, clientDescriptor, write)
					}
					serveSocket(c)
					c.output.waitUntilDrained()
				}
				if readCount != expectedReadCount || strings.Count(replies, "-TRYAGAIN") != 2 || strings.HasSuffix(replies, "+PONG\r\n") != (write != "") {
					t.Errorf("%s with a write of %d bytes: read %d gave %q, expected all replies at read %d", libraryName, len(write), readCount, replies, expectedReadCount)
				}
				requireReplies(t, c, clientDescriptor, "PING\n", "+PONG")
				if err := c.checkGuard(); err != nil || c.account.byteCount != 0 {
					t.Errorf("%s: the retry got %v, with %d bytes reserved", libraryName, err, c.account.byteCount)
				}
			})
		}
	}
}

func TestWithheldRepliesKeepTheirOrderWithoutMemory(t *testing.T) {
	for _, hasMemory := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c, clientDescriptor, held := openBlockedConnection(t)
			if hasMemory {
				held[0].release()
			}
			value, expected := []byte(strings.Repeat("v", maxUnreservedWithheldBytes)+"w"), reply{}
			c.output.withheld.isActive = true
			for _, value := range [][]byte{nil, value, value, nil, value} {
				expected.appendValue(value, value != nil)
				c.output.appendSharedValue(value, value != nil)
				c.output.flush()
			}
			c.isEvicted.Store(true)
			c.discardIfEvicted()
			c.output.waitUntilDrained()
			if withheld := string(c.output.withheld.data); withheld != "w\r\n" || c.account.byteCount != 0 {
				t.Errorf("hasMemory = %t: %q is withheld after an eviction, with %d bytes reserved", hasMemory, withheld, c.account.byteCount)
			}
			var output string
			for range 1 + requiredProbeCount {
				output += readOnce(c, clientDescriptor)
			}
			if output != string(expected.buffer) {
				t.Errorf("hasMemory = %t: output = %q, expected %q", hasMemory, output, expected.buffer)
			}
		})
	}
}

func TestUnnamedClientGetsFinalReplyAfterProbes(t *testing.T) {
	largeWrite := "PING" + strings.Repeat(" ", minInterruptedWriteBytes) + "\n"
	for _, test := range []struct {
		name                                    string
		isEvicted, sendsMore                    bool
		expectedReadCount, expectedRefusalCount int
	}{
		{"no unsent command", false, false, 4, 21},
		{"eviction", true, false, 4, 1},
		{"unsent commands", false, true, 6, 21},
	} {
		synctest.Test(t, func(t *testing.T) {
			c, clientDescriptor, held := openBlockedConnection(t)
			held[0].release()
			c.libraryName = ""
			// The failure follows the read of the first half of the input.
			sendText(t, clientDescriptor, strings.Repeat("SET a "+strings.Repeat("1", minInterruptedWriteBytes/40)+"\n", 20))
			c.restoreWorkspace()
			c.burst.byteCount = minInterruptedWriteBytes / 2
			c.replyWithError(client.ErrUnavailable)
			for c.state != stateEnded {
				c.serveInput()
			}
			c.releaseWorkspace()
			replies, readCount, hasEnded := "", 0, false
			for ; !hasEnded && readCount < 10; readCount++ {
				if len(replies) > readCount {
					t.Fatalf("%s: %d reads gave %q, expected one probe for each", test.name, readCount, replies)
				}
				var output string
				output, hasEnded = readOutput(clientDescriptor)
				if replies += output; readCount == 1 && test.sendsMore {
					sendText(t, clientDescriptor, largeWrite)
				}
				c.isEvicted.Store(test.isEvicted)
				serveSocket(c)
				synctest.Wait() // a goroutine writes the final reply
			}
			if readCount != test.expectedReadCount || strings.Count(replies, "-TRYAGAIN") != test.expectedRefusalCount ||
				!strings.Contains(replies, "\r\n*1\r ?reconnect") || c.account.byteCount != 0 {
				t.Errorf("%s: %d reads gave %q, with %d bytes reserved; expected %d reads and %d refusals",
					test.name, readCount, replies, c.account.byteCount, test.expectedReadCount, test.expectedRefusalCount)
			}
		})
	}
}
