package tree

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree/valuehash"
)

// Verify checks the structure of an encoded node and returns its hash. No method
// of View panics on nodes that it accepts, however they are combined.
func Verify(node []byte) (Hash, error) {
	err := checkHeader(node)
	if err == nil {
		err = checkBody(node)
	}
	if err != nil {
		return Hash{}, newMalformedError(node, err)
	}
	return sha256.Sum256(node), nil
}

func newMalformedError(node []byte, cause error) error {
	return fmt.Errorf("malformed tree node of %d bytes: %w", len(node), cause)
}

func checkHeader(e encoding) error {
	switch {
	case len(e) < headerBytes:
		return fmt.Errorf("the header needs %d bytes", headerBytes)
	case e.kind() < kindLeaf || e.kind() > kindChunk:
		return fmt.Errorf("unknown kind or format version %#02x", e[0])
	case (*node)(e).size() != len(e):
		return fmt.Errorf("the size field is %d", (*node)(e).size())
	case e[hasLinksOffset] > 1:
		return fmt.Errorf("the hasLinks field is %d, expected 0 or 1", e[hasLinksOffset])
	}
	return nil
}

func checkBody(e encoding) error {
	switch e.kind() {
	case kindLeaf:
		return checkLeaf(e)
	case kindInner:
		return checkInner(e)
	case kindManifest:
		return checkManifest(e)
	default:
		return checkChunk(e)
	}
}

// checkOffsets checks that the offset table at tableOffset, and the spans after it, lie within e.
func checkOffsets(e encoding, tableOffset int) error {
	previous := tableOffset + computeTableBytes(e.count())
	if previous > len(e) {
		return fmt.Errorf("an offset table for %d entries ends at offset %d", e.count(), previous)
	}
	for index := range e.count() + 1 {
		offset := e.readUint16(tableOffset + index*offsetBytes)
		if offset < previous || offset > len(e) {
			return fmt.Errorf("offset %d is not in the range [%d, %d]", offset, previous, len(e))
		}
		previous = offset
	}
	return nil
}

func checkKeys(e encoding) error {
	if err := checkOffsets(e, suffixTableOffset); err != nil {
		return err
	}
	prefixBytes := len(e.prefix())
	for index := range e.count() {
		if size := prefixBytes + len(e.suffix(index)); size == 0 || size > kv.MaxKeyBytes {
			return fmt.Errorf("key %d has %d bytes, expected 1 to %d", index, size, kv.MaxKeyBytes)
		}
		if index > 0 && bytes.Compare(e.suffix(index-1), e.suffix(index)) >= 0 {
			return fmt.Errorf("key %d is not above its predecessor", index)
		}
	}
	return nil
}

func checkLeaf(e encoding) error {
	if err := checkKeys(e); err != nil {
		return err
	}
	if err := checkOffsets(e, e.keysEnd()); err != nil {
		return err
	}
	sum, hasLinks := totals{keyCount: uint64(e.count())}, false
	for index := range e.count() {
		if !isValidPayload(e.payload(index)) {
			return fmt.Errorf("the payload of entry %d is invalid", index)
		}
		item := decodePayload(e.payload(index))
		sum.dataBytes += uint64(len(e.prefix())+len(e.suffix(index))) + uint64(item.Size)
		hasLinks = hasLinks || item.IsChunked()
	}
	if sum != e.totals() || hasLinks != e.hasLinks() {
		return errors.New("the header does not match the entries")
	}
	if end := e.readUint16(e.keysEnd() + e.count()*offsetBytes); end != len(e) {
		return fmt.Errorf("the payloads end at offset %d", end)
	}
	return nil
}

func isValidPayload(payload []byte) bool {
	version, versionBytes := binary.Uvarint(payload)
	if version == 0 {
		return false
	}
	size, sizeBytes := binary.Uvarint(payload[versionBytes:])
	if sizeBytes <= 0 || size > kv.MaxValueBytes {
		return false
	}
	dataBytes := len(payload) - versionBytes - sizeBytes
	if size > kv.MaxInlineBytes {
		return dataBytes == hashBytes
	}
	return dataBytes == int(size)
}

func checkInner(e encoding) error {
	if err := checkKeys(e); err != nil {
		return err
	}
	if e.count() < 2 || !e.hasLinks() || e.keysEnd()+e.count()*hashBytes != len(e) {
		return fmt.Errorf("inner node has %d children, and its keys end at offset %d", e.count(), e.keysEnd())
	}
	return nil
}

func checkManifest(e encoding) error {
	if !e.hasLinks() || len(e) != manifestHeaderBytes+e.count()*hashBytes {
		return fmt.Errorf("manifest has %d chunks and hasLinks %t", e.count(), e.hasLinks())
	}
	if size := e.valueSize(); size <= kv.MaxInlineBytes || size > kv.MaxValueBytes || valuehash.ComputeChunkCount(size) != e.count() {
		return fmt.Errorf("manifest has %d chunks for a value of %d bytes", e.count(), size)
	}
	return nil
}

func checkChunk(e encoding) error {
	if size := len(e.chunkData()); size == 0 || size > ChunkBytes || e.count() != 0 || e.hasLinks() {
		return fmt.Errorf("chunk has %d bytes of data, count %d and hasLinks %t", size, e.count(), e.hasLinks())
	}
	return nil
}
