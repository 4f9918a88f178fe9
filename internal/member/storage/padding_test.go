package storage

import (
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/event/simulated"
)

// appendUnpadded writes count frames under manifest version 1, as releases up to 0.4.0 did. s must have no padded frame, and m is its model.
func appendUnpadded(t *testing.T, s *Store, m *model, count int) {
	t.Helper()
	manifest, err := s.directory.readManifest()
	requireNoError(t, err)
	manifest.Version, s.log.version = initialFormatVersion, initialFormatVersion
	requireNoError(t, s.directory.writeManifest(manifest))
	for range count {
		entry := &raftpb.Entry{Term: new(uint64(1)), Index: new(s.LastIndex() + 1), Type: raftpb.EntryNormal.Enum(), Data: []byte("unpadded")}
		frame := encodeFrame(nil, frameState{HardState: s.hardState}, []*raftpb.Entry{entry})
		if s.log.tailOffset+int64(len(frame))+maxSealBytes > s.log.tail.Bytes {
			requireNoError(t, s.rotateSegment(s.log, int64(len(frame))+maxSealBytes))
		}
		requireNoError(t, s.writeFrame(s.log, frame))
		m.entries = append(m.entries, entry)
	}
	if s.log.tailOffset%pageBytes == 0 {
		t.Fatalf("the log ends at offset %d, expected the inside of a page", s.log.tailOffset)
	}
}

// Power fails at a random sync of a segment, including that of Open. The witness is lost with it.
func TestGarbledPageLosesNoAcknowledgedFrame(t *testing.T) {
	world := simulated.NewWorld(1)
	disk := world.NewDisk()
	s, m := createStore(t, newOptions(disk.Mount(world.NewProcess(event.Peer{Name: "creator"})), vfs.NewMem()))
	appendUnpadded(t, s, &m, 1)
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
	s.ExcludeEarlierReleases(formatVersion)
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
