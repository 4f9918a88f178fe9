package wire

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"testing/iotest"

	"pgregory.net/rapid"

	"holloway.example/rootcast/internal/platform/event"
)

func TestFrameBufferReassemblesAnySplit(t *testing.T) {
	sizes := rapid.OneOf(rapid.IntRange(1, 100), rapid.IntRange(1, 3*maxReadBytes))
	rapid.Check(t, func(t *rapid.T) {
		var stream []byte
		var expected [][]byte
		for index, size := range rapid.SliceOfN(sizes, 1, 12).Draw(t, "frameSizes") {
			frame := bytes.Repeat([]byte{byte(index), 1, 2}, size)[:size]
			expected = append(expected, frame)
			stream = append(AppendLength(stream, size), frame...)
		}
		readSizes := rapid.SliceOfN(sizes, 1, 8).Draw(t, "readSizes")
		var buffer FrameBuffer
		for readCount := 0; len(expected) > 0; readCount++ {
			received, _ := buffer.IncompleteBytes()
			space := buffer.Reserve()
			if len(space) == 0 || received+len(space) > max(maxReadBytes, 2*received) {
				t.Fatalf("Reserve returned %d bytes after %d bytes of a frame", len(space), received)
			}
			byteCount := copy(space, stream[:min(len(stream), readSizes[readCount%len(readSizes)])])
			stream = stream[byteCount:]
			buffer.Advance(byteCount)
			for frame, err := buffer.NextFrame(); frame != nil || err != nil; frame, err = buffer.NextFrame() {
				if err != nil || !bytes.Equal(frame, expected[0]) {
					t.Fatalf("frame of %d bytes, error %v; expected %d bytes", len(frame), err, len(expected[0]))
				}
				expected = expected[1:]
			}
		}
	})
}

func TestFrameReaderReportsEndOfStream(t *testing.T) {
	for name, test := range map[string]struct {
		tail     []byte
		expected error
	}{
		"between frames": {nil, io.EOF},
		"inside prefix":  {[]byte{1}, io.ErrUnexpectedEOF},
		"inside frame":   {append(AppendLength(nil, event.MaxFrameBytes), 1), io.ErrUnexpectedEOF},
		"empty frame":    {AppendLength(nil, 0), ErrFrameLength},
		"oversized":      {AppendLength(nil, event.MaxFrameBytes+1), ErrFrameLength},
	} {
		t.Run(name, func(t *testing.T) {
			stream := append(append(AppendLength(nil, 2), "ok"...), test.tail...)
			reader := NewFrameReader(iotest.DataErrReader(bytes.NewReader(stream)))
			if frame, err := reader.ReadFrame(); string(frame) != "ok" || err != nil {
				t.Fatalf("first frame is %q, %v", frame, err)
			}
			if _, err := reader.ReadFrame(); !errors.Is(err, test.expected) {
				t.Fatalf("error is %v, expected %v", err, test.expected)
			}
		})
	}
}

func TestFrameReaderResumesAfterTimeout(t *testing.T) {
	reader := NewFrameReader(iotest.TimeoutReader(iotest.OneByteReader(bytes.NewReader(append(AppendLength(nil, 2), "ok"...)))))
	if _, err := reader.ReadFrame(); !errors.Is(err, iotest.ErrTimeout) {
		t.Fatalf("error is %v, expected a timeout", err)
	}
	if frame, err := reader.ReadFrame(); string(frame) != "ok" || err != nil {
		t.Fatalf("frame is %q, %v", frame, err)
	}
}
