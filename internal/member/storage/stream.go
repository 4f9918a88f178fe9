package storage

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/zeebo/xxh3"
	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/model/wire"
)

const (
	// syncStepBytes is how much a background writer writes between two syncs. A log
	// sync can queue behind one step. See journal/storage-engine.md.
	syncStepBytes = 256 << 10

	maxRecordBytes   = 64 << 20
	maxBlockBytes    = syncStepBytes + lengthBytes + maxRecordBytes
	blockHeaderBytes = lengthBytes + checksumBytes
	maxRaftIDCount   = 1 << 16
)

// CheckpointInfo describes the state that a checkpoint's records hold. It is never modified once passed in or returned.
type CheckpointInfo struct {
	Metadata *raftpb.SnapshotMetadata
	Extra    []byte // opaque to this package
}

// infoRecord is the encoding of a CheckpointInfo.
type infoRecord struct {
	Index, Term                                    uint64
	Voters, Learners, VotersOutgoing, LearnersNext []uint64
	AutoLeave                                      bool
	Extra                                          []byte
}

func newInfoRecord(info CheckpointInfo) infoRecord {
	configuration := info.Metadata.GetConfState()
	return infoRecord{
		Index: info.Metadata.GetIndex(), Term: info.Metadata.GetTerm(),
		Voters: configuration.GetVoters(), Learners: configuration.GetLearners(),
		VotersOutgoing: configuration.GetVotersOutgoing(), LearnersNext: configuration.GetLearnersNext(),
		AutoLeave: configuration.GetAutoLeave(), Extra: info.Extra,
	}
}

func (r *infoRecord) buildInfo() CheckpointInfo {
	configuration := &raftpb.ConfState{
		Voters: r.Voters, Learners: r.Learners,
		VotersOutgoing: r.VotersOutgoing, LearnersNext: r.LearnersNext, AutoLeave: new(r.AutoLeave),
	}
	return CheckpointInfo{
		Metadata: &raftpb.SnapshotMetadata{Index: new(r.Index), Term: new(r.Term), ConfState: configuration},
		Extra:    r.Extra,
	}
}

// Code implements wire.Layout.
func (r *infoRecord) Code(c *wire.Codec) {
	c.Uint64(&r.Index)
	c.Uint64(&r.Term)
	for _, raftIDs := range [...]*[]uint64{&r.Voters, &r.Learners, &r.VotersOutgoing, &r.LearnersNext} {
		wire.Slice(c, raftIDs, maxRaftIDCount, (*wire.Codec).Uint64)
	}
	c.Bool(&r.AutoLeave)
	c.Bytes(&r.Extra)
}

// StreamWriter encodes a checkpoint as blocks: a header, records, and an empty
// end block. Each block's checksum seeds the next, so a missing, repeated or
// reordered block is detected. Each block is one Write. It is not safe for
// concurrent use, and its first error is final.
type StreamWriter struct {
	output   io.Writer
	block    []byte // room for the header, then the pending payload
	checksum uint64
	failure  error
}

// NewStreamWriter writes the header of a checkpoint to output.
func NewStreamWriter(output io.Writer, info CheckpointInfo) (*StreamWriter, error) {
	header := encodeEnvelope(checkpointMagic, initialFormatVersion, new(newInfoRecord(info)))
	w := &StreamWriter{output: output, block: append(make([]byte, blockHeaderBytes), header...)}
	return w, w.flushBlock()
}

// Add appends a copy of record.
func (w *StreamWriter) Add(record []byte) error {
	if w.failure == nil && len(record) > maxRecordBytes {
		w.failure = fmt.Errorf("checkpoint record has %d bytes, above the limit of %d", len(record), maxRecordBytes)
	}
	if w.failure != nil {
		return w.failure
	}
	w.block = append(binary.LittleEndian.AppendUint32(w.block, uint32(len(record))), record...)
	if len(w.block) < syncStepBytes {
		return nil
	}
	return w.flushBlock()
}

// Finish writes the pending records and the end block.
func (w *StreamWriter) Finish() error {
	if len(w.block) > blockHeaderBytes {
		if err := w.flushBlock(); err != nil {
			return err
		}
	}
	return w.flushBlock()
}

func (w *StreamWriter) flushBlock() error {
	if w.failure != nil {
		return w.failure
	}
	payload := w.block[blockHeaderBytes:]
	w.checksum = xxh3.HashSeed(payload, w.checksum)
	binary.LittleEndian.PutUint32(w.block, uint32(len(payload)))
	binary.LittleEndian.PutUint64(w.block[lengthBytes:], w.checksum)
	_, w.failure = w.output.Write(w.block)
	w.block = w.block[:blockHeaderBytes]
	return w.failure
}

// StreamReader decodes what a StreamWriter wrote. It is not safe for concurrent use.
type StreamReader struct {
	Info CheckpointInfo

	input      io.Reader
	block      []byte // reused, so that reading touches no new memory
	records    []byte // rest of the current block
	checksum   uint64
	blockCount int
	failure    error
}

// NewStreamReader reads the header of a checkpoint from input.
func NewStreamReader(input io.Reader) (*StreamReader, error) {
	r := &StreamReader{input: input}
	header, err := r.readBlock()
	if err != nil {
		return nil, err
	}
	var record infoRecord
	if err := decodeEnvelope(slices.Clone(header), checkpointMagic, &record, "the checkpoint header"); err != nil {
		return nil, err
	}
	r.Info = record.buildInfo()
	return r, nil
}

// Next returns the next verified record, or io.EOF after the last. A record is
// valid only until the next call.
func (r *StreamReader) Next() (record []byte, err error) {
	if r.failure == nil && len(r.records) == 0 {
		r.records, r.failure = r.readBlock()
		if r.failure == nil && len(r.records) == 0 {
			r.failure = io.EOF
		}
	}
	if r.failure == nil {
		record, r.records, r.failure = cutItem(r.records)
	}
	return record, r.failure
}

func (r *StreamReader) readBlock() ([]byte, error) {
	var header [blockHeaderBytes]byte
	if err := r.readFull(header[:]); err != nil {
		return nil, err
	}
	size := binary.LittleEndian.Uint32(header[:])
	if size > maxBlockBytes {
		return nil, newCorruptionError("checkpoint block %d has an invalid length of %d bytes", r.blockCount, size)
	}
	r.block = slices.Grow(r.block[:0], int(size))
	payload := r.block[:size]
	if err := r.readFull(payload); err != nil {
		return nil, err
	}
	r.checksum = xxh3.HashSeed(payload, r.checksum)
	if r.checksum != binary.LittleEndian.Uint64(header[lengthBytes:]) {
		return nil, newCorruptionError("checkpoint block %d has an invalid checksum", r.blockCount)
	}
	r.blockCount++
	return payload, nil
}

func (r *StreamReader) readFull(content []byte) error {
	_, err := io.ReadFull(r.input, content)
	if isMissingData(err) {
		return newCorruptionError("checkpoint is truncated in block %d", r.blockCount)
	}
	return err
}
