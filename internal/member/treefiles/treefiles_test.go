package treefiles

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/storage"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/statemachine"
)

const testRangeBytes = 32 << 10

// testMember applies commits, and writes their checkpoints.
type testMember struct {
	*testing.T
	store   *storage.Store
	machine *statemachine.Machine
	layout  *Layout
	index   uint64
}

func newTestMember(t *testing.T, level statemachine.FeatureLevel) *testMember {
	store, err := storage.Create(storage.Options{FS: vfs.NewMem(), Directory: "/data", WitnessFS: vfs.NewMem()}, storage.Seed{})
	m := &testMember{T: t, store: store, machine: statemachine.New(1, 1, statemachine.DefaultLimits())}
	m.requireNoError(err)
	m.applyBatch(statemachine.AppendLevel(nil, level))
	return m
}

func (m *testMember) requireNoError(err error) {
	m.Helper()
	if err != nil {
		m.Fatal(err)
	}
}

func (m *testMember) applyBatch(batch []byte) {
	m.index++
	m.requireNoError(m.store.Append(nil, []*raftpb.Entry{{Index: new(m.index), Term: new(uint64(1))}}))
	m.machine.Apply(m.index, statemachine.EncodeEntry(0, batch))
	m.machine.Publish()
}

// commit commits the operations that buildOperation returns for each index below count.
func (m *testMember) commit(count int, buildOperation func(index int) kv.Operation) {
	m.Helper()
	body, version := wire.CommitBody{ID: wire.CommitID{Sequence: m.index}}, m.machine.State().Version
	for index := range count {
		body.Txn.Operations = append(body.Txn.Operations, buildOperation(index))
	}
	if m.applyBatch(statemachine.AppendCommit(nil, 1, new(wire.Codec).Append(nil, &body))); m.machine.State().Version == version {
		m.Fatal("the commit was refused")
	}
}

func buildPut(keyIndex int) kv.Operation {
	return kv.Operation{Kind: kv.OperationPut, Key: fmt.Sprintf("%06d", keyIndex), Value: make([]byte, 100)}
}

// writeCheckpoint returns the size of the new runs.
func (m *testMember) writeCheckpoint() (runBytes int64) {
	m.Helper()
	state, oldParts := m.machine.State(), m.store.ListPartBytes()
	plan := NewPlan(m.layout, oldParts, &state.Snapshot, testRangeBytes)
	writer, err := m.store.NewCheckpoint(storage.CheckpointInfo{Metadata: &raftpb.SnapshotMetadata{Index: new(m.index), Term: new(uint64(1))}})
	m.requireNoError(err)
	m.requireNoError(errors.Join(state.ExportHead(writer.Add), plan.Export(state.Tree.NewSweep(), writer.StartPart, writer.Add),
		writer.Finish(), m.store.CommitCheckpoint(writer, m.index)))
	m.layout = plan.Commit()
	for id, size := range m.store.ListPartBytes() {
		runBytes += size - oldParts[id]
	}
	return runBytes
}

// restart continues from the checkpoint.
func (m *testMember) restart() {
	m.Helper()
	reader, err := m.store.OpenCheckpoint()
	m.requireNoError(err)
	machine, layout, err := Load(reader)
	m.requireNoError(errors.Join(err, reader.Close()))
	if machine.State().Digest != m.machine.State().Digest {
		m.Fatal("the loaded state has another digest")
	}
	m.machine, m.layout = machine, layout
}

func TestScatteredWritesCostLittleMoreThanTheirSize(t *testing.T) {
	const keyCount, writeCount, checkpointCount = 10_000, 500, 100
	m, random := newTestMember(t, statemachine.LevelCapacity), rand.New(rand.NewPCG(1, 1))
	m.commit(keyCount, buildPut)
	baseBytes, totalBytes := m.writeCheckpoint(), int64(0)
	for count := range checkpointCount {
		m.commit(writeCount, func(int) kv.Operation { return buildPut(random.IntN(keyCount)) })
		runBytes := m.writeCheckpoint()
		if totalBytes += runBytes; runBytes > baseBytes/3 || m.store.CheckpointBytes() > 2*baseBytes {
			t.Fatalf("checkpoint %d wrote %d bytes and has %d; the data has %d", count, runBytes, m.store.CheckpointBytes(), baseBytes)
		}
		if count%10 == 0 {
			m.restart()
		}
	}
	if changedBytes := baseBytes * writeCount / keyCount * checkpointCount; totalBytes > changedBytes*5/2 {
		t.Errorf("the checkpoints wrote %d bytes for %d of changes", totalBytes, changedBytes)
	}
}

func TestRangesFollowGrowthAndDeletions(t *testing.T) {
	for seed := range uint64(8) {
		m, random := newTestMember(t, statemachine.LevelCapacity), rand.New(rand.NewPCG(seed, 2))
		for range 120 {
			first, count := random.IntN(20_000), 1<<random.IntN(13)
			switch random.IntN(8) {
			case 0:
				m.commit(1, func(int) kv.Operation {
					return kv.Operation{Kind: kv.OperationDeleteRawPrefix, Key: buildPut(first).Key[:1+random.IntN(5)]}
				})
			case 1, 2:
				m.commit(count, func(index int) kv.Operation {
					return kv.Operation{Kind: kv.OperationDelete, Key: buildPut(first + index).Key}
				})
			case 3:
				m.commit(1, func(int) kv.Operation {
					return kv.Operation{Kind: kv.OperationAppend, Key: buildPut(first % 3 * 7000).Key, Value: make([]byte, 20*count)}
				})
			default:
				m.commit(count, func(index int) kv.Operation { return buildPut(first + index) })
			}
			if random.IntN(2) == 0 {
				continue
			}
			m.writeCheckpoint()
			dataBytes := int64(m.machine.State().Tree.DataBytes())
			if rangeCount := int64(len(m.layout.ranges)); rangeCount > 4*dataBytes/testRangeBytes+2 {
				t.Fatalf("seed %d: %d bytes of data have %d ranges", seed, dataBytes, rangeCount)
			}
			if random.IntN(3) == 0 {
				m.restart()
			}
		}
	}
}

func TestLostDeletionsRewriteOnlyChangedRanges(t *testing.T) {
	m := newTestMember(t, statemachine.LevelCapacity)
	m.commit(10_000, buildPut)
	baseBytes := m.writeCheckpoint()
	m.commit(2000, func(index int) kv.Operation {
		if index == 0 {
			return kv.Operation{Kind: kv.OperationDelete, Key: buildPut(5000).Key}
		}
		return kv.Operation{Kind: kv.OperationDelete, Key: fmt.Sprintf("%01000d", index)}
	})
	if runBytes := m.writeCheckpoint(); runBytes < testRangeBytes/2 || runBytes > 2*testRangeBytes {
		t.Errorf("the checkpoint wrote %d of %d bytes, expected one range", runBytes, baseBytes)
	}
	m.restart()
}

func TestLevelOfEarlierReleaseHasOnlyNodes(t *testing.T) {
	m := newTestMember(t, statemachine.LevelCapacity-1)
	m.commit(1000, buildPut)
	m.writeCheckpoint()
	if m.restart(); m.layout != nil || len(m.store.ListPartBytes()) != 0 {
		t.Error("the checkpoint has runs")
	}
}
