package storage

import (
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/event/simulated"
)

// Power fails at a random sync of a segment, including that of Open. The witness is lost with it.
func TestGarbledPageLosesNoAcknowledgedFrame(t *testing.T) {
	world := simulated.NewWorld(1)
	disk := world.NewDisk()
	s, _ := createStore(t, newOptions(disk.Mount(world.NewProcess(event.Peer{Name: "creator"})), vfs.NewMem()))
	requireNoError(t, appendText(s, "padded"))
	acknowledgedIndex := s.LastIndex()
	for range 200 {
		process, remainingCount := world.NewProcess(event.Peer{Name: "member"}), world.Random.IntN(5)
		disk.Inject = func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileSyncData {
				if remainingCount--; remainingCount < 0 {
					process.Kill(true)
				}
			}
			return nil
		}
		s, err := Open(newOptions(disk.Mount(process), vfs.NewMem()))
		for err == nil {
			if s.LastIndex() != acknowledgedIndex {
				t.Fatalf("LastIndex is %d, expected %d", s.LastIndex(), acknowledgedIndex)
			}
			if err = appendText(s, strings.Repeat("x", world.Random.IntN(2*pageBytes))); err == nil {
				acknowledgedIndex++
			}
		}
		if remainingCount >= 0 {
			t.Fatalf("error before the power loss: %v", err)
		}
		disk.CutPowerAndGarblePage()
	}
}

func TestPaddingShorterThanAnItemLength(t *testing.T) {
	options := newOptions(vfs.NewMem(), vfs.NewMem())
	s, _ := createStore(t, options)
	for size := pageBytes - 100; size < pageBytes; size++ {
		requireNoError(t, appendText(s, strings.Repeat("\x00", size)))
	}
	expected, err := readModel(s)
	requireNoError(t, err)
	requireNoError(t, s.Close())
	requireRecovery(t, options, "reopen", expected)
}

func TestOpenRewritesFrameWhoseSyncFailedWithoutWitness(t *testing.T) {
	dataFS, _ := bootstrapMember(t)
	isFailing, writeCount := false, 0
	options := wrapOptions(dataFS, vfs.NewMem(), func(operation errorfs.Op) error {
		if isFailing && operation.Kind == errorfs.OpFileSyncData {
			return syscall.EIO
		}
		if operation.Kind == errorfs.OpFileWriteAt && strings.Contains(operation.Path, segmentPrefix) {
			writeCount++
		}
		return nil
	})
	s, err := Open(options)
	requireNoError(t, err)
	isFailing = true
	requireError(t, appendText(s, "cached"), syscall.EIO)
	isFailing = false
	requireNoError(t, s.Close())
	if _, hasWitness, err := openModel(options); err != nil || hasWitness || writeCount != 2 {
		t.Errorf("error %v, hasWitness %v and %d writes of the frame; expected nil, false and 2", err, hasWitness, writeCount)
	}
}

func TestNewestFormatIsRecordedByNextWriteAndKept(t *testing.T) {
	options := newOptions(vfs.NewCrashableMem(), vfs.NewCrashableMem())
	s, _ := createStore(t, options)
	s.ExcludeEarlierReleases()
	requireNoError(t, appendText(s, "first"))
	requireNoError(t, s.Close())
	s, err := Open(options)
	requireNoError(t, err)
	requireNoError(t, appendText(s, "second"))
	m, err := s.directory.readManifest()
	requireNoError(t, err)
	if m.Version != formatVersion {
		t.Errorf("the manifest has version %d, expected %d", m.Version, formatVersion)
	}
	requireNoError(t, s.Close())
}
