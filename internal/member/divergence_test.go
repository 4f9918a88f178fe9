package member

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/storage"
	"holloway.example/rootcast/internal/state/statemachine"
)

func requireBackupAdvice(t *testing.T, err error) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), "only copy") || !strings.Contains(err.Error(), "rootcast backup") {
		t.Fatalf("error is %v, expected the advice to back up the data directory", err)
	}
}

// The member can apply nothing after its wrong entry, and its peers have no digest at that index.
func TestConflictingCommittedEntryStopsMember(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	c.requireConvergence()
	diverged := c.waitForLeader()
	diverged.mayDiverge = true
	_, batch := diverged.buildPut("conflicting", nil)
	diverged.kill(false)
	config := diverged.buildConfig()
	store, err := storage.Open(config.BuildStorageOptions())
	c.requireNoError(err)
	entry := &raftpb.Entry{Term: store.HardState().Term, Index: new(store.LastIndex() + 1), Data: statemachine.EncodeEntry(0, batch)}
	c.requireNoError(store.Append(&raftpb.HardState{Term: entry.Term, Vote: store.HardState().Vote, Commit: entry.Index}, []*raftpb.Entry{entry}))
	c.requireNoError(store.Close())
	c.waitForLeader().putMany("later", 3)

	diverged.start()
	c.waitUntil("the diverged member stops", func() bool { return diverged.fatalErr != nil })
	requireBackupAdvice(t, diverged.fatalErr)
	diverged.cutPower()
	_, err = OpenReplica(diverged.loop, diverged.buildConfig())
	requireBackupAdvice(t, err)

	state, err := ReadDataDirectory(diverged.disk, config.DataDirectory, slog.New(slog.DiscardHandler))
	c.requireNoError(err)
	if _, item := state.Tree.Value([]byte("conflicting")); item.Version == 0 {
		t.Error("the backup lacks the key that only the stopped member has")
	}
	diverged.disk = vfs.NewCrashableMem()
	diverged.start()
	c.requireConvergence()
}

func TestDigestDivergenceRefusesRestart(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	m := c.waitForLeader()
	m.put("first", nil)
	m.mayDiverge = true
	_, batch := m.buildPut("phantom", nil)
	m.replica.applier.Machine.Apply(m.snapshot.Index+1, statemachine.EncodeEntry(0, batch))
	m.propose("second", nil)
	c.waitUntil("the diverged member stops", func() bool { return m.fatalErr != nil })
	m.cutPower()
	_, err := OpenReplica(m.loop, m.buildConfig())
	requireBackupAdvice(t, err)
}
