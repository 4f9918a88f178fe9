package storage

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
)

// model is the expected content of a store. Steps copy it and never modify its slices.
type model struct {
	identity            Identity
	hardState           hardState // durable
	pendingCommit       uint64
	baseIndex, baseTerm uint64
	entries             []*raftpb.Entry
	checkpointIndex     uint64
	records             [][]byte
}

func (m model) getLastIndex() uint64 { return m.baseIndex + uint64(len(m.entries)) }

func (m model) getTerm(index uint64) uint64 {
	if index == m.baseIndex {
		return m.baseTerm
	}
	return m.entries[index-m.baseIndex-1].GetTerm()
}

func (m model) isEqual(other model) bool {
	describe := func(m model) string {
		m.hardState.Commit = max(m.hardState.Commit, m.checkpointIndex)
		return fmt.Sprint(m.identity, m.hardState, m.baseIndex, m.baseTerm, m.checkpointIndex)
	}
	return describe(m) == describe(other) && slices.EqualFunc(m.records, other.records, bytes.Equal) &&
		slices.EqualFunc(m.entries, other.entries, func(a, b *raftpb.Entry) bool {
			return a.GetIndex() == b.GetIndex() && a.GetTerm() == b.GetTerm() &&
				a.GetType() == b.GetType() && bytes.Equal(a.GetData(), b.GetData())
		})
}

func (m model) String() string {
	return fmt.Sprintf("{identity %v, hard state %v, entries (%d, %d], checkpoint %d with %d records}",
		m.identity, m.hardState, m.baseIndex, m.getLastIndex(), m.checkpointIndex, len(m.records))
}

// readModel reads everything that s stores, through its exported methods.
func readModel(s *Store) (m model, err error) {
	m = model{identity: s.Identity(), baseIndex: s.FirstIndex() - 1, checkpointIndex: s.Checkpoint().Metadata.GetIndex()}
	m.hardState = m.hardState.applyUpdate(s.HardState())
	m.baseTerm, err = s.Term(m.baseIndex)
	if err != nil {
		return m, err
	}
	m.entries, err = s.Entries(s.FirstIndex(), s.LastIndex()+1, math.MaxUint64)
	if err != nil {
		return m, err
	}
	reader, err := s.OpenCheckpoint()
	if err != nil {
		return m, err
	}
	defer reader.Close()
	m.records, err = readRecords(reader.Next)
	return m, err
}

func readRecords(readNext func() ([]byte, error)) ([][]byte, error) {
	var records [][]byte
	for {
		record, err := readNext()
		if errors.Is(err, io.EOF) {
			return records, nil
		} else if err != nil {
			return nil, err
		}
		records = append(records, bytes.Clone(record))
	}
}

// openModel opens a directory, reads it and closes it.
func openModel(options Options) (m model, hasWitness bool, err error) {
	s, err := Open(options)
	if err != nil {
		return m, false, err
	}
	m, err = readModel(s)
	return m, s.HasWitness(), errors.Join(err, s.Close())
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireError(t testing.TB, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

func newOptions(dataFS, witnessFS vfs.FS) Options {
	return Options{
		FS: dataFS, Directory: "/var/member", WitnessFS: witnessFS, WitnessDirectory: "/run/member",
		SegmentBytes: initialSegmentBytes,
	}
}

func cloneFS(source *vfs.MemFS) *vfs.MemFS { return crashFS(source, 100, 0) }

func crashFS(source *vfs.MemFS, unsyncedPercent int, seed uint64) *vfs.MemFS {
	return source.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: rand.New(rand.NewPCG(seed, 0))})
}

func newHardState(h hardState) *raftpb.HardState {
	return &raftpb.HardState{Term: &h.Term, Vote: &h.Vote, Commit: &h.Commit}
}

func newEntry(index, term uint64, data []byte) *raftpb.Entry {
	return &raftpb.Entry{Index: &index, Term: &term, Data: data}
}

func newInfo(index, term uint64) CheckpointInfo {
	return CheckpointInfo{Metadata: &raftpb.SnapshotMetadata{Index: &index, Term: &term}}
}

func exportRecords(records [][]byte) func(visit func([]byte) error) error {
	return func(visit func([]byte) error) error {
		for _, record := range records {
			if err := visit(record); err != nil {
				return err
			}
		}
		return nil
	}
}

// newSeed returns the initial content of a test store.
func newSeed() (Seed, model) {
	m := model{
		identity:  Identity{Name: "member-1", Store: 7, RaftID: 1},
		hardState: hardState{Term: 1, Commit: 1}, pendingCommit: 1,
		baseIndex: 1, baseTerm: 1, checkpointIndex: 1, records: [][]byte{[]byte("seed")},
	}
	return Seed{m.identity, newHardState(m.hardState), newInfo(1, 1), exportRecords(m.records), 0}, m
}

// createStore bootstraps a store, with a witness.
func createStore(t testing.TB, options Options) (*Store, model) {
	t.Helper()
	seed, m := newSeed()
	s, err := Create(options, seed)
	requireNoError(t, err)
	requireNoError(t, s.CreateWitness())
	return s, m
}

