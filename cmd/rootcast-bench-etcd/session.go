package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"holloway.example/rootcast/internal/harness/bench/target"
	"holloway.example/rootcast/internal/model/kv"
)

const (
	maxRetryDelay = 20 * time.Millisecond
	// These end the keys of a barrier, which a listing omits.
	arrivalsSuffix = "/arrivals"
	releaseSuffix  = "/released"
)

// session is both a connection and a session. A version is an etcd revision.
type session struct {
	client *clientv3.Client
	// token is the newest revision that the session has seen. A connection has none.
	token *atomic.Uint64
}

func (s session) NewSession(version uint64) (target.Session, error) {
	s.token = new(atomic.Uint64)
	s.token.Store(version)
	return s, nil
}

// observeRevision raises the token to revision, and returns revision as a version.
func (s session) observeRevision(revision int64) uint64 {
	version := uint64(revision)
	for token := s.token.Load(); token < version && !s.token.CompareAndSwap(token, version); {
		token = s.token.Load()
	}
	return version
}

// Close does nothing: the cluster owns the client.
func (s session) Close() error { return nil }

// execute retries the refusals that apply nothing, as Rootcast's client does. A
// single operation is not wrapped in a transaction, which would cost etcd more.
func (s session) execute(ctx context.Context, operations ...clientv3.Op) (clientv3.OpResponse, error) {
	request := operations[0]
	if len(operations) > 1 {
		request = clientv3.OpTxn(nil, operations, nil)
	}
	for {
		response, err := s.client.Do(ctx, request)
		isRefused := errors.Is(err, rpctypes.ErrTooManyRequests) || errors.Is(err, rpctypes.ErrNoLeader)
		if err == nil || !isRefused && !operations[0].IsGet() {
			return response, err
		}
		select {
		case <-time.After(rand.N(maxRetryDelay)):
		case <-ctx.Done():
			return response, err
		}
	}
}

func (s session) Commit(ctx context.Context, operations []kv.Operation) (uint64, error) {
	converted := make([]clientv3.Op, 0, len(operations))
	for _, operation := range operations {
		switch operation.Kind {
		case kv.OperationPut:
			converted = append(converted, clientv3.OpPut(operation.Key, string(operation.Value)))
		case kv.OperationDeletePrefix:
			// The put gives the commit a revision of its own even if the prefix is empty.
			converted = append(converted, clientv3.OpDelete(operation.Key, clientv3.WithPrefix()), clientv3.OpPut("bench/deleted", ""))
		default:
			return 0, fmt.Errorf("operation kind %d is not supported", operation.Kind)
		}
	}
	response, err := s.execute(ctx, converted...)
	switch {
	case err != nil:
		return 0, err
	case len(converted) == 1:
		return s.observeRevision(response.Put().Header.Revision), nil
	default:
		return s.observeRevision(response.Txn().Header.Revision), nil
	}
}

// Read is linearizable for target.Latest. Otherwise it repeats a serializable read until its revision is new enough.
func (s session) Read(ctx context.Context, keys []string, handedVersion uint64) ([]kv.Entry, error) {
	if handedVersion == target.Latest {
		return s.readOnce(ctx, keys)
	}
	minVersion := max(handedVersion, s.token.Load())
	for {
		entries, err := s.readOnce(ctx, keys, clientv3.WithSerializable())
		if err != nil || entries[0].Snapshot.Version >= minVersion {
			return entries, err
		}
	}
}

func (s session) readOnce(ctx context.Context, keys []string, options ...clientv3.OpOption) ([]kv.Entry, error) {
	operations := make([]clientv3.Op, len(keys))
	for index, key := range keys {
		operations[index] = clientv3.OpGet(key, options...)
	}
	response, err := s.execute(ctx, operations...)
	if err != nil {
		return nil, err
	}
	if len(keys) == 1 {
		return []kv.Entry{s.convertEntry(keys[0], response.Get().Kvs, response.Get().Header.Revision)}, nil
	}
	entries := make([]kv.Entry, len(response.Txn().Responses))
	for index, part := range response.Txn().Responses {
		entries[index] = s.convertEntry(keys[index], part.GetResponseRange().Kvs, response.Txn().Header.Revision)
	}
	return entries, nil
}

// convertEntry converts the zero or one matches of key, and observes revision.
func (s session) convertEntry(key string, matches []*mvccpb.KeyValue, revision int64) kv.Entry {
	entry := kv.Entry{Key: key, Snapshot: kv.Token{Version: s.observeRevision(revision)}}
	if len(matches) > 0 {
		entry.Found, entry.Value, entry.ModifiedVersion = true, matches[0].Value, uint64(matches[0].ModRevision)
	}
	return entry
}

func (s session) List(ctx context.Context, prefix string, _ uint64) ([]kv.Entry, error) {
	response, err := s.execute(ctx, clientv3.OpGet(prefix, clientv3.WithPrefix()))
	if err != nil {
		return nil, err
	}
	matches := slices.DeleteFunc(response.Get().Kvs, func(match *mvccpb.KeyValue) bool {
		return bytes.HasSuffix(match.Key, []byte(arrivalsSuffix)) || bytes.HasSuffix(match.Key, []byte(releaseSuffix))
	})
	return s.convertEntries(matches, response.Get().Header.Revision), nil
}

func (s session) convertEntries(matches []*mvccpb.KeyValue, revision int64) []kv.Entry {
	entries := make([]kv.Entry, len(matches))
	for index, match := range matches {
		entries[index] = s.convertEntry(string(match.Key), matches[index:], revision)
	}
	return entries
}

// Barrier counts arrivals in the version of one key, so that an arrival costs one
// write whatever the size. The last rank writes a second key, which the others watch.
func (s session) Barrier(ctx context.Context, name string, _, size int) (uint64, error) {
	arrivalsKey, releaseKey := name+arrivalsSuffix, name+releaseSuffix
	response, err := s.execute(ctx, clientv3.OpPut(arrivalsKey, "", clientv3.WithPrevKV()))
	if err != nil {
		return 0, err
	}
	if arrivalCount := response.Put().PrevKv.GetVersion() + 1; arrivalCount%int64(size) == 0 {
		return s.Commit(ctx, []kv.Operation{{Kind: kv.OperationPut, Key: releaseKey}})
	}
	watchContext, cancel := context.WithCancel(ctx)
	defer cancel()
	for batch := range s.client.Watch(watchContext, releaseKey, clientv3.WithRev(response.Put().Header.Revision+1)) {
		if err := batch.Err(); err != nil {
			return 0, err
		}
		for _, change := range batch.Events {
			if change.Type != clientv3.EventTypePut {
				return 0, fmt.Errorf("barrier %q was deleted", name)
			}
			return s.observeRevision(change.Kv.ModRevision), nil
		}
	}
	return 0, fmt.Errorf("watch of barrier %q ended: %w", name, context.Cause(ctx))
}

func (s session) Fence(ctx context.Context, name string, rank, size int, operations []kv.Operation) (uint64, error) {
	return target.EmulateFence(ctx, s, name, rank, size, operations)
}

func (s session) Allgather(ctx context.Context, name string, rank, size int, value []byte) ([][]byte, error) {
	return target.EmulateAllgather(ctx, s, name, rank, size, value)
}
