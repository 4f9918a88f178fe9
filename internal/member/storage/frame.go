package storage

import (
	"encoding/binary"
	"errors"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/model/wire"
)

const (
	frameHeaderBytes = 48
	// maxSealBytes bounds a seal frame: a header and a frameState without an identity.
	maxSealBytes = 128
	// maxEntryHeaderBytes bounds the encoding of a logEntry apart from its data.
	maxEntryHeaderBytes = 48
)

// frameHeader precedes the payload of a frame, which is all that one sync writes.
type frameHeader struct {
	// salt is the digest at the start of the segment. It tells the segment's frames
	// from those of an earlier use of the file, and from look-alikes inside values.
	salt            uint64
	syncCount       uint64
	previousDigest  uint64
	payloadBytes    uint64
	payloadChecksum uint64
	// digest is the checksum of the fields above, so it covers the log's whole history.
	digest uint64
}

// parseFrameHeader decodes the start of input and reports whether its checksum is valid.
func parseFrameHeader(input []byte) (frameHeader, bool) {
	if len(input) < frameHeaderBytes {
		return frameHeader{}, false
	}
	readField := func(index int) uint64 { return binary.LittleEndian.Uint64(input[8*index:]) }
	header := frameHeader{readField(0), readField(1), readField(2), readField(3), readField(4), readField(5)}
	return header, header.digest == xxh3.Hash(input[:frameHeaderBytes-checksumBytes])
}

// cutFrame returns the frame at the start of input, or nil unless both of its checksums are valid.
func cutFrame(input []byte) (frameHeader, []byte) {
	header, isValid := parseFrameHeader(input)
	if !isValid || header.payloadBytes > uint64(len(input)-frameHeaderBytes) {
		return header, nil
	}
	frame := input[:frameHeaderBytes+header.payloadBytes]
	if xxh3.Hash(frame[frameHeaderBytes:]) != header.payloadChecksum {
		return header, nil
	}
	return header, frame
}

// fillFrameHeader writes the header of frame, which follows previous in the segment with salt.
func fillFrameHeader(frame []byte, salt uint64, previous position) {
	payload := frame[frameHeaderBytes:]
	fields := [...]uint64{salt, previous.SyncCount + 1, previous.Digest, uint64(len(payload)), xxh3.Hash(payload)}
	header := frame[:0]
	for _, field := range fields {
		header = binary.LittleEndian.AppendUint64(header, field)
	}
	binary.LittleEndian.PutUint64(frame[len(header):], xxh3.Hash(header))
}

// encodeFrame overwrites buffer with room for a header, then state and entries.
func encodeFrame(buffer []byte, state frameState, entries []*raftpb.Entry) []byte {
	var codec wire.Codec
	var item logEntry
	buffer = appendItem(append(buffer[:0], make([]byte, frameHeaderBytes)...), &codec, &state)
	for _, entry := range entries {
		item = logEntry{entry.GetIndex(), entry.GetTerm(), uint32(entry.GetType()), entry.GetData()}
		buffer = appendItem(buffer, &codec, &item)
	}
	return buffer
}

// decodeFrame passes each entry of frame to visit, with its encoding and the offset of that in frame.
func decodeFrame(frame []byte, visit func(entry logEntry, item []byte, offset int) error) (state frameState, paddingBytes int, err error) {
	var codec wire.Codec
	item, rest, err := cutItem(frame[frameHeaderBytes:])
	if err != nil || codec.Parse(item, &state) != nil {
		return state, 0, errors.New("malformed frame state")
	}
	var entry logEntry
	for !isPadding(rest) {
		offset := len(frame) - len(rest) + lengthBytes
		if item, rest, err = cutItem(rest); err != nil || codec.Parse(item, &entry) != nil {
			return state, 0, errors.New("malformed entry")
		}
		if err := visit(entry, item, offset); err != nil {
			return state, 0, err
		}
	}
	return state, len(rest), nil
}

// frameState is the first item of every payload. Log entries follow it.
type frameState struct {
	HardState hardState
	// NextSegmentBytes, if not zero, seals the segment: the log continues in the
	// next file, which has this size.
	NextSegmentBytes int64
	HasIdentity      bool
	Identity         Identity
}

// Code implements wire.Layout.
func (f *frameState) Code(c *wire.Codec) {
	f.HardState.Code(c)
	c.Int64(&f.NextSegmentBytes)
	c.Bool(&f.HasIdentity)
	if f.HasIdentity {
		f.Identity.Code(c)
	}
}

type hardState struct{ Term, Vote, Commit uint64 }

// Code implements wire.Layout.
func (h *hardState) Code(c *wire.Codec) {
	c.Uint64(&h.Term)
	c.Uint64(&h.Vote)
	c.Uint64(&h.Commit)
}

// applyUpdate returns update, or h if update is nil or empty.
func (h *hardState) applyUpdate(update *raftpb.HardState) hardState {
	if update == nil || raft.IsEmptyHardState(update) {
		return *h
	}
	return hardState{update.GetTerm(), update.GetVote(), update.GetCommit()}
}

type logEntry struct {
	Index, Term uint64
	Type        uint32
	Data        []byte
}

// Code implements wire.Layout.
func (e *logEntry) Code(c *wire.Codec) {
	c.Uint64(&e.Index)
	c.Uint64(&e.Term)
	wire.Uint(c, &e.Type)
	c.Bytes(&e.Data)
}
