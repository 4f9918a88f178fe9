package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// runMember opens the directory, checks HasWitness, appends texts and closes it.
func runMember(t *testing.T, dataFS, witnessFS vfs.FS, expectsWitness bool, texts ...string) {
	t.Helper()
	s, err := Open(newOptions(dataFS, witnessFS))
	requireNoError(t, err)
	if s.HasWitness() != expectsWitness {
		t.Fatalf("HasWitness is %v, expected %v", s.HasWitness(), expectsWitness)
	}
	// Each new segment adds the sync of a seal.
	initialCount := s.log.state.Position.SyncCount - s.log.tail.Number
	for _, text := range texts {
		requireNoError(t, appendText(s, text))
	}
	if count := s.log.state.Position.SyncCount - s.log.tail.Number - initialCount; count != uint64(len(texts)) {
		t.Fatalf("SyncCount rose by %d in %d appends", count, len(texts))
	}
	requireNoError(t, s.Close())
}

func bootstrapMember(t *testing.T) (dataFS, witnessFS *vfs.MemFS) {
	dataFS, witnessFS = vfs.NewCrashableMem(), vfs.NewCrashableMem()
	s, _ := createStore(t, newOptions(dataFS, witnessFS))
	requireNoError(t, s.Close())
	return dataFS, witnessFS
}

func TestWitnessDetectsRollback(t *testing.T) {
	dataFS, witnessFS := bootstrapMember(t)
	oldFS := cloneFS(dataFS)
	runMember(t, dataFS, witnessFS, true, "acknowledged")
	runMember(t, dataFS, witnessFS, true)
	runMember(t, oldFS, witnessFS, false, "written during recovery")
	runMember(t, oldFS, witnessFS, false)
	// The newer disk lacks what the member wrote during recovery.
	runMember(t, dataFS, witnessFS, false)
}

func TestWitnessRejectsDivergedDiskAtAnySyncCount(t *testing.T) {
	dataFS, witnessFS := bootstrapMember(t)
	divergedFS := cloneFS(dataFS)
	runMember(t, dataFS, witnessFS, true, "first", "second")
	for range 5 {
		runMember(t, divergedFS, vfs.NewMem(), false, "second")
		runMember(t, divergedFS, cloneFS(witnessFS), false)
	}
}

func TestWitnessMayLagByOneSyncOnly(t *testing.T) {
	dataFS, witnessFS := bootstrapMember(t)
	laggingFS := cloneFS(witnessFS)
	runMember(t, dataFS, witnessFS, true, "first")
	runMember(t, dataFS, cloneFS(laggingFS), true)
	runMember(t, dataFS, witnessFS, true, "second")
	runMember(t, dataFS, laggingFS, false)
}

func TestAbsentOrDamagedWitness(t *testing.T) {
	dataFS, witnessFS := bootstrapMember(t)
	runMember(t, dataFS, vfs.NewMem(), false)

	damaged := directory{cloneFS(witnessFS), newOptions(nil, nil).WitnessDirectory}
	requireNoError(t, damaged.writeFile(witnessName, []byte("garbage")))
	runMember(t, dataFS, damaged.fs, false)

	s, err := Open(newOptions(dataFS, witnessFS))
	requireNoError(t, err)
	requireNoError(t, s.RevokeWitness())
	requireNoError(t, appendText(s, "not witnessed"))
	requireNoError(t, s.Close())
	runMember(t, dataFS, witnessFS, false)
}

func TestInterruptedWitnessCreationIsNoRollback(t *testing.T) {
	dataFS, witnessFS := bootstrapMember(t)
	options := newOptions(dataFS, witnessFS)
	requireNoError(t, directory{witnessFS, options.WitnessDirectory}.writeFile(witnessName, nil))
	s, err := Open(options)
	requireNoError(t, err)
	if s.HasWitness() || s.WasRolledBack() {
		t.Errorf("HasWitness is %v and WasRolledBack is %v, expected neither", s.HasWitness(), s.WasRolledBack())
	}
	requireNoError(t, s.CreateWitness())
	requireNoError(t, s.Close())
	runMember(t, dataFS, witnessFS, true)
}

func TestWipeKeepsEvidenceOfRollback(t *testing.T) {
	dataFS, witnessFS := bootstrapMember(t)
	restoredFS := cloneFS(dataFS)
	requireNoError(t, Wipe(newOptions(dataFS, witnessFS)))
	s, err := Create(newOptions(dataFS, witnessFS), Seed{})
	requireNoError(t, err)
	requireNoError(t, s.Close())
	for _, opened := range []vfs.FS{dataFS, restoredFS} {
		s, err := Open(newOptions(opened, witnessFS))
		requireNoError(t, err)
		if expected := opened == restoredFS; s.HasWitness() || s.WasRolledBack() != expected {
			t.Errorf("HasWitness is %v and WasRolledBack is %v, expected false and %v", s.HasWitness(), s.WasRolledBack(), expected)
		}
		requireNoError(t, s.Close())
	}
}
