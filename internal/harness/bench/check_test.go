package bench_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"holloway.example/rootcast/internal/harness/bench"
	"holloway.example/rootcast/internal/harness/bench/report"
	"holloway.example/rootcast/internal/harness/bench/rootcast"
	"holloway.example/rootcast/internal/harness/bench/target"
	"holloway.example/rootcast/internal/model/kv"
)

// fault alters the answers of a correct cluster. Nil fields alter nothing.
type fault struct {
	alterEntry          func(entry *kv.Entry)
	alterPipelinedEntry func(entry *kv.Entry)
	alterBarrier        func(version uint64) uint64
	alterGather         func(values [][]byte)
	wrapScheduler       func(target.Session, target.Scheduler) target.Scheduler
	// skipsBarrier, if it returns true, makes that barrier release its callers at once.
	skipsBarrier func(name string) bool
	// alterCommit applies only to commits of one key.
	alterCommit func(version uint64) (uint64, error)
}

type faultyCluster struct {
	target.Cluster
	fault
}

type faultyConnection struct {
	target.Connection
	fault
}

type faultySession struct {
	target.Session
	fault
}

func (f fault) open(ctx context.Context, options target.Options) (target.Cluster, error) {
	cluster, err := rootcast.Open(ctx, options)
	return faultyCluster{cluster, f}, err
}

func (c faultyCluster) Dial(ctx context.Context, endpointIndex int) (target.Connection, error) {
	connection, err := c.Cluster.Dial(ctx, endpointIndex)
	if err != nil {
		return nil, err
	}
	return faultyConnection{connection, c.fault}, nil
}

func (c faultyConnection) NewSession(version uint64) (target.Session, error) {
	session, err := c.Connection.NewSession(version)
	return faultySession{session, c.fault}, err
}

// faultyPipeline applies only alterPipelinedEntry and alterBarrier.
type faultyPipeline struct {
	target.Pipeline
	fault
}

func (c faultyCluster) OpenPipeline() (target.Pipeline, error) {
	pipeline, err := c.Cluster.(target.PipelineOpener).OpenPipeline()
	return faultyPipeline{pipeline, c.fault}, err
}

func (p faultyPipeline) PrefetchSession(target.Session) {}

func (p faultyPipeline) StartCommit(ctx context.Context, writer target.Session, operations []kv.Operation, done func(uint64, error)) {
	p.Pipeline.StartCommit(ctx, writer.(faultySession).Session, operations, done)
}

func (p faultyPipeline) StartBarrier(ctx context.Context, participant target.Session, name string, rank, size int, done func(uint64, error)) {
	p.Pipeline.StartBarrier(ctx, participant.(faultySession).Session, name, rank, size, p.alterRelease(done))
}

func (p faultyPipeline) StartFence(ctx context.Context, participant target.Session, name string, rank, size int, operations []kv.Operation, done func(uint64, error)) {
	p.Pipeline.StartFence(ctx, participant.(faultySession).Session, name, rank, size, operations, p.alterRelease(done))
}

func (p faultyPipeline) alterRelease(done func(uint64, error)) func(uint64, error) {
	return func(version uint64, err error) {
		if err == nil && p.alterBarrier != nil {
			version = p.alterBarrier(version)
		}
		done(version, err)
	}
}

func (p faultyPipeline) StartRead(ctx context.Context, reader target.Session, keys []string, handedVersion uint64, done func([]kv.Entry, error)) {
	p.Pipeline.StartRead(ctx, reader.(faultySession).Session, keys, handedVersion, func(entries []kv.Entry, err error) {
		if err == nil && p.alterPipelinedEntry != nil {
			p.alterPipelinedEntry(&entries[len(entries)-1])
		}
		done(entries, err)
	})
}

func (s faultySession) Read(ctx context.Context, keys []string, handedVersion uint64) ([]kv.Entry, error) {
	entries, err := s.Session.Read(ctx, keys, handedVersion)
	if err == nil && s.alterEntry != nil {
		s.alterEntry(&entries[len(entries)-1])
	}
	return entries, err
}

func (s faultySession) Barrier(ctx context.Context, name string, rank, size int) (uint64, error) {
	if s.skipsBarrier != nil && s.skipsBarrier(name) {
		return 1, nil
	}
	version, err := s.Session.Barrier(ctx, name, rank, size)
	if err == nil && s.alterBarrier != nil && size > 1 {
		version = s.alterBarrier(version)
	}
	return version, err
}

func (s faultySession) Fence(ctx context.Context, name string, rank, size int, operations []kv.Operation) (uint64, error) {
	version, err := s.Session.Fence(ctx, name, rank, size, operations)
	if err == nil && s.alterBarrier != nil {
		version = s.alterBarrier(version)
	}
	return version, err
}

