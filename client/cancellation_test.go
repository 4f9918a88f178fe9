package client_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"holloway.example/rootcast/client"
)

// steppedContext is canceled once a call has consulted it a given number of times.
type steppedContext struct {
	context.Context
	cancel         context.CancelFunc
	onCancel       func() // runs inside the call, unless it is nil
	remainingCount atomic.Int64
}

func newSteppedContext(parent context.Context, stepCount int) *steppedContext {
	stepped := new(steppedContext)
	stepped.Context, stepped.cancel = context.WithCancel(parent)
	stepped.remainingCount.Store(int64(stepCount))
	return stepped
}

func (c *steppedContext) countStep() {
	if c.remainingCount.Add(-1) == -1 {
		if c.cancel(); c.onCancel != nil {
			c.onCancel()
		}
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
			stepped := newSteppedContext(ctx, step)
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

// roundCall is a call in a round of two ranks.
type roundCall struct {
	kind, name string
	session    *client.Session
	rank       int
}

func (c roundCall) runBlocking(ctx context.Context) string {
	switch c.kind {
	case "barrier":
		return fmt.Sprint(c.session.Barrier(ctx, c.name, c.rank, 2))
	case "fence":
		return fmt.Sprint(c.session.Fence(ctx, c.name, c.rank, 2, client.PutOperation(c.name+"/key", nil)))
	default:
		return fmt.Sprint(c.session.Allgather(ctx, c.name, c.rank, 2, []byte{byte(c.rank)}))
	}
}

func (c roundCall) startPipelined(ctx context.Context, pipeline *client.Pipeline, results chan<- string) {
	sendToken := func(token client.Token, err error) { results <- fmt.Sprint(token, err) }
	switch c.kind {
	case "barrier":
		pipeline.Barrier(ctx, c.session, c.name, c.rank, 2, sendToken)
	case "fence":
		pipeline.Fence(ctx, c.session, c.name, c.rank, 2, []client.Operation{client.PutOperation(c.name+"/key", nil)}, sendToken)
	default:
		pipeline.Allgather(ctx, c.session, c.name, c.rank, 2, []byte{byte(c.rank)}, func(values [][]byte, err error) { results <- fmt.Sprint(values, err) })
	}
}

// The repetition starts after the cancellation, and before the caller has the first call's result.
func TestOverlappingRepetitionGetsTheSameRound(t *testing.T) {
	ctx, session, peer := openTestSessions(t)
	pipeline, err := client.NewPipeline()
	if err != nil {
		t.Fatal(err)
	}
	defer pipeline.Close()
	for _, kind := range []string{"barrier", "fence", "allgather"} {
		for _, isPipelined := range []bool{false, true} {
			for step, isCanceled := 0, true; isCanceled; step++ {
				call := roundCall{kind: kind, name: fmt.Sprintf("overlap/%s/%t/%d", kind, isPipelined, step), session: session}
				stepped, resumed := newSteppedContext(ctx, step), make(chan struct{})
				first, repeated, expected := make(chan string, 1), make(chan string, 1), make(chan string, 1)
				go func() { expected <- roundCall{kind, call.name, peer, 1}.runBlocking(ctx) }()
				if isPipelined {
					call.startPipelined(stepped, pipeline, first)
				} else {
					stepped.onCancel = func() { <-resumed }
					go func() { first <- call.runBlocking(stepped) }()
				}
				for len(first) == 0 && stepped.Context.Err() == nil {
					pipeline.Poll(time.Millisecond)
				}
				isCanceled = stepped.Context.Err() != nil
				if len(first) == 0 {
					call.startPipelined(ctx, pipeline, repeated)
				}
				close(resumed)
				for pipeline.Len() > 0 {
					pipeline.Poll(time.Millisecond)
				}
				firstResult := <-first
				if stepped.cancel(); len(repeated) == 0 && strings.HasSuffix(firstResult, "<nil>") {
					repeated <- firstResult
				} else if len(repeated) == 0 {
					repeated <- call.runBlocking(ctx)
				}
				if actual, expected := <-repeated, <-expected; actual != expected || len(session.State().Barriers) > 0 {
					t.Fatalf("%s was repeated with %s and left the rounds %v, expected %s and none", call.name, actual, session.State().Barriers, expected)
				}
			}
		}
	}
}

// A new pipeline has no link, so its first call completes on a goroutine.
func TestPipelinedCallKeepsItsRoundUntilItsCallback(t *testing.T) {
	ctx, session, peer := openTestSessions(t)
	for _, kind := range []string{"barrier", "fence", "allgather"} {
		pipeline, err := client.NewPipeline()
		if err != nil {
			t.Fatal(err)
		}
		call, results := roundCall{kind: kind, name: "callback/" + kind, session: session}, make(chan string, 1)
		call.startPipelined(ctx, pipeline, results)
		expected := roundCall{kind, call.name, peer, 1}.runBlocking(ctx)
		time.Sleep(100 * time.Millisecond) // The goroutine normally ends meanwhile. The result must not depend on that.
		repeated := call.runBlocking(ctx)
		pipeline.Close()
		if first := <-results; first != expected || repeated != expected {
			t.Fatalf("%s returned %s and was repeated with %s, expected %s", kind, first, repeated, expected)
		}
	}
}