// useCheckpoint writes a checkpoint file and passes its finished writer to use.
func useCheckpoint(s *Store, info CheckpointInfo, records [][]byte, use func(*CheckpointWriter) error) error {
	w, err := s.NewCheckpoint(info)
	if err != nil {
		return err
	}
	defer w.Abort()
	if err := writeParts(w, records); err != nil {
		return err
	}
	return use(w)
}

// writeParts makes each record but the first a part of its own, and finishes w.
func writeParts(w *CheckpointWriter, records [][]byte) (err error) {
	for index, record := range records {
		isStored := false
		if index > 0 {
			isStored, err = w.StartPart(sha256.Sum256(record))
		}
		if err == nil && !isStored {
			err = w.Add(record)
		}
		if err != nil {
			return err
		}
	}
	return w.Finish()
}

// step is one atomic change of a store.
type step struct {
	name  string
	after model
	run   func(*Store) error
}

// workload generates steps that a Raft driver could take.
type workload struct{ random *rand.Rand }

func newWorkload(seed uint64) workload { return workload{rand.New(rand.NewPCG(seed, 1))} }

func (w workload) generateBytes(maxBytes int) []byte {
	return bytes.Repeat([]byte{byte(w.random.Uint32()), byte(w.random.Uint32())}, w.random.IntN(maxBytes/2))
}

func (w workload) generateEntries(firstIndex, term uint64, count int) []*raftpb.Entry {
	entries := make([]*raftpb.Entry, count)
	for offset := range entries {
		maxBytes := []int{2, 100, 3000, 3000, 3000, 3000, 24_000}[w.random.IntN(7)]
		entries[offset] = newEntry(firstIndex+uint64(offset), term, w.generateBytes(maxBytes))
		entries[offset].Type = new(raftpb.EntryType(w.random.IntN(3)))
	}
	return entries
}

func (w workload) pickIndex(low, high uint64) uint64 { return low + w.random.Uint64N(high-low+1) }

func (w workload) generateStep(m model) step {
	switch choice := w.random.IntN(20); {
	case choice < 8:
		return w.generateAppend(m, m.getLastIndex()+1)
	case choice < 10:
		m.hardState.Term++
		return w.generateAppend(m, w.pickIndex(m.pendingCommit, m.getLastIndex())+1)
	case choice < 13:
		update := m.hardState
		update.Commit = w.pickIndex(m.pendingCommit, m.getLastIndex())
		m.pendingCommit = update.Commit
		return step{"commit", m, func(s *Store) error { return s.Append(newHardState(update), nil) }}
	case choice < 14:
		m.hardState = hardState{m.hardState.Term + 1, w.pickIndex(1, 5), m.pendingCommit}
		return step{"vote", m, func(s *Store) error { return s.Append(newHardState(m.hardState), nil) }}
	case choice < 15:
		m.identity.Epoch, m.identity.Extra = m.identity.Epoch+1, w.generateBytes(20)
		m.hardState.Commit = m.pendingCommit
		return step{"set identity", m, func(s *Store) error { return s.SetIdentity(m.identity) }}
	case choice < 16:
		return step{"prepare segment", m, (*Store).PrepareSegment}
	case choice < 19:
		return w.generateCheckpoint(m)
	default:
		return w.generateInstall(m)
	}
}

func (w workload) generateAppend(m model, firstIndex uint64) step {
	entries := w.generateEntries(firstIndex, m.hardState.Term, 1+w.random.IntN(3))
	m.entries = slices.Concat(m.entries[:firstIndex-m.baseIndex-1], entries)
	m.hardState.Commit = m.pendingCommit
	return step{"append", m, func(s *Store) error { return s.Append(newHardState(m.hardState), entries) }}
}

func (w workload) generateCheckpoint(m model) step {
	index := w.pickIndex(m.checkpointIndex, m.pendingCommit)
	truncateIndex := w.pickIndex(m.baseIndex, index)
	info := newInfo(index, m.getTerm(index))
	// The new checkpoint shares about half of the parts of the previous one.
	shared := slices.DeleteFunc(slices.Clone(m.records[1:]), func([]byte) bool { return w.random.IntN(2) == 0 })
	m.checkpointIndex = index
	m.records = slices.Concat([][]byte{w.generateBytes(9000), w.generateBytes(10)}, shared, [][]byte{w.generateBytes(100)})
	m.baseIndex, m.baseTerm, m.entries = truncateIndex, m.getTerm(truncateIndex), m.entries[truncateIndex-m.baseIndex:]
	return step{"checkpoint", m, func(s *Store) error {
		return useCheckpoint(s, info, m.records, func(writer *CheckpointWriter) error {
			return s.CommitCheckpoint(writer, truncateIndex)
		})
	}}
}

func (w workload) generateInstall(m model) step {
	index, term := w.pickIndex(1, m.getLastIndex()+10), m.hardState.Term+1
	m.identity.RaftID++
	m.hardState, m.pendingCommit = hardState{Term: term, Commit: index}, index
	m.baseIndex, m.baseTerm, m.entries = index, term, w.generateEntries(index+1, term, w.random.IntN(6))
	m.checkpointIndex, m.records = index, [][]byte{w.generateBytes(9000)}
	return step{"install", m, func(s *Store) error {
		return useCheckpoint(s, newInfo(index, term), m.records, func(writer *CheckpointWriter) error {
			return s.Install(Installation{writer, &m.identity, newHardState(m.hardState), m.entries})
		})
	}}
}
