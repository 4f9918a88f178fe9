package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/valkey-io/valkey-go"

	"holloway.example/rootcast/internal/harness/bench/target"
	"holloway.example/rootcast/internal/model/kv"
)

const (
	// releaseChannel carries "VERSION NAME" for each barrier that all ranks have reached.
	releaseChannel = "bench/releases"
	// arrivalsSuffix ends the key that counts a barrier's arrivals. A listing omits it.
	arrivalsSuffix = "/arrivals"
)

// session is both a connection and a session. It needs no token, since the primary has every version.
type session struct{ cluster *cluster }

func (s session) NewSession(uint64) (target.Session, error) { return s, nil }

// Close does nothing: the cluster owns the connections.
func (s session) Close() error { return nil }

func (s session) Commit(ctx context.Context, operations []kv.Operation) (uint64, error) {
	return s.cluster.committer.commitOperations(ctx, operations)
}

// Read is one MGET, of the keys and of the version.
func (s session) Read(ctx context.Context, keys []string, _ uint64) ([]kv.Entry, error) {
	client := s.cluster.clients[0]
	// The client would retain the keys of a canceled call, and contend on the context that many sessions share.
	// Its own timeout ends a call that gets no reply.
	values, err := client.Do(context.Background(), client.B().Mget().Key(versionKey).Key(keys...).Build()).ToArray()
	if err := errors.Join(err, ctx.Err()); err != nil {
		return nil, err
	}
	version, err := values[0].AsUint64()
	if err != nil {
		return nil, err
	}
	entries := make([]kv.Entry, len(keys))
	for index, key := range keys {
		entry, value := &entries[index], &values[1+index]
		entry.Key, entry.Snapshot.Version, entry.Found = key, version, !value.IsNil()
		if !entry.Found {
			continue
		}
		tagged, err := value.AsBytes()
		if err != nil || len(tagged) < tagBytes {
			return nil, fmt.Errorf("key %q has %s, expected a value and its tag", key, value)
		}
		entry.Value = tagged[:len(tagged)-tagBytes]
		entry.ModifiedVersion, err = s.cluster.committer.findVersion(ctx, binary.LittleEndian.Uint64(tagged[len(entry.Value):]))
		if err != nil {
			return nil, err
		}
	}
	return entries, nil
}

func (s session) List(ctx context.Context, prefix string, handedVersion uint64) ([]kv.Entry, error) {
	if !strings.HasPrefix(prefix, jobsPrefix) {
		return nil, fmt.Errorf("--target valkey cannot list %q, which is not under %q", prefix, jobsPrefix)
	}
	keys := slices.DeleteFunc(s.cluster.committer.keys.listPrefix(prefix), func(key string) bool { return strings.HasSuffix(key, arrivalsSuffix) })
	entries, err := s.Read(ctx, keys, handedVersion)
	return slices.DeleteFunc(entries, func(entry kv.Entry) bool { return !entry.Found }), err
}

// Barrier counts arrivals in one key, without a WAITAOF. The last rank publishes the version.
func (s session) Barrier(ctx context.Context, name string, _, size int) (uint64, error) {
	client, round := s.cluster.clients[0], s.cluster.barriers.joinRound(name)
	s.cluster.committer.keys.addKey(name + arrivalsSuffix)
	arrivalCount, err := client.Do(ctx, client.B().Incr().Key(name+arrivalsSuffix).Build()).AsInt64()
	if err == nil && arrivalCount%int64(size) == 0 {
		var version string
		if version, err = client.Do(ctx, client.B().Get().Key(versionKey).Build()).ToString(); err == nil {
			err = client.Do(ctx, client.B().Publish().Channel(releaseChannel).Message(version+" "+name).Build()).Error()
		}
	}
	if err != nil {
		return 0, err
	}
	select {
	case <-round.released:
		return round.version, round.err
	case <-ctx.Done():
		return 0, fmt.Errorf("wait at barrier %q: %w", name, context.Cause(ctx))
	}
}

func (s session) Fence(ctx context.Context, name string, rank, size int, operations []kv.Operation) (uint64, error) {
	return target.EmulateFence(ctx, s, name, rank, size, operations)
}

func (s session) Allgather(ctx context.Context, name string, rank, size int, value []byte) ([][]byte, error) {
	return target.EmulateAllgather(ctx, s, name, rank, size, value)
}

// barrierTable passes the releases of one subscription to all waiting sessions. It is safe for concurrent use.
type barrierTable struct {
	rounds sync.Map // name -> *barrierRound
}

// barrierRound is immutable once released is closed.
type barrierRound struct {
	released chan struct{}
	version  uint64
	err      error
}

func (t *barrierTable) joinRound(name string) *barrierRound {
	round, _ := t.rounds.LoadOrStore(name, &barrierRound{released: make(chan struct{})})
	return round.(*barrierRound)
}

// subscribe keeps a connection until client is closed.
func (t *barrierTable) subscribe(ctx context.Context, client valkey.Client) error {
	connection, _ := client.Dedicate()
	connection.SetPubSubHooks(valkey.PubSubHooks{OnMessage: func(message valkey.PubSubMessage) {
		version, name, _ := strings.Cut(message.Message, " ")
		if stored, isOpen := t.rounds.LoadAndDelete(name); isOpen {
			round := stored.(*barrierRound)
			round.version, round.err = strconv.ParseUint(version, 10, 64)
			close(round.released)
		}
	}})
	return connection.Do(ctx, connection.B().Subscribe().Channel(releaseChannel).Build()).Error()
}
