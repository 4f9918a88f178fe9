package rootcast

import (
	"context"
	"iter"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/harness/bench/target"
	"holloway.example/rootcast/internal/model/kv"
)

func (s session) Watch(ctx context.Context, watched kv.WatchTarget) iter.Seq2[[]kv.Entry, error] {
	return func(yield func([]kv.Entry, error) bool) {
		for batch, err := range s.inner.Watch(ctx, watched) {
			if !yield(batch.Entries, err) {
				return
			}
		}
	}
}

func (s session) HoldLease(ctx context.Context, ttl time.Duration, key string) (target.Lease, error) {
	lease, err := s.inner.GrantLease(ctx, ttl)
	if err != nil {
		return nil, err
	}
	_, err = s.Commit(ctx, []kv.Operation{client.PutWithLeaseOperation(key, nil, lease.ID())})
	return lease, err
}
