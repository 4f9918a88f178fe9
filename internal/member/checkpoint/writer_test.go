package checkpoint

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/event/simulated"
	"holloway.example/rootcast/internal/member/apply"
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/statemachine"
	"holloway.example/rootcast/internal/storage"
)

func TestWriterCommitsOnlyOnceLogIsDurable(t *testing.T) {
	store, err := storage.Create(storage.Options{FS: vfs.NewMem(), Directory: "/data", WitnessFS: vfs.NewMem()}, storage.Seed{})
	if err == nil {
		err = store.Append(nil, []*raftpb.Entry{{Index: new(uint64(1)), Term: new(uint64(1))}})
	}
	if err != nil {
		t.Fatal(err)
	}
	machine := statemachine.New(1, 1, statemachine.DefaultLimits())
	machine.Apply(1, nil)
	world, isDurable := simulated.NewWorld(1), false
	loop := world.NewProcess(event.Peer{}).NewLoop()
	env := &base.Env{Config: base.Config{Members: []base.Peer{{}}}, Loop: loop, Logger: slog.New(slog.DiscardHandler), BackgroundWorker: loop.NewWorker()}
	base.MustSucceed(env.Config.Resolve())
	writer := Writer{
		Instance: &base.Instance{Env: env, Store: store}, Applied: &machine.Publish().Snapshot,
		Capture:           func(done func(apply.Captured)) { done(apply.Captured{State: machine.State(), Index: 1, Term: 1}) },
		FindTruncateIndex: func(index uint64) (uint64, bool) { return index, isDurable },
	}
	if writer.StartIfDue(false, 0) || !writer.StartIfDue(false, 1) {
		t.Fatal("expected a checkpoint of a short log to start only for minIndex 1")
	}
	for expectedIndex := range uint64(2) {
		world.Run(time.Second)
		if index := store.Checkpoint().Metadata.GetIndex(); index != expectedIndex || writer.IsWriting() == isDurable {
			t.Fatalf("isDurable=%t: the checkpoint has index %d, expected %d; IsWriting is %t", isDurable, index, expectedIndex, writer.IsWriting())
		}
		isDurable = true
	}
}
