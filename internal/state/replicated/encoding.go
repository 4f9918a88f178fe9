package replicated

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

	"holloway.example/rootcast/internal/model/wire"
)

// The first byte of an exported record. The values are part of the disk format.
const (
	RecordHeader byte = iota + 1
	RecordSegment
	RecordOutcome
	RecordRound
	RecordNode
	RecordLease
	RecordAttachment
	RecordPolicy
	RecordDeletions
	RecordStaged
	RecordArrivalSet
	RecordCallers
	RecordCallerChunk
	RecordJobs
	RecordDirectories
	RecordBacklog
	RecordRangeDebts
	RecordTimelines byte = 40
)

// RecordRetainedRound is the kind of the record of an allgather's retained values.
const RecordRetainedRound byte = 20

// These are the kinds of an ArchiveRecord, from LevelIntegrity on.
const (
	RecordArchivedReply byte = iota + 21
	RecordArchivedOutcome
)

// EmitFunc adds a record of kind to a checkpoint.
type EmitFunc func(kind byte, value wire.Layout)

// HashNumbers is the hash of which the digest's checksums are built.
func HashNumbers(numbers ...uint64) uint64 {
	encoded := make([]byte, 0, 32)
	for _, number := range numbers {
		encoded = binary.LittleEndian.AppendUint64(encoded, number)
	}
	return xxh3.Hash(encoded)
}

// AppendSized appends field, preceded by its size as a varint.
func AppendSized(buffer, field []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(field))), field...)
}

// SplitSized removes a field of AppendSized from the start of input.
func SplitSized(input []byte) (field, rest []byte, ok bool) {
	size, rest, ok := SplitUvarint(input)
	if !ok || size > uint64(len(rest)) {
		return nil, nil, false
	}
	return rest[:size:size], rest[size:], true
}

// SplitUvarint removes a varint from the start of input.
func SplitUvarint(input []byte) (value uint64, rest []byte, ok bool) {
	value, size := binary.Uvarint(input)
	if size <= 0 {
		return 0, nil, false
	}
	return value, input[size:], true
}
