// Package target defines what the benchmark needs from a store, so that
// Rootcast and its peers run the same workload code.
package target

import (
	"context"
	"iter"
	"math"
	"time"

	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/model/kv"
)

// Options describes the cluster to start, or the running cluster to use.
type Options struct {
	// Endpoints, if set, selects a running cluster, and the other fields are unused.
	Endpoints []string
	// Directory receives the nodes' data and logs.
	Directory string
	// Binary is the program that runs a node. If empty, it is the current executable.
	Binary                           string
	MemberCount, BrokerCount, Fanout int
	MemberArguments, BrokerArguments []string
	EnablePprof                      bool
	// BeforeStart is that of devcluster.Options. A target without brokers ignores it.
	BeforeStart func(*devcluster.Cluster) error
}

// Latest is the handedVersion of a linearizable read.
const Latest uint64 = math.MaxUint64

// Opener starts a cluster, or attaches to a running one.
type Opener func(ctx context.Context, options Options) (Cluster, error)

// Cluster is a running store. It is safe for concurrent use.
type Cluster interface {
	// Members and Brokers return the processes that Close stops. They are empty for an attached cluster.
	Members() []*devcluster.Node
	Brokers() []*devcluster.Node
	// EndpointCount returns the number of endpoints. If there are brokers, endpoint i belongs to broker i.
	EndpointCount() int
	Dial(ctx context.Context, endpointIndex int) (Connection, error)
	// FetchStatus returns the store's version, and the members' roles and counters.
	FetchStatus(ctx context.Context) (kv.Status, error)
	// DescribeEmulation returns the calls that take the place of one that the store lacks, or "" if it has the call.
	DescribeEmulation(call Call) string
	Close() error
}

// Connection carries any number of sessions.
type Connection interface {
	// NewSession returns a session that was handed the token of version.
	NewSession(version uint64) (Session, error)
	Close() error
}

// Session is safe for concurrent use. Its methods retry as the store's client
// does until ctx ends, and retain none of their arguments.
type Session interface {
	// Commit applies puts and prefix deletions atomically, and returns their version.
	// kv.IsRetryable is true of its error only if nothing was applied.
	Commit(ctx context.Context, operations []kv.Operation) (uint64, error)
	// Read returns one entry for each key, present or absent.
	// The snapshot is at least as new as the session and as handedVersion, which may be zero or Latest.
	Read(ctx context.Context, keys []string, handedVersion uint64) ([]kv.Entry, error)
	// List returns the entries under prefix in key order, with the freshness of Read.
	List(ctx context.Context, prefix string, handedVersion uint64) ([]kv.Entry, error)
	// Barrier waits for all ranks, and returns a version that covers their earlier writes.
	Barrier(ctx context.Context, name string, rank, size int) (uint64, error)
	// Fence is Commit and then Barrier, whose version it returns.
	Fence(ctx context.Context, name string, rank, size int, operations []kv.Operation) (uint64, error)
	// Allgather returns the values of all ranks in rank order. A name is used once. Any keys that it leaves start with name.
	Allgather(ctx context.Context, name string, rank, size int, value []byte) ([][]byte, error)
}

// UserDialer is what a Cluster implements if it tells Unix users apart. Such a cluster is a PipelineOpener.
type UserDialer interface {
	// GrantPrefix lets user write under prefix. Its error matches errors.ErrUnsupported if the cluster is attached.
	GrantPrefix(ctx context.Context, user uint32, prefix string) error
	DialAsUser(ctx context.Context, endpointIndex int, user uint32) (Connection, error)
}

// PipelineOpener is what a Cluster implements if its client can keep many calls in flight from one goroutine.
type PipelineOpener interface {
	OpenPipeline() (Pipeline, error)
}

// Pipeline starts the calls of Session without waiting for them. It belongs to one goroutine.
// Callbacks run inside Poll and Close. Arguments are retained until then, and entries are valid until the callback returns.
type Pipeline interface {
	StartCommit(ctx context.Context, writer Session, operations []kv.Operation, done func(version uint64, err error))
	StartRead(ctx context.Context, reader Session, keys []string, handedVersion uint64, done func([]kv.Entry, error))
	StartBarrier(ctx context.Context, participant Session, name string, rank, size int, done func(version uint64, err error))
	StartFence(ctx context.Context, participant Session, name string, rank, size int, operations []kv.Operation, done func(version uint64, err error))
	// PrefetchSession is a hint that the session will soon start a call.
	PrefetchSession(caller Session)
	// Len returns the number of calls in flight.
	Len() int
	// Poll sends the started calls, and completes those that are answered within maxWait.
	Poll(maxWait time.Duration)
	// Close completes all calls.
	Close()
}

// Coordinator is what a Session implements if its target supports the watch and lease workloads.
type Coordinator interface {
	// Watch yields the state of watched, and then each batch of its changes.
	Watch(ctx context.Context, watched kv.WatchTarget) iter.Seq2[[]kv.Entry, error]
	// HoldLease grants a lease, puts key with it, and renews it in the background.
	HoldLease(ctx context.Context, ttl time.Duration, key string) (Lease, error)
}

// Lease is renewed until Close. Err is nil unless it may be lost.
type Lease interface {
	Err() error
	Close()
}
