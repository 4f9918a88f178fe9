package raftlog

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/apply"
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/recovery/rejoin"
	"holloway.example/rootcast/internal/member/storage"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/event/simulated"
)

func TestQueuedMessagesShareOneSyncBeforeDelivery(t *testing.T) {
	store, err := storage.Create(storage.Options{FS: vfs.NewMem(), Directory: "/data", WitnessFS: vfs.NewMem()}, storage.Seed{})
	if err != nil {
		t.Fatal(err)
	}
	world := simulated.NewWorld(1)
	loop := world.NewProcess(event.Peer{}).NewLoop()
	env := &base.Env{Loop: loop, DiskWorker: loop.NewWorker(), BackgroundWorker: loop.NewWorker()}
	log := New(&base.Instance{Env: env, Store: store, ScheduleFlush: func() {}}, store.HardState(), new(apply.State), nil)
	var durable rejoin.Disk
	var deliveries []rejoin.Position
	appender := NewAppender(log, &durable, Callbacks{Deliver: func([]*raftpb.Message) { deliveries = append(deliveries, durable.Last) }})
	expected := rejoin.Position{Term: 2, Index: 2}
	for _, position := range []rejoin.Position{{Term: 1, Index: 1}, {Term: 1, Index: 2}, {Term: 1, Index: 3}, expected} {
		appender.Push(&raftpb.Message{Entries: []*raftpb.Entry{{Term: &position.Term, Index: &position.Index}}})
	}
	loop.Post(appender.StartWrite)
	world.Run(time.Second)
	if !slices.Equal(deliveries, []rejoin.Position{expected}) || log.EndIndex != expected.Index || env.Counters.LogSyncs.Load() != 1 {
		t.Errorf("deliveries saw the durable positions %v, and the log ends at %d; expected one sync of %v", deliveries, log.EndIndex, expected)
	}
}
