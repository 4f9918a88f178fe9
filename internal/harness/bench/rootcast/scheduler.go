package rootcast

import (
	"context"
	"iter"
	"strings"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/harness/bench/target"
	"holloway.example/rootcast/internal/model/kv"
)

const lockLeaseTTL = time.Minute

type scheduler struct{ session *client.Session }

func (s session) OpenScheduler() target.Scheduler { return &scheduler{session: s.inner} }

func (s *scheduler) Count(ctx context.Context, prefix string) (int, error) {
	return s.session.Count(ctx, prefix)
}

func (s *scheduler) ListRange(ctx context.Context, prefix string, limit int, isReverse bool) (entries []kv.Entry, _ error) {
	options := []client.ReadOption{client.Limit(limit)}
	if isReverse {
		options = append(options, client.Reverse())
	}
	for entry, err := range s.session.List(ctx, prefix, options...) {
		if err != nil {
			return nil, err
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

func (s *scheduler) commitOperation(ctx context.Context, operation client.Operation) (client.OperationResult, uint64, error) {
	result, err := s.session.Commit(ctx, client.Txn{Operations: []client.Operation{operation}})
	if err != nil {
		return client.OperationResult{}, 0, err
	}
	return result.Results[0], result.Token.Version, nil
}

func (s *scheduler) MoveFirst(ctx context.Context, source, destination string) (target.Move, error) {
	result, version, err := s.commitOperation(ctx, client.MoveOperation(source, destination, 1))
	if err != nil {
		return target.Move{}, err
	}
	if result.Count == 0 {
		return target.Move{}, kv.ErrNotFound
	}
	entry, err := s.session.Get(ctx, result.Keys[0])
	if err != nil {
		return target.Move{}, kv.Errorf(kv.CodeOutcomeUnknown, "job %q was claimed, and not read: %v", result.Keys[0], err)
	}
	return target.Move{Name: strings.TrimPrefix(entry.Key, destination), Value: entry.Value, Version: version}, nil
}

func (s *scheduler) MovePrefix(ctx context.Context, source, destination string) (uint64, error) {
	_, version, err := s.commitOperation(ctx, client.MoveOperation(source, destination, client.AllKeys))
	return version, err
}

func (s *scheduler) AppendEvent(ctx context.Context, prefix string, event []byte) (uint64, error) {
	_, version, err := s.commitOperation(ctx, client.PutSequentialOperation(prefix, event))
	return version, err
}

func (s *scheduler) FollowEvents(ctx context.Context, prefix string, _ uint64) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for entry, err := range s.session.FollowSequence(ctx, prefix, "") {
			if !yield(entry.Value, err) {
				return
			}
		}
	}
}

type lock struct {
	session *client.Session
	lease   *client.Lease
	name    string
	held    *client.Lock
}

func (s *scheduler) OpenLock(ctx context.Context, name string) (target.Lock, error) {
	lease, err := s.session.GrantLease(ctx, lockLeaseTTL)
	return &lock{session: s.session, lease: lease, name: name}, err
}

func (l *lock) Acquire(ctx context.Context) (token uint64, err error) {
	if l.held, err = l.session.Lock(ctx, l.name, l.lease); err != nil {
		return 0, err
	}
	return l.held.FencingToken(), nil
}

func (l *lock) Release(ctx context.Context) (err error) {
	if l.held != nil {
		_, err = l.held.Unlock(ctx)
	}
	return err
}

func (l *lock) Close(ctx context.Context) error {
	_, err := l.lease.Revoke(ctx)
	return err
}
