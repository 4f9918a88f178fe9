package resp

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyGoRedisPipelineWithWriteSharesOneTimeout(t *testing.T) {
	const elapsed, goRedis = 3 * time.Second, "go-redis(,go1.26)"
	for name, test := range map[string]struct {
		libraryName                                  string
		isReadOnly, isBlocking, isStreaming, isTimed bool
	}{
		"go-redis":         {libraryName: goRedis, isTimed: true},
		"other client":     {libraryName: "redis-py"},
		"no write":         {libraryName: goRedis, isReadOnly: true},
		"blocking command": {libraryName: goRedis, isBlocking: true},
		"streaming client": {libraryName: goRedis, isStreaming: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			c, clientDescriptor, _ := openBlockedConnection(t)
			servePipeline(t, c, clientDescriptor, []byte("CLIENT SETINFO LIB-NAME "+test.libraryName+"\n"), minBufferBytes)
			serveStream(t, c, clientDescriptor, []byte("PING\n"), minBufferBytes)
			c.account.hasCommitted.Store(!test.isReadOnly)
			c.restoreWorkspace()
			sendText(t, clientDescriptor, "PING\n")
			for range 2 {
				c.output.appendStatus("OK")
				c.output.flush()
				readReplies(t, clientDescriptor)
			}
			if test.isStreaming {
				sendText(t, clientDescriptor, "PING\n")
			}
			if test.isBlocking {
				_ = c.runBlocking(time.Hour, 0, func(context.Context) error { time.Sleep(elapsed); return nil })
			} else {
				time.Sleep(elapsed)
			}
			serveSocket(c)
			if remaining := time.Until(c.timeout.deadline); (remaining == inputTestTimeout-elapsed) != test.isTimed {
				t.Errorf("%s: the last command's timeout is %s, expected isTimed = %t", name, remaining, test.isTimed)
			}
			time.Sleep(inputTestTimeout - elapsed)
			if err := c.admitWrite(); (err != nil) != test.isTimed {
				t.Errorf("%s: admitWrite returned %v after %s, expected isTimed = %t", name, err, inputTestTimeout, test.isTimed)
			}
		})
	}
}
