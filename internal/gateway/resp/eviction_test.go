package resp

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
)

func TestEvictionOfStalledSenderKeepsItsConnection(t *testing.T) {
	largeSet := string(encodeCommands([]string{"MSET", "a", strings.Repeat("v", 72_000), "b", "1"}))
	type evictionTest struct{ before, after, expected string }
	tests := []evictionTest{
		{"MULTI\n" + largeSet, "SET ready 1\nEXEC\nSET done 1\n", "+OK +QUEUED +QUEUED -TRYAGAIN -TRYAGAIN"},
		{"MULTI\n" + largeSet[:70_000], largeSet[70_000:] + "SET ready 1\nEXEC\n", "+OK -TRYAGAIN +QUEUED -TRYAGAIN"},
		{"PING\n", "MULTI\nSET watched 1\nEXEC\n", "+PONG +OK +QUEUED *-1"},
	}
	for offset := len(largeSet) - 20; offset < len(largeSet); offset++ {
		tests = append(tests, evictionTest{largeSet[:offset], largeSet[offset:] + "SET ready 1\nPING\n", "-TRYAGAIN -TRYAGAIN +PONG"})
	}
	for index, test := range slices.Repeat(tests, 2) {
		synctest.Test(t, func(t *testing.T) {
			c, clientDescriptor, held := openBlockedConnection(t)
			held[0].release()
			c.transaction.watches = map[string]watchedKey{"watched": {}}
			serveStream(t, c, clientDescriptor, []byte(test.before), standardBufferBytes)
			if index < len(tests) {
				c.account.evictStalled()
			} else {
				c.account.clientWaitCount.Store(1) // as for a parked connection
				c.account.evictCommand()
			}
			serveSocket(c)
			if c.isClosing || c.account.byteCount != 0 {
				t.Fatalf("test %d: isClosing = %t with %d bytes reserved, expected false and 0", index, c.isClosing, c.account.byteCount)
			}
			if replies := servePipeline(t, c, clientDescriptor, []byte(test.after), standardBufferBytes); replies != test.expected {
				t.Errorf("test %d: replies = %q, expected %q", index, replies, test.expected)
			}
		})
	}
}
