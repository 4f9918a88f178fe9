package storage

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

// copyStore returns what a process would find after a crash of the open store of options.
func copyStore(t *testing.T, options Options) Options {
	t.Helper()
	copied := newDiskOptions(t)
	requireNoError(t, os.CopyFS(copied.Directory, os.DirFS(filepath.Clean(options.Directory))))
	requireNoError(t, os.CopyFS(copied.WitnessDirectory, os.DirFS(options.WitnessDirectory)))
	return copied
}

// Each direct write is torn, garbled and completed in a copy of the earlier state. Half of them fail, so that Append repeats them.
func TestCrashDuringDirectAppend(t *testing.T) {
	options := newDiskOptions(t)
	options.SegmentBytes = 8 * initialSegmentBytes
	s, m := createStore(t, options)
	defer s.Close()
	requireNoError(t, s.SetIdentity(m.identity))
	if !s.log.direct.isOpen {
		t.Skip("the temporary directory has no direct I/O")
	}
	generator, directCount := newWorkload(1), 0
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
		before, segmentNumber, version, offset := copyStore(t, options), s.log.tail.Number, s.log.version, s.log.tailOffset
		tailPath, err := os.Readlink(fmt.Sprint("/proc/self/fd/", s.log.file.Fd()))
		requireNoError(t, err)
		descriptor, mustFail := s.log.direct.descriptor, stepIndex%2 == 1
		if mustFail {
			s.log.direct.descriptor, err = unix.Open(tailPath, unix.O_RDONLY, 0)
			requireNoError(t, errors.Join(err, unix.Close(descriptor)))
		}
		requireNoError(t, s.Append(newHardState(after.hardState), after.entries[len(m.entries):]))
		if mustFail {
			requireNoError(t, s.log.direct.close())
			s.log.openDirectFile()
		}
		if s.log.tail.Number == segmentNumber && s.log.version == version {
			content, err := os.ReadFile(tailPath)
			requireNoError(t, err)
			frame := content[offset:s.log.tailOffset]
			if bytes.HasPrefix(s.directBuffer, frame) {
				directCount++
			}
			crashAfter := func(name string, data []byte, candidates ...model) {
				crashed := copyStore(t, before)
				file, err := os.OpenFile(filepath.Join(crashed.Directory, filepath.Base(tailPath)), os.O_WRONLY, 0)
				requireNoError(t, err)
				_, err = file.WriteAt(data, offset)
				requireNoError(t, errors.Join(err, file.Close()))
				requireRecovery(t, crashed, fmt.Sprintf("step %d, %s write", stepIndex, name), candidates...)
			}
			crashAfter("complete", frame, after)
			for sector := range slices.Chunk(frame, 512) {
				if generator.random.IntN(2) == 0 {
					clear(sector)
				}
			}
			crashAfter("torn", frame, m, after)
			_, _ = rand.NewChaCha8([32]byte{byte(stepIndex)}).Read(frame[:pageBytes])
			crashAfter("garbled", frame, m)
		}
		m = after
		requireRecovery(t, copyStore(t, options), fmt.Sprint("after step ", stepIndex), m)
		// These reads fill the page cache, which later direct writes must not leave stale.
		if actual, err := readModel(s); err != nil || !actual.isEqual(m) {
			t.Fatalf("step %d: read %v with error %v, expected %v", stepIndex, actual, err, m)
		}
	}
	if directCount < stepCount/2 || directCount == stepCount {
		t.Errorf("%d of %d appends were direct, expected all but those that rotate or upgrade", directCount, stepCount)
	}
}
