package member

import (
	"cmp"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"

	"holloway.example/rootcast/internal/member/datadir"
	"holloway.example/rootcast/internal/member/storage"
	"holloway.example/rootcast/internal/member/treefiles"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/statemachine"
)

var (
	restartKeyCount  = flag.Int("restart-keys", 1_000_000, "number of keys in the checkpoint of BenchmarkRestart")
	restartLogBytes  = flag.Int64("restart-log-bytes", 100<<20, "size of the log of BenchmarkRestart")
	restartDirectory = flag.String("restart-directory", "", "directory that BenchmarkRestart fills once and keeps (default: a temporary one)")
)

// restartSource encodes commits of 24-byte keys and values of 20 to 280 bytes.
type restartSource struct {
	random *rand.Rand
	codec  wire.Codec
	body   wire.CommitBody
	value  [280]byte
}

func (s *restartSource) appendCommit(batch []byte, recentIndex uint64, keyCount int, drawKey func() int) []byte {
	binary.LittleEndian.PutUint64(s.body.ID.Client[:], s.random.Uint64())
	s.body.RecentIndex, s.body.Txn.Operations = recentIndex, s.body.Txn.Operations[:0]
	for range keyCount {
		s.body.Txn.Operations = append(s.body.Txn.Operations,
			kv.Operation{Kind: kv.OperationPut, Key: fmt.Sprintf("bench/data/%013d", drawKey()), Value: s.value[:20+s.random.IntN(261)]})
	}
	return statemachine.AppendCommit(batch, 1, s.codec.Append(nil, &s.body))
}

func (s *restartSource) writeCheckpoint(config *ReplicaConfig) error {
	machine := statemachine.New(1, 1, statemachine.Limits{})
	machine.Apply(1, statemachine.EncodeEntry(0, statemachine.AppendLevel(nil, statemachine.LevelCapacity)))
	index, loadedCount := uint64(1), 0
	for ; loadedCount < *restartKeyCount; index++ {
		machine.Apply(index+1, statemachine.EncodeEntry(0, s.appendCommit(nil, index, 4096, func() int { loadedCount++; return loadedCount })))
		if index%64 == 0 {
			machine.SkipPublish()
		}
	}
	machine.Publish()
	if _, err := datadir.CreateStore(config, machine, false); err != nil {
		return err
	}
	return rewriteInRanges(config, machine.State())
}

// rewriteInRanges replaces the single file of a new store by the files that a running member writes.
func rewriteInRanges(config *ReplicaConfig, state *statemachine.State) (err error) {
	store, err := storage.Open(config.BuildStorageOptions())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	writer, err := store.NewCheckpoint(store.Checkpoint())
	if err != nil {
		return err
	}
	writer.BatchSyncs(64 << 20)
	plan := treefiles.NewPlan(nil, nil, &state.Snapshot, uint64(config.CheckpointLogBytes))
	return errors.Join(state.ExportHead(writer.Add), plan.Export(state.Tree.NewSweep(), writer.StartPart, writer.Add),
		writer.Finish(), store.CommitCheckpoint(writer, 0))
}

// extendLog appends commits of 1 to 4 uniformly random keys, which are the slowest to replay.
func (s *restartSource) extendLog(config *ReplicaConfig) error {
	const commitsPerEntry, entriesPerSync = 40, 256
	store, err := storage.Open(config.BuildStorageOptions())
	for err == nil && store.LogBytes() < *restartLogBytes {
		entries, index := make([]*raftpb.Entry, entriesPerSync), store.LastIndex()
		for offset := range entries {
			data := statemachine.EncodeEntry(0, nil)
			for range commitsPerEntry {
				data = s.appendCommit(data, index, 1+s.random.IntN(4), func() int { return s.random.IntN(*restartKeyCount) })
			}
			index++
			entries[offset] = &raftpb.Entry{Index: new(index), Term: new(uint64(1)), Data: data}
		}
		err = store.Append(&raftpb.HardState{Term: new(uint64(1)), Commit: new(index)}, entries)
	}
	if err != nil {
		return err
	}
	return store.Close()
}

func evictFiles(b *testing.B, directory string) {
	paths, err := filepath.Glob(filepath.Join(directory, "*"))
	for index := 0; index < len(paths) && err == nil; index++ {
		var file vfs.File
		if file, err = vfs.Default.Open(paths[index]); err == nil {
			err = errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close())
		}
	}
	if err != nil {
		b.Fatal(err)
	}
}

// BenchmarkRestart opens a data directory that is not in the page cache. Filling it leaves
// mapped memory behind, so only a second process with the same -restart-directory starts cold.
func BenchmarkRestart(b *testing.B) {
	config := ReplicaConfig{
		Name: "m0", Members: []Peer{{Name: "m0"}}, FS: vfs.Default, DataDirectory: cmp.Or(*restartDirectory, b.TempDir()),
		WitnessFS: vfs.NewMem(), WitnessDirectory: "/witness", Random: rand.New(rand.NewPCG(1, 1)),
	}
	source := restartSource{random: rand.New(rand.NewPCG(rand.Uint64(), 1))}
	err := config.Resolve()
	if err == nil && storage.CheckEmpty(config.BuildStorageOptions()) == nil {
		err = source.writeCheckpoint(&config)
	}
	if err == nil {
		err = source.extendLog(&config)
	}
	if err != nil {
		b.Fatal(err)
	}
	for b.Loop() {
		evictFiles(b, config.DataDirectory)
		replica, err := OpenReplica(nil, config)
		if err != nil || replica.disk.Store == nil {
			b.Fatalf("opening %q returned error %v, or no store", config.DataDirectory, err)
		}
		b.ReportMetric(float64(replica.pipeline.Applied.Snapshot.Tree.KeyCount()), "keys")
		b.ReportMetric(float64(replica.disk.Store.LogBytes()), "log-bytes")
		if err := replica.disk.Store.Close(); err != nil {
			b.Fatal(err)
		}
	}
}
