package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"
)

// corruptionFixture is a closed store with a checkpoint and three segments of small frames.
type corruptionFixture struct {
	dataFS, witnessFS *vfs.MemFS
	expected          model
	files             map[string][]byte
	tailName          string
	lastFrameOffset   int
}

// logShape gives the frames of a corruptionFixture.
type logShape struct {
	segmentBytes               int64
	unpaddedCount, paddedCount int
}

var logShapes = map[string]logShape{"padded": {3 * pageBytes, 0, 6}, "unpadded": {512, 12, 0}, "upgraded": {3 * pageBytes, 3, 6}}

func runWithEachFixture(t *testing.T, test func(*testing.T, corruptionFixture)) {
	for name, shape := range logShapes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, newCorruptionFixture(t, shape))
		})
	}
}

func newCorruptionFixture(t *testing.T, shape logShape) corruptionFixture {
	f := corruptionFixture{dataFS: vfs.NewCrashableMem(), witnessFS: vfs.NewCrashableMem(), files: map[string][]byte{}}
	options := newOptions(f.dataFS, f.witnessFS)
	options.SegmentBytes = shape.segmentBytes
	s, _ := createStore(t, options)
	for _, texts := range []string{"head shared replaced", "head new shared"} {
		requireNoError(t, commitParts(s, texts))
	}
	for range shape.unpaddedCount {
		f.lastFrameOffset = int(s.log.tailOffset)
		appendUnpadded(t, s, new(model), 1)
	}
	for index := range shape.paddedCount {
		f.lastFrameOffset = int(s.log.tailOffset)
		requireNoError(t, appendText(s, fmt.Sprint("value ", index)))
	}
	if len(s.log.segments) != 3 || f.lastFrameOffset >= int(s.log.tailOffset) {
		t.Fatalf("fixture has %d segments, and its last frame is at %d", len(s.log.segments), f.lastFrameOffset)
	}
	var err error
	f.expected, err = readModel(s)
	requireNoError(t, errors.Join(err, s.Close()))
	f.tailName = s.log.tail.getFileName()
	for _, name := range slices.DeleteFunc(listFiles(t, options), func(name string) bool { return !isDataFile(name) }) {
		f.files[name], err = s.directory.readFile(name)
		requireNoError(t, err)
	}
	return f
}

// openModified opens a copy in which name has content, or is absent if content is nil.
func (f corruptionFixture) openModified(t *testing.T, name string, content []byte) (model, bool, error) {
	options := newOptions(cloneFS(f.dataFS), cloneFS(f.witnessFS))
	data := directory{options.FS, options.Directory}
	requireNoError(t, data.remove(name))
	if content != nil {
		requireNoError(t, data.writeFile(name, content))
	}
	return openModel(options)
}

func TestBitFlipInEveryByte(t *testing.T) { runWithEachFixture(t, checkBitFlips) }

func checkBitFlips(t *testing.T, f corruptionFixture) {
	for name, original := range f.files {
		for offset := range original {
			content := bytes.Clone(original)
			content[offset] ^= 1 << (offset % 8)
			actual, hasWitness, err := f.openModified(t, name, content)
			isUnusedByte := len(bytes.Trim(original[offset:], "\x00")) == 0
			isInLastFrame := name == f.tailName && offset >= f.lastFrameOffset
			switch {
			case errors.Is(err, ErrCorrupt) && !isInLastFrame:
			case err == nil && (isUnusedByte || isInLastFrame) && hasWitness && actual.isEqual(f.expected):
			default:
				t.Fatalf("file %q, offset %d: recovered %v, hasWitness %v, error %v", name, offset, actual, hasWitness, err)
			}
		}
	}
}

