package client

import (
	"context"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"holloway.example/rootcast/internal/client/clientcore"
)

// maxPipelinedPages bounds the ReadValue requests that one call has in flight.
const maxPipelinedPages = 8

// environment implements clientcore.Environment with Unix sockets, the system's clock and goroutines.
type environment struct {
	endpoints []*endpoint
	lifetime  context.Context
}

func (e *environment) Connect(ctx context.Context, endpointIndex int) (*clientcore.Connection, error) {
	connection, err := e.endpoints[endpointIndex].connect(ctx)
	if err != nil {
		return nil, err
	}
	return &connection.Connection, nil
}

func (*environment) Now() time.Time { return time.Now() }

func (*environment) Sleep(ctx context.Context, delay time.Duration) bool {
	select {
	case <-time.After(delay):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

func (*environment) DrawBelow(limit uint64) uint64 { return rand.Uint64N(limit) }

func (*environment) NewGroup(ctx context.Context) (clientcore.Group, context.Context) {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(maxPipelinedPages)
	return group, groupCtx
}

func (e *environment) StartTask(task func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(e.lifetime)
	go task(ctx)
	return cancel
}