func (s faultySession) Allgather(ctx context.Context, name string, rank, size int, value []byte) ([][]byte, error) {
	values, err := s.Session.Allgather(ctx, name, rank, size, value)
	if err == nil && s.alterGather != nil {
		s.alterGather(values)
	}
	return values, err
}

func (s faultySession) List(ctx context.Context, prefix string, handedVersion uint64) ([]kv.Entry, error) {
	entries, err := s.Session.List(ctx, prefix, handedVersion)
	if err == nil && s.alterEntry != nil && len(entries) > 0 {
		s.alterEntry(&entries[len(entries)-1])
	}
	return entries, err
}

func expectViolation(t *testing.T, status int, summary report.Summary, expected string) {
	t.Helper()
	if status != bench.ExitViolation || !strings.Contains(strings.Join(summary.ViolationExamples, "\n"), expected) {
		t.Errorf("exit status is %d, expected a violation with %q in:\n%s", status, expected, &summary)
	}
}

func (s faultySession) Commit(ctx context.Context, operations []kv.Operation) (uint64, error) {
	version, err := s.Session.Commit(ctx, operations)
	if err == nil && s.alterCommit != nil && len(operations) == 1 && operations[0].Kind == kv.OperationPut {
		return s.alterCommit(version)
	}
	return version, err
}

// newStaleCache returns each key's first value for ever, with the current snapshot.
func newStaleCache() func(*kv.Entry) {
	var firstEntries sync.Map
	return func(entry *kv.Entry) {
		copied := *entry
		copied.Value = slices.Clone(entry.Value)
		stored, _ := firstEntries.LoadOrStore(strings.Clone(entry.Key), copied)
		if first, ok := stored.(kv.Entry); ok && first.Found && entry.Found && first.ModifiedVersion < entry.ModifiedVersion {
			entry.Value, entry.ModifiedVersion = first.Value, first.ModifiedVersion
		}
	}
}

func TestCheckerCatchesWrongAnswers(t *testing.T) {
	common := slices.Concat(lightArguments, []string{startCluster(t), "--sessions=40", "--keys=1000", "--duration=500ms"})
	for name, test := range map[string]struct {
		workload, expected string
		fault              fault
	}{
		"stale value":     {"zipf", "showed both", fault{alterEntry: newStaleCache()}},
		"corrupt value":   {"zipf", "never written", fault{alterEntry: func(entry *kv.Entry) { entry.Value[10]++ }}},
		"lost key":        {"jobs", "found=false", fault{alterEntry: func(entry *kv.Entry) { entry.Found = false }}},
		"torn read":       {"zipf", "one read returned", fault{alterEntry: func(entry *kv.Entry) { entry.Snapshot.Store++ }}},
		"applied refusal": {"zipf", "not acknowledged", fault{alterCommit: func(uint64) (uint64, error) { return 0, kv.ErrUnavailable }}},
	} {
		t.Run(name, func(t *testing.T) {
			status, summary := runCommand(t, test.fault.open, append(common, "--workload", test.workload)...)
			expectViolation(t, status, summary, test.expected)
		})
	}
	for name, test := range map[string]struct {
		workload, expected string
		fault              fault
	}{
		"stale pipelined value":   {"zipf", "showed both", fault{alterPipelinedEntry: newStaleCache()}},
		"early pipelined release": {"jobs", "before a participant's write", fault{alterBarrier: func(uint64) uint64 { return 1 }}},
		"wrong version of a hot key": {"jobs", "bench/config/", fault{alterPipelinedEntry: func(entry *kv.Entry) {
			if strings.HasPrefix(entry.Key, "bench/config/") && rand.IntN(2) == 0 {
				entry.ModifiedVersion--
			}
		}}},
	} {
		t.Run(name, func(t *testing.T) {
			status, summary := runCommand(t, test.fault.open, append(common, "--connections=1", "--commit-rate=1000", "--workload", test.workload)...)
			expectViolation(t, status, summary, test.expected)
		})
	}
	t.Run("unknown outcome is a failure and no violation", func(t *testing.T) {
		var lostCount atomic.Int64
		lostReplies := fault{alterCommit: func(uint64) (uint64, error) {
			lostCount.Add(1)
			return 0, kv.ErrOutcomeUnknown
		}}
		status, summary := runCommand(t, lostReplies.open, append(common, "--workload=zipf")...)
		if status != 0 || summary.HandoffP50 != report.Infinity || summary.FailedCount != lostCount.Load() {
			t.Errorf("exit status is %d after %d lost replies, and the summary is:\n%s", status, lostCount.Load(), &summary)
		}
	})
}