func TestOverwrittenBytesInLastFrame(t *testing.T) {
	f := newCorruptionFixture(t, logShapes["padded"])
	withoutLastEntry := f.expected
	withoutLastEntry.entries = f.expected.entries[:len(f.expected.entries)-1]
	valueOffset := bytes.LastIndex(f.files[f.tailName], []byte("value")) - f.lastFrameOffset
	for offset, isRepairable := range map[int]bool{0: false, valueOffset: false, pageBytes / 2: true} {
		content := bytes.Clone(f.files[f.tailName])
		copy(content[f.lastFrameOffset+offset:], "garbage")
		expected := withoutLastEntry
		if isRepairable {
			expected = f.expected
		}
		if actual, hasWitness, err := f.openModified(t, f.tailName, content); err != nil || hasWitness != isRepairable || !actual.isEqual(expected) {
			t.Errorf("offset %d: recovered %v, hasWitness %v, error %v; expected %v", offset, actual, hasWitness, err, expected)
		}
	}
}

func TestTruncatedOrMissingFile(t *testing.T) { runWithEachFixture(t, checkTruncations) }

func checkTruncations(t *testing.T, f corruptionFixture) {
	for name, original := range f.files {
		_, _, err := f.openModified(t, name, nil)
		requireError(t, err, ErrCorrupt)
		for size := range original {
			_, _, err := f.openModified(t, name, original[:size])
			requireError(t, err, ErrCorrupt)
		}
	}
}

func TestZeroedRangeInLog(t *testing.T) { runWithEachFixture(t, checkZeroedRanges) }

func checkZeroedRanges(t *testing.T, f corruptionFixture) {
	for number := range uint64(3) {
		name := formatFileName(segmentPrefix, 2+number)
		content := bytes.Clone(f.files[name])
		if name == f.tailName {
			clear(content[:f.lastFrameOffset])
		} else {
			clear(content)
		}
		_, _, err := f.openModified(t, name, content)
		requireError(t, err, ErrCorrupt)
	}
}

func TestNewerFormat(t *testing.T) {
	f := newCorruptionFixture(t, logShapes["padded"])
	content := bytes.Clone(f.files[manifestName])
	end := len(content) - checksumBytes
	binary.LittleEndian.PutUint32(content[magicBytes:], formatVersion+1)
	binary.LittleEndian.PutUint64(content[end:], xxh3.Hash(content[:end]))
	_, _, err := f.openModified(t, manifestName, content)
	requireError(t, err, ErrNewerFormat)
}

func TestSubstitutedCheckpoint(t *testing.T) {
	f := newCorruptionFixture(t, logShapes["padded"])
	content := encodeStream(t, newInfo(1, 1), [][]byte{[]byte("same")})
	for name := range f.files {
		if strings.HasPrefix(name, checkpointPrefix) {
			_, _, err := f.openModified(t, name, content)
			requireError(t, err, ErrCorrupt)
		}
	}
}

func TestCorruptionAfterOpen(t *testing.T) {
	s, _ := createStore(t, newOptions(vfs.NewMem(), vfs.NewMem()))
	requireNoError(t, appendText(s, "value"))
	requireNoError(t, writeAndSync(s.log.file, []byte("V"), s.log.locations[len(s.log.locations)-1].offset+lengthBytes))
	_, err := s.Entries(2, 3, 100)
	requireError(t, err, ErrCorrupt)
	requireNoError(t, s.directory.remove(s.log.tail.getFileName()))
	_, err = s.Entries(2, 3, 100)
	requireError(t, err, ErrCorrupt)
}

func TestFrameHeaderInsideTornValueIsIgnored(t *testing.T) {
	options := newOptions(vfs.NewMem(), vfs.NewMem())
	s, expected := createStore(t, options)
	header := make([]byte, frameHeaderBytes)
	fillFrameHeader(header, s.log.tail.getSalt()+1, position{SyncCount: 100})
	frame := encodeFrame(nil, frameState{}, []*raftpb.Entry{newEntry(2, 1, header)})
	requireNoError(t, writeAndSync(s.log.file, frame, s.log.tailOffset)) // its own header is missing
	requireNoError(t, s.Close())
	requireRecovery(t, options, "torn frame", expected)
}
