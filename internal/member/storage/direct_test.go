package storage

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

// requireRecoveryOfCopy opens a copy of the open store of options, as a process would after a crash.
func requireRecoveryOfCopy(t *testing.T, options Options, description string, candidates ...model) {
	t.Helper()
	copied := newDiskOptions(t)
	requireNoError(t, os.CopyFS(copied.Directory, os.DirFS(filepath.Clean(options.Directory))))
	requireNoError(t, os.CopyFS(copied.WitnessDirectory, os.DirFS(options.WitnessDirectory)))
	requireRecovery(t, copied, description, candidates...)
}

// Each direct write is torn, garbled and completed in turn. Half of them then count as failed, so that Finish repeats them.
func TestCrashDuringDirectAppend(t *testing.T) {
	options := newDiskOptions(t)
	options.SegmentBytes = 8 * initialSegmentBytes
	s, m := createStore(t, options)
	defer s.Close()
	requireNoError(t, s.SetIdentity(m.identity))
	if !s.log.direct.isOpen {
		t.Skip("the temporary directory has no direct I/O")
	}
	generator, directCount, scratch := newWorkload(1), 0, allocatePages(maxDirectBytes)
	const stepCount = 40
	for stepIndex := range stepCount {
		if stepIndex == stepCount/2 {
			s.ExcludeEarlierReleases()
		}
		if stepIndex%4 == 3 {
			other := generator.generateStep(m)
			requireNoError(t, other.run(s))
			m = other.after
		}
		after := generator.generateAppend(m, m.getLastIndex()+1).after
		pending := PendingAppend{Store: s, HardState: newHardState(after.hardState), Entries: after.entries[len(m.entries):]}
		write, isDirect := pending.PrepareWrite()
		crashAfter := func(name string, data []byte, candidates ...model) {
			_, err := unix.Pwrite(write.Descriptor, data, write.Offset)
			requireNoError(t, err)
			requireRecoveryOfCopy(t, options, fmt.Sprintf("step %d, %s write", stepIndex, name), candidates...)
		}
		if isDirect {
			directCount++
			torn := scratch[:copy(scratch, write.Data)]
			for sector := range slices.Chunk(torn, 512) {
				if generator.random.IntN(2) == 0 {
					clear(sector)
				}
			}
			crashAfter("torn", torn, m, after)
			_, _ = rand.NewChaCha8([32]byte{byte(stepIndex)}).Read(torn[:pageBytes])
			crashAfter("garbled", torn, m)
		}
		isDurable := isDirect && stepIndex%2 == 0
		if isDurable {
			crashAfter("complete", write.Data, after)
		}
		requireNoError(t, pending.Finish(isDurable))
		m = after
		requireRecoveryOfCopy(t, options, fmt.Sprint("after step ", stepIndex), m)
		// These reads fill the page cache, which later direct writes must not leave stale.
		if actual, err := readModel(s); err != nil || !actual.isEqual(m) {
			t.Fatalf("step %d: read %v with error %v, expected %v", stepIndex, actual, err, m)
		}
	}
	if directCount < stepCount/2 || directCount == stepCount {
		t.Errorf("%d of %d appends were direct, expected all but those that rotate or upgrade", directCount, stepCount)
	}
}
