package resp

import (
	"bytes"
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"

	"holloway.example/rootcast/client"
)

func TestInputBetweenReadsContinuesPipeline(t *testing.T) {
	for _, test := range []struct {
		valueBytes, firstReadBytes int
	}{{1, len("$1\r\nv\r\n")}, {50_000, 45_000}} {
		synctest.Test(t, func(t *testing.T) {
			c, clientDescriptor, _ := openBlockedConnection(t)
			c.restoreWorkspace()
			c.output.appendBulk(make([]byte, test.valueBytes))
			c.replyWithError(client.ErrBarrierAborted)
			c.flushOrHold()
			_, _ = unix.Read(clientDescriptor, make([]byte, test.firstReadBytes))
			for _, isRetry := range []bool{false, true} {
				sendText(t, clientDescriptor, "PING\n")
				_, _ = unix.Read(clientDescriptor, make([]byte, standardBufferBytes))
				drainReplies(c, clientDescriptor)
				if isArmed := c.socket.guard.isArmed.Load(); isArmed == isRetry {
					t.Errorf("%+v, isRetry = %t: isArmed = %t", test, isRetry, isArmed)
				}
			}
		})
	}
}

func TestRefusalsAreHeldUntilReleaseOrEviction(t *testing.T) {
	for _, isEvicted := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c, clientDescriptor := openFailedConnection(t)
			commandCount, expected := fillSocket(clientDescriptor, 1), 1
			replyCount := drainReplies(c, clientDescriptor)
			if isEvicted {
				c.account.evictStalled()
				replyCount, expected = replyCount+drainReplies(c, clientDescriptor), commandCount-1
			}
			if replyCount != expected || (c.account.byteCount == 0) != isEvicted {
				t.Errorf("isEvicted = %t: %d replies with %d bytes reserved, expected %d replies", isEvicted, replyCount, c.account.byteCount, expected)
			}
			time.Sleep(senderResumeTimeout)
			if replyCount += drainReplies(c, clientDescriptor); replyCount != commandCount || c.account.byteCount != 0 {
				t.Errorf("isEvicted = %t: %d of %d replies after the wait, with %d bytes reserved", isEvicted, replyCount, commandCount, c.account.byteCount)
			}
		})
	}
}

func TestRenewedHoldReleasesOverdueReplies(t *testing.T) {
	const interval, commandCount = 200 * time.Millisecond, 150
	synctest.Test(t, func(t *testing.T) {
		c, clientDescriptor := openFailedConnection(t)
		deadline := time.Now().Add(DefaultTimeout / graceDivisor)
		c.timeout.pipelineDeadline, c.backlog.probeResult = deadline, make(chan error, 1)
		heldCount := 0
		for _, isOutage := range []bool{true, false} {
			if !isOutage {
				c.backlog.probeResult <- nil
			}
			for range 6 {
				sendText(t, clientDescriptor, strings.Repeat("SET key value\n", commandCount))
				heldCount += commandCount - drainReplies(c, clientDescriptor)
				if heldCount < commandCount-1 || time.Now().After(deadline) && heldCount > commandCount+1 {
					t.Fatalf("heldCount = %d at %s from pipelineDeadline", heldCount, time.Since(deadline))
				}
				if hasDeadline := !c.timeout.pipelineDeadline.IsZero(); hasDeadline != isOutage {
					t.Fatalf("isOutage = %t: hasDeadline = %t", isOutage, hasDeadline)
				}
				time.Sleep(interval)
			}
		}
	})
}

func TestHeldRepliesPrecedeStopAndBlockingCommand(t *testing.T) {
	for _, isStopped := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c, clientDescriptor := openFailedConnection(t)
			heldCount := fillSocket(clientDescriptor, 1) - drainReplies(c, clientDescriptor)
			if isStopped {
				stopGateway(t, c)
				c.serve()
			} else {
				c.restoreWorkspace()
				_ = c.runBlocking(t.Context(), time.Second, 0, func(context.Context) error { return nil })
			}
			replies := make([]byte, 1<<20)
			_, _ = unix.Read(clientDescriptor, replies)
			if replyCount := bytes.Count(replies, []byte("\n")); replyCount != heldCount || heldCount == 0 {
				t.Errorf("isStopped = %t: %d of %d held replies were written", isStopped, replyCount, heldCount)
			}
		})
	}
}

func TestStopSendsNoFirstFailure(t *testing.T) {
	for isArmed, expected := range map[bool]int{false: 1, true: 2} {
		synctest.Test(t, func(t *testing.T) {
			c, clientDescriptor, _ := openBlockedConnection(t)
			c.socket.guard.isArmed.Store(isArmed)
			c.gateway.lifetime, c.gateway.cancel = context.WithCancel(t.Context())
			c.restoreWorkspace()
			c.output.appendError(client.ErrInvalidArgument) // the reply to a completed command
			c.gateway.cancel()
			c.replyWithError(client.ErrUnavailable) // before stopServing runs
			c.flushAll()
			c.output.waitUntilDrained() // as in close
			c.releaseWorkspace()
			replies := make([]byte, 1<<10)
			_, _ = unix.Read(clientDescriptor, replies)
			if replyCount := bytes.Count(replies, []byte("\n")); replyCount != expected {
				t.Errorf("isArmed = %t: replyCount = %d, expected %d", isArmed, replyCount, expected)
			}
		})
	}
}
