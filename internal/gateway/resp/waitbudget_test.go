package resp

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"holloway.example/rootcast/client"
)

func TestPipelineWithCommitSharesOneTimeoutForMemory(t *testing.T) {
	const memoryWait = 3 * time.Second
	for name, test := range map[string]struct {
		hasCommit, isNewPipeline, isRefused bool
		pause                               time.Duration
	}{
		"commit":           {hasCommit: true, isRefused: true},
		"no commit":        {},
		"new pipeline":     {hasCommit: true, isNewPipeline: true},
		"endless pipeline": {hasCommit: true, pause: waitBudgetLapseFactor * inputTestTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			c, clientDescriptor, held := openBlockedConnection(t)
			startTime := time.Now()
			time.AfterFunc(memoryWait, held[0].release)
			if err := c.output.reservation.growTo(t.Context(), poolBytes); err != nil {
				t.Fatal(err)
			}
			c.output.reservation.release()
			if test.isNewPipeline {
				servePipeline(t, c, clientDescriptor, []byte("PING\r\n"), minBufferBytes)
			}
			time.Sleep(test.pause)
			if test.hasCommit {
				c.tryStartCommit()
			}
			next, _ := reserveBytes(t, c.gateway.memory, largeReservationBytes)
			time.AfterFunc(memoryWait, next.release)
			err := c.output.reservation.growTo(t.Context(), poolBytes)
			if elapsed := time.Since(startTime); errors.Is(err, client.ErrOverloaded) != test.isRefused || test.isRefused && elapsed != inputTestTimeout {
				t.Errorf("%s: the second wait returned %v after %s in total, expected isRefused = %t", name, err, elapsed, test.isRefused)
			}
		})
	}
}
