package rootcast

import (
	"context"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/harness/bench/target"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/prefetch"
)

// pipeline takes only sessions of this package.
type pipeline struct{ *client.Pipeline }

// OpenPipeline implements target.PipelineOpener.
func (*cluster) OpenPipeline() (target.Pipeline, error) {
	opened, err := client.NewPipeline()
	return pipeline{opened}, err
}

func (pipeline) PrefetchSession(caller target.Session) { prefetch.Value(caller.(session).inner) }

func (p pipeline) StartCommit(ctx context.Context, writer target.Session, operations []kv.Operation, done func(uint64, error)) {
	p.Commit(ctx, writer.(session).inner, client.Txn{Operations: operations}, func(result client.CommitResult, err error) {
		done(result.Token.Version, err)
	})
}

func (p pipeline) StartRead(ctx context.Context, reader target.Session, keys []string, handedVersion uint64, done func([]kv.Entry, error)) {
	if s := reader.(session); handedVersion == 0 {
		p.GetMany(ctx, s.inner, keys, done)
	} else {
		p.GetMany(ctx, s.inner, keys, done, s.requireVersion(handedVersion))
	}
}

func (p pipeline) StartBarrier(ctx context.Context, participant target.Session, name string, rank, size int, done func(uint64, error)) {
	p.Barrier(ctx, participant.(session).inner, name, rank, size, func(token client.Token, err error) { done(token.Version, err) })
}

func (p pipeline) StartFence(ctx context.Context, participant target.Session, name string, rank, size int, operations []kv.Operation, done func(uint64, error)) {
	p.Fence(ctx, participant.(session).inner, name, rank, size, operations, func(token client.Token, err error) { done(token.Version, err) })
}
