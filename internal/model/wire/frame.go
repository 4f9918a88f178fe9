package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"sync"

	"holloway.example/rootcast/internal/platform/event"
)

// LengthBytes is the size of the little-endian length that precedes each frame on a stream.
const LengthBytes = 4

// ErrFrameLength reports a length prefix of 0 or above event.MaxFrameBytes. The stream is unusable afterwards.
var ErrFrameLength = errors.New("invalid frame length")

// AppendLength appends the prefix of a frame of frameBytes bytes.
func AppendLength(buffer []byte, frameBytes int) []byte {
	return binary.LittleEndian.AppendUint32(buffer, uint32(frameBytes))
}

// AppendWithLength appends frame as a stream carries it.
func AppendWithLength(buffer, frame []byte) []byte {
	return append(AppendLength(buffer, len(frame)), frame...)
}

// CheckLength returns ErrFrameLength unless a frame may have frameBytes bytes.
func CheckLength(frameBytes int) error {
	if frameBytes < 1 || frameBytes > event.MaxFrameBytes {
		return fmt.Errorf("%w: %d bytes, expected 1 to %d", ErrFrameLength, frameBytes, event.MaxFrameBytes)
	}
	return nil
}

// PeekTotalBytes returns the size, prefix included, of the frame that starts data. It is 0 until the prefix is complete.
func PeekTotalBytes(data []byte) int {
	if len(data) < LengthBytes {
		return 0
	}
	return LengthBytes + int(binary.LittleEndian.Uint32(data))
}

// CutFrame returns the frame that starts data, and the bytes after it. frame is nil if it is incomplete or invalid.
func CutFrame(data []byte) (frame, rest []byte, err error) {
	end := PeekTotalBytes(data)
	if end == 0 {
		return nil, data, nil
	}
	if err := CheckLength(end - LengthBytes); err != nil || len(data) < end {
		return nil, data, err
	}
	return data[LengthBytes:end:end], data[end:], nil
}

// FrameBuffer splits a byte stream into frames, without I/O. The zero value is ready to use.
//
// Its capacity follows the bytes that have arrived, never a length prefix alone:
// it is at most twice the incomplete frame's bytes so far, or maxReadBytes.
type FrameBuffer struct {
	data      []byte // data[start:] is received and not yet returned
	start     int
	readBytes int // capacity for small frames; follows the size of recent reads
}

const (
	minReadBytes = 2 << 10
	maxReadBytes = 128 << 10
)

// NextFrame returns the next complete frame, or nil. A frame is valid until the next call of Reserve.
func (b *FrameBuffer) NextFrame() ([]byte, error) {
	frame, rest, err := CutFrame(b.data[b.start:])
	b.start = len(b.data) - len(rest)
	return frame, err
}

// IncompleteBytes returns the received and the total size, prefix included, of the
// frame for which NextFrame returned nil. The total is 0 until the prefix is complete.
func (b *FrameBuffer) IncompleteBytes() (received, total int) {
	pending := b.data[b.start:]
	return len(pending), PeekTotalBytes(pending)
}

// Reserve returns non-empty space for the next read. Call it after NextFrame
// returned nil and no error, and follow it with Advance.
func (b *FrameBuffer) Reserve() []byte {
	received, total := b.IncompleteBytes()
	capacity := max(b.readBytes, minReadBytes, min(total, 2*received))
	pending := b.data[b.start:]
	isFull := received == cap(b.data)
	isOversized := cap(b.data) > max(2*capacity, total) || cap(b.data) > max(maxReadBytes, total)
	switch {
	case isFull || isOversized || cap(b.data) < b.readBytes:
		b.data = append(make([]byte, 0, capacity), pending...)
	case b.start > 0:
		b.data = append(b.data[:0], pending...)
	}
	b.start = 0
	return b.data[len(b.data):cap(b.data)]
}

// Advance records that a read stored byteCount bytes in the space from Reserve.
func (b *FrameBuffer) Advance(byteCount int) {
	b.data = b.data[:len(b.data)+byteCount]
	if len(b.data) == cap(b.data) {
		b.readBytes = min(2*cap(b.data), maxReadBytes)
	} else if byteCount < b.readBytes/4 {
		b.readBytes -= b.readBytes / 16
	}
}

// FrameReader reads frames from a blocking stream. It is not safe for concurrent use.
type FrameReader struct {
	source io.Reader
	buffer FrameBuffer
	err    error
	// While a large frame has a buffer to itself, smallBuffer is the previous one. page backs it if it is a full value page.
	smallBuffer []byte
	page        *PageBuffer
}

// PageBuffer holds the frame of a full ValueReply. Reusing it halves the garbage of reading a large value.
type PageBuffer [ValuePageBytes + LengthBytes + 1 + 2*binary.MaxVarintLen64]byte

var pagePool = sync.Pool{New: func() any { return new(PageBuffer) }}

// Release lets any FrameReader overwrite b.
func (b *PageBuffer) Release() { pagePool.Put(b) }

// NewFrameReader returns a buffered reader of the frames in source.
func NewFrameReader(source io.Reader) *FrameReader {
	return &FrameReader{source: source}
}

// HasFrame reports whether ReadFrame would return a buffered frame, which leaves earlier frames valid.
func (r *FrameReader) HasFrame() bool {
	frame, _, _ := CutFrame(r.buffer.data[r.buffer.start:])
	return frame != nil
}

// DetachLargeFrame reports whether the last frame had a large buffer to itself, and leaves that buffer to the caller.
// page is nil unless that is a PageBuffer.
func (r *FrameReader) DetachLargeFrame(frame []byte) (page *PageBuffer, isDetached bool) {
	isDetached = len(frame) > maxReadBytes && len(r.buffer.data) == LengthBytes+len(frame)
	if isDetached {
		page, r.buffer.data, r.buffer.start = r.page, r.smallBuffer[:0], 0
	}
	r.page, r.smallBuffer = nil, nil
	return page, isDetached
}

// reserveLargeFrame gives the incomplete frame its whole buffer at once, since the source is a broker.
func (r *FrameReader) reserveLargeFrame(totalBytes int) {
	var data []byte
	r.page, r.smallBuffer = nil, r.buffer.data
	if totalBytes > ValuePageBytes && totalBytes <= len(r.page) {
		r.page, _ = pagePool.Get().(*PageBuffer)
		data = r.page[:0:totalBytes]
	} else {
		data = make([]byte, 0, totalBytes)
	}
	data = append(data, r.buffer.data[r.buffer.start:]...)
	r.buffer.data, r.buffer.start = data, 0
}

// ReadFrame returns the next frame, which is valid until the next call. It returns io.EOF if the
// stream ends between frames, and io.ErrUnexpectedEOF inside one. After a read timeout it may be called again.
func (r *FrameReader) ReadFrame() ([]byte, error) {
	for {
		if frame, err := r.buffer.NextFrame(); frame != nil || err != nil {
			return frame, err
		}
		if err := r.err; err != nil {
			r.err = nil
			if received, _ := r.buffer.IncompleteBytes(); received > 0 && errors.Is(err, io.EOF) {
				err = io.ErrUnexpectedEOF
			}
			return nil, err
		}
		if received, total := r.buffer.IncompleteBytes(); received >= maxReadBytes && cap(r.buffer.data) < total {
			r.reserveLargeFrame(total)
		} else if cap(r.buffer.data) <= maxReadBytes {
			r.page, r.smallBuffer = nil, nil
		}
		var byteCount int
		byteCount, r.err = r.source.Read(r.buffer.Reserve())
		r.buffer.Advance(byteCount)
	}
}
