package checkpoint

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/apply"
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/storage"
	"holloway.example/rootcast/internal/member/treefiles"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/event/simulated"
	"holloway.example/rootcast/internal/state/statemachine"
)

// newWriter returns the Writer of a store with one entry.
func newWriter(t *testing.T, memory base.Memory, isDurable *bool) (*Writer, *simulated.World) {
	store, err := storage.Create(storage.Options{FS: vfs.NewMem(), Directory: "/data", WitnessFS: vfs.NewMem()}, storage.Seed{})
	if err == nil {
		err = store.Append(nil, []*raftpb.Entry{{Index: new(uint64(1)), Term: new(uint64(1))}})
	}
	if err != nil {
		t.Fatal(err)
	}
	machine := statemachine.New(1, 1, statemachine.DefaultLimits())
	machine.Apply(1, nil)
	world := simulated.NewWorld(1)
	loop := world.NewProcess(event.Peer{}).NewLoop()
	env := &base.Env{Config: base.Config{Members: []base.Peer{{}}, Memory: memory}, Loop: loop, Logger: slog.New(slog.DiscardHandler), BackgroundWorker: loop.NewWorker()}
	base.MustSucceed(env.Config.Resolve())
	return &Writer{
		Instance: &base.Instance{Env: env, Store: store}, Applied: &machine.Publish().Snapshot,
		Work:              new(apply.WorkLog),
		Layout:            new(atomic.Pointer[treefiles.Layout]),
		Capture:           func(done func(apply.Captured)) { done(apply.Captured{State: machine.State(), Index: 1, Term: 1}) },
		FindTruncateIndex: func(index uint64) (uint64, bool) { return index, *isDurable },
	}, world
}

func TestWriterCommitsOnlyOnceLogIsDurable(t *testing.T) {
	isDurable := false
	writer, world := newWriter(t, nil, &isDurable)
	if writer.StartIfDue(false, 0) || !writer.StartIfDue(false, 1) {
		t.Fatal("expected a checkpoint of a short log to start only for minIndex 1")
	}
	for expectedIndex := range uint64(2) {
		world.Run(time.Second)
		if index := writer.Store.Checkpoint().Metadata.GetIndex(); index != expectedIndex || writer.IsWriting() == isDurable {
			t.Fatalf("isDurable=%t: the checkpoint has index %d, expected %d; IsWriting is %t", isDurable, index, expectedIndex, writer.IsWriting())
		}
		isDurable = true
	}
}

func TestShortageAbortsOneCheckpointAndCompletesTheNext(t *testing.T) {
	memory := new(recordingMemory)
	writer, world := newWriter(t, memory, new(true))
	for expectedIndex := range uint64(2) {
		if writer.TickCount = writer.RetryTick; !writer.StartIfDue(false, 1) {
			t.Fatalf("attempt %d did not start", expectedIndex)
		}
		if memory.abort(); writer.job.cursor.export != nil {
			t.Errorf("attempt %d retains its snapshot after the shortage", expectedIndex)
		}
		world.Run(time.Second)
		if index := writer.Store.Checkpoint().Metadata.GetIndex(); index != expectedIndex || writer.IsWriting() {
			t.Fatalf("the checkpoint has index %d, expected %d; IsWriting is %t", index, expectedIndex, writer.IsWriting())
		}
	}
	if writer.isRequired {
		t.Error("isRequired is set after a checkpoint succeeded")
	}
}
