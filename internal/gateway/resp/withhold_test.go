package resp

import (
	"strings"
	"testing"
	"testing/synctest"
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
