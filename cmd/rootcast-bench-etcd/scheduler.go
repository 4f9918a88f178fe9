package main

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"holloway.example/rootcast/internal/harness/bench/target"
	"holloway.example/rootcast/internal/model/kv"
)

// candidateCount is the number of a queue's keys of which one transaction moves the first that remains.
const candidateCount = 64

// eventSequence gives events ascending keys, which etcd writes fastest. Their order in a log is that of their revisions.
var eventSequence atomic.Uint64

func (s session) OpenScheduler() target.Scheduler { return s }

// readPrefix repeats a serializable read until its revision covers the session.
func (s session) readPrefix(ctx context.Context, prefix string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	minVersion := s.token.Load()
	operation := clientv3.OpGet(prefix, append(options, clientv3.WithPrefix(), clientv3.WithSerializable())...)
	for {
		response, err := s.execute(ctx, operation)
		if err != nil || s.observeRevision(response.Get().Header.Revision) >= minVersion {
			return response.Get(), err
		}
	}
}

func (s session) Count(ctx context.Context, prefix string) (int, error) {
	response, err := s.readPrefix(ctx, prefix, clientv3.WithCountOnly())
	if err != nil {
		return 0, err
	}
	return int(response.Count), nil
}

func (s session) ListRange(ctx context.Context, prefix string, limit int, isReverse bool) ([]kv.Entry, error) {
	options := []clientv3.OpOption{clientv3.WithLimit(int64(limit))}
	if isReverse {
		options = append(options, clientv3.WithSort(clientv3.SortByKey, clientv3.SortDescend))
	}
	response, err := s.readPrefix(ctx, prefix, options...)
	if err != nil {
		return nil, err
	}
	return s.convertEntries(response.Kvs, response.Header.Revision), nil
}

func buildMovedPut(match *mvccpb.KeyValue, source, destination string) clientv3.Op {
	return clientv3.OpPut(destination+strings.TrimPrefix(string(match.Key), source), string(match.Value))
}

// MoveFirst nests a transaction for each candidate in the failure branch of its predecessor's.
// It thus conflicts only if competitors have taken all candidates.
func (s session) MoveFirst(ctx context.Context, source, destination string) (move target.Move, err error) {
	for ; ; move.ConflictCount++ {
		page, err := s.readPrefix(ctx, source, clientv3.WithLimit(candidateCount))
		if err != nil {
			return move, err
		}
		if len(page.Kvs) == 0 {
			return move, kv.ErrNotFound
		}
		var nested []clientv3.Op
		for _, match := range slices.Backward(page.Kvs) {
			isUnchanged := clientv3.Compare(clientv3.ModRevision(string(match.Key)), "=", match.ModRevision)
			operations := []clientv3.Op{clientv3.OpDelete(string(match.Key)), buildMovedPut(match, source, destination)}
			nested = []clientv3.Op{clientv3.OpTxn([]clientv3.Cmp{isUnchanged}, operations, nested)}
		}
		response, err := s.execute(ctx, nested...)
		if err != nil {
			return move, err
		}
		move.Version = s.observeRevision(response.Txn().Header.Revision)
		hasSucceeded, responses := response.Txn().Succeeded, response.Txn().Responses
		for _, match := range page.Kvs {
			if hasSucceeded {
				move.Name, move.Value = strings.TrimPrefix(string(match.Key), source), match.Value
				return move, nil
			}
			if len(responses) > 0 {
				hasSucceeded, responses = responses[0].GetResponseTxn().Succeeded, responses[0].GetResponseTxn().Responses
			}
		}
	}
}

func (s session) MovePrefix(ctx context.Context, source, destination string) (uint64, error) {
	for {
		listing, err := s.readPrefix(ctx, source)
		if err != nil {
			return 0, err
		}
		operations := []clientv3.Op{clientv3.OpDelete(source, clientv3.WithPrefix())}
		for _, match := range listing.Kvs {
			operations = append(operations, buildMovedPut(match, source, destination))
		}
		isUnchanged := clientv3.Compare(clientv3.ModRevision(source), "<", listing.Header.Revision+1).WithPrefix()
		response, err := s.execute(ctx, clientv3.OpTxn([]clientv3.Cmp{isUnchanged}, operations, nil))
		if err != nil {
			return 0, err
		}
		if version := s.observeRevision(response.Txn().Header.Revision); response.Txn().Succeeded {
			return version, nil
		}
	}
}

func (s session) AppendEvent(ctx context.Context, prefix string, event []byte) (uint64, error) {
	return s.Commit(ctx, []kv.Operation{{Kind: kv.OperationPut, Key: fmt.Sprintf("%s%016x", prefix, eventSequence.Add(1)), Value: event}})
}

func (s session) FollowEvents(ctx context.Context, prefix string, startVersion uint64) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		for batch := range s.client.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(int64(startVersion)+1)) {
			if err := batch.Err(); err != nil {
				yield(nil, err)
				return
			}
			for _, change := range batch.Events {
				if !yield(change.Kv.Value, nil) {
					return
				}
			}
		}
	}
}

// lock is etcd's own mutex.
type lock struct {
	mutex  *concurrency.Mutex
	leased *concurrency.Session
	isHeld bool
}

func (s session) OpenLock(_ context.Context, name string) (target.Lock, error) {
	// With the caller's context, the renewals would end with it.
	leased, err := concurrency.NewSession(s.client)
	if err != nil {
		return nil, err
	}
	return &lock{mutex: concurrency.NewMutex(leased, name), leased: leased}, nil
}

func (l *lock) Acquire(ctx context.Context) (uint64, error) {
	err := l.mutex.Lock(ctx)
	if l.isHeld = err == nil; !l.isHeld {
		return 0, err
	}
	return uint64(l.mutex.Header().Revision), nil
}

// Release does nothing after a failed Acquire, which leaves the queue itself.
func (l *lock) Release(ctx context.Context) error {
	if !l.isHeld {
		return nil
	}
	return l.mutex.Unlock(ctx)
}

func (l *lock) Close(context.Context) error { return l.leased.Close() }
