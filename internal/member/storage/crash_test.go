package storage

import (
	"errors"
	"fmt"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// wrapOptions returns options that call inject before every operation on either filesystem.
func wrapOptions(dataFS, witnessFS vfs.FS, inject errorfs.InjectorFunc) Options {
	return newOptions(errorfs.Wrap(dataFS, inject), errorfs.Wrap(witnessFS, inject))
}

// requireRecovery checks that options opens to one of candidates, with its witness, and returns that one.
func requireRecovery(t *testing.T, options Options, description string, candidates ...model) model {
	t.Helper()
	actual, hasWitness, err := openModel(options)
	if err != nil || !hasWitness {
		t.Fatalf("%s: error %v, hasWitness %v", description, err, hasWitness)
	}
	for _, candidate := range candidates {
		if actual.isEqual(candidate) {
			candidate.pendingCommit = max(candidate.hardState.Commit, candidate.checkpointIndex)
			return candidate
		}
	}
	t.Fatalf("%s: recovered %v, expected one of %v", description, actual, candidates)
	return model{}
}

func TestCrashAtEveryOperation(t *testing.T) {
	for seed := range uint64(15) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			dataFS, witnessFS := vfs.NewCrashableMem(), vfs.NewCrashableMem()
			var candidates []model
			var current step
			var crashCount uint64
			checkCrash := func(operation errorfs.Op) error {
				if candidates == nil || operation.Kind.ReadOrWrite() == errorfs.OpIsRead {
					return nil
				}
				for _, percent := range []int{0, 50, 100} {
					crashCount++
					options := newOptions(crashFS(dataFS, percent, crashCount), cloneFS(witnessFS))
					description := fmt.Sprintf("crash in %q before %v with %d%% unsynced data", current.name, operation, percent)
					requireRecovery(t, options, description, candidates...)
				}
				return nil
			}
			s, m := createStore(t, wrapOptions(dataFS, witnessFS, checkCrash))
			if seed >= 9 {
				// The first write upgrades the manifest, within a segment or at its end.
				appendUnpadded(t, s, &m, []int{3, 200}[seed%2])
				if seed >= 13 {
					s.ExcludeEarlierReleases(formatVersion)
				}
			}
			generator := newWorkload(seed)
			for stepIndex := range 60 {
				if seed >= 6 && stepIndex == 10 {
					s.ExcludeEarlierReleases(formatVersion)
				}
				current = generator.generateStep(m)
				candidates = []model{m, current.after}
				requireNoError(t, current.run(s))
				m = current.after
				requireRecovery(t, newOptions(crashFS(dataFS, 0, 0), cloneFS(witnessFS)), "crash after "+current.name, m)
			}
			if crashCount < 500 {
				t.Fatalf("only %d crashes were tested", crashCount)
			}
		})
	}
}

// Each failure is followed by a reopen that may itself fail, and then by a power
// loss, which exposes anything that the reopen trusted without syncing it.
func TestRecoveryAfterWriteErrors(t *testing.T) {
	for seed := range uint64(60) {
		dataFS, witnessFS := vfs.NewCrashableMem(), vfs.NewCrashableMem()
		generator, failurePeriod := newWorkload(seed), 0
		options := wrapOptions(dataFS, witnessFS, func(errorfs.Op) error {
			if failurePeriod > 0 && generator.random.IntN(failurePeriod) == 0 {
				return syscall.ENOSPC
			}
			return nil
		})
		s, m := createStore(t, options)
		if seed >= 30 {
			appendUnpadded(t, s, &m, 3)
		}
		failurePeriod = 40
		failureCount := 0
		for stepIndex := range 150 {
			if seed >= 20 && stepIndex >= 10 {
				s.ExcludeEarlierReleases(formatVersion)
			}
			current := generator.generateStep(m)
			err := current.run(s)
			if err == nil {
				m = current.after
				continue
			}
			requireError(t, err, syscall.ENOSPC)
			failureCount++
			closed := m // Close syncs the commit index, unless the store has failed
			closed.hardState.Commit = m.pendingCommit
			_ = s.Close()
			for s, err = Open(options); err != nil; s, err = Open(options) {
				requireError(t, err, syscall.ENOSPC)
			}
			m = requireRecovery(t, newOptions(crashFS(dataFS, 0, 0), cloneFS(witnessFS)),
				fmt.Sprintf("seed %d, error in %q", seed, current.name), m, closed, current.after)
			if err := s.Append(newHardState(hardState{m.hardState.Term, m.hardState.Vote, m.pendingCommit}), nil); err != nil {
				t.Fatal(err)
			}
		}
		if failureCount == 0 {
			t.Fatalf("seed %d injected no failure", seed)
		}
	}
}

func TestSyncErrorIsSticky(t *testing.T) {
	isFull := false
	s, _ := createStore(t, wrapOptions(vfs.NewMem(), vfs.NewMem(), func(operation errorfs.Op) error {
		if isFull && operation.Kind == errorfs.OpFileSyncData {
			return syscall.ENOSPC
		}
		return nil
	}))
	isFull = true
	_, err := s.NewCheckpoint(newInfo(1, 1))
	requireError(t, err, syscall.ENOSPC)
	requireError(t, s.PrepareSegment(), syscall.ENOSPC)
	isFull = false
	requireNoError(t, appendText(s, "after background errors"))

	isFull = true
	requireError(t, appendText(s, "failed"), syscall.ENOSPC)
	isFull = false
	requireError(t, appendText(s, "refused"), syscall.ENOSPC)
	requireError(t, s.Append(nil, nil), syscall.ENOSPC)
	requireError(t, s.CreateWitness(), syscall.ENOSPC)
	if s.LastIndex() != 2 {
		t.Fatalf("LastIndex is %d, expected 2", s.LastIndex())
	}
}

func TestCreateAndWipeAreAtomic(t *testing.T) {
	dataFS, witnessFS := vfs.NewCrashableMem(), vfs.NewCrashableMem()
	seed, expected := newSeed()
	var crashCount uint64
	options := wrapOptions(dataFS, witnessFS, func(operation errorfs.Op) error {
		for _, percent := range []int{0, 30, 70, 100} {
			crashCount++
			crashed := newOptions(crashFS(dataFS, percent, crashCount), cloneFS(witnessFS))
			actual, _, err := openModel(crashed)
			if errors.Is(err, ErrEmpty) {
				s, _ := createStore(t, crashed)
				requireNoError(t, s.Close())
			} else if err != nil || !actual.isEqual(expected) {
				t.Fatalf("crash before %v: recovered %v with error %v", operation, actual, err)
			}
		}
		return nil
	})
	for range 2 {
		s, err := Create(options, seed)
		requireNoError(t, err)
		requireNoError(t, s.CreateWitness())
		requireNoError(t, s.Close())
		requireRecovery(t, newOptions(crashFS(dataFS, 0, 0), cloneFS(witnessFS)), "crash after Create", expected)
		requireNoError(t, Wipe(options))
		_, err = Open(newOptions(crashFS(dataFS, 0, 0), cloneFS(witnessFS)))
		requireError(t, err, ErrEmpty)
	}
}
