package client_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"holloway.example/rootcast/client"
)

// steppedContext is canceled once a call has consulted it a given number of times.
type steppedContext struct {
	context.Context
	cancel         context.CancelFunc
	remainingCount atomic.Int64
}

func (c *steppedContext) countStep() {
	if c.remainingCount.Add(-1) < 0 {
		c.cancel()
	}
}

func (c *steppedContext) Done() <-chan struct{} {
	c.countStep()
	return c.Context.Done()
}

func (c *steppedContext) Err() error {
	c.countStep()
	return c.Context.Err()
}

func TestCancellationLosesNoRound(t *testing.T) {
	ctx, session, peer := openTestSessions(t)
	for kind, joinRound := range map[string]func(ctx context.Context, session *client.Session, rank, round int) (any, error){
		"barrier": func(ctx context.Context, session *client.Session, rank, _ int) (any, error) {
			return session.Barrier(ctx, "rounds/barrier", rank, 2)
		},
		"fence": func(ctx context.Context, session *client.Session, rank, _ int) (any, error) {
			return session.Fence(ctx, "rounds/fence", rank, 2, client.PutOperation("rounds/key", nil))
		},
		"allgather": func(ctx context.Context, session *client.Session, rank, round int) (any, error) {
			return session.Allgather(ctx, "rounds/allgather", rank, 2, []byte{byte(round)})
		},
	} {
		for step, isCanceled := 0, true; isCanceled; step++ {
			peerResult := make(chan string, 1)
			go func() { peerResult <- fmt.Sprint(joinRound(ctx, peer, 1, step)) }()
			stepped := new(steppedContext)
			stepped.Context, stepped.cancel = context.WithCancel(ctx)
			stepped.remainingCount.Store(int64(step))
			result, err := joinRound(stepped, session, 0, step)
			isCanceled = stepped.Context.Err() != nil
			if stepped.cancel(); err != nil {
				result, err = joinRound(ctx, session, 0, step)
			}
			if actual, expected := fmt.Sprint(result, err), <-peerResult; err != nil || actual != expected {
				t.Fatalf("%s that was canceled at step %d resumed with %s, expected %s", kind, step, actual, expected)
			}
		}
	}
}
