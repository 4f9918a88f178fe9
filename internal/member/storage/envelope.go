package storage

import (
	"encoding/binary"
	"fmt"

	"github.com/zeebo/xxh3"

	"holloway.example/rootcast/internal/model/wire"
)

const (
	// Only a manifest has a later version than initialFormatVersion. Its log may then have padded frames.
	initialFormatVersion = 1
	// sharedFormatVersion is the newest that release 0.8.0 reads, and the oldest under which this build writes a frame.
	sharedFormatVersion = 3
	// CapacityVersion is the newest that release 0.9.0 reads. It and the later ones have the layout of sharedFormatVersion.
	CapacityVersion = 4
	// IntegrityVersion is the newest that release 0.10.0 reads.
	IntegrityVersion = 5
	// formatVersion is the newest version.
	formatVersion = IntegrityVersion

	manifestMagic       = "RCSTMANI"
	witnessMagic        = "RCSTWITN"
	revokedWitnessMagic = "RCSTWITR"
	remnantMagic        = "RCSTCOMT"
	checkpointMagic     = "RCSTCKPT"

	magicBytes    = 8
	versionBytes  = 4
	checksumBytes = 8
	lengthBytes   = 4
)

// encodeEnvelope returns magic, version, value and a checksum. Every
// format version keeps this framing, so a newer version is never mistaken for
// corruption, nor a flipped version bit for a newer version.
func encodeEnvelope(magic string, version uint32, value wire.Layout) []byte {
	content := binary.LittleEndian.AppendUint32([]byte(magic), version)
	content = new(wire.Codec).Append(content, value)
	return binary.LittleEndian.AppendUint64(content, xxh3.Hash(content))
}

// decodeEnvelope is the inverse of encodeEnvelope. Errors mention description.
func decodeEnvelope(content []byte, magic string, value wire.Layout, description string) error {
	end := len(content) - checksumBytes
	if end < magicBytes+versionBytes || string(content[:magicBytes]) != magic ||
		xxh3.Hash(content[:end]) != binary.LittleEndian.Uint64(content[end:]) {
		return newCorruptionError("%s has an invalid magic number or checksum", description)
	}
	if version := getEnvelopeVersion(content); version > formatVersion {
		return fmt.Errorf("%w: %s has format version %d, and this program reads up to version %d",
			ErrNewerFormat, description, version, formatVersion)
	}
	if err := new(wire.Codec).Parse(content[magicBytes+versionBytes:end], value); err != nil {
		return newCorruptionError("%s: %v", description, err)
	}
	return nil
}

func getEnvelopeVersion(content []byte) uint32 {
	return binary.LittleEndian.Uint32(content[magicBytes:])
}

// appendItem appends the length of value's encoding, then the encoding.
func appendItem(buffer []byte, codec *wire.Codec, value wire.Layout) []byte {
	start := len(buffer) + lengthBytes
	buffer = codec.Append(append(buffer, make([]byte, lengthBytes)...), value)
	binary.LittleEndian.PutUint32(buffer[start-lengthBytes:], uint32(len(buffer)-start))
	return buffer
}

// cutItem splits the first length-prefixed item from input.
func cutItem(input []byte) (item, rest []byte, err error) {
	if len(input) >= lengthBytes {
		if end := lengthBytes + int(binary.LittleEndian.Uint32(input)); end <= len(input) {
			return input[lengthBytes:end:end], input[end:], nil
		}
	}
	return nil, nil, newCorruptionError("an item exceeds the remaining %d bytes of its block", len(input))
}
