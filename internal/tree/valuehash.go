package tree

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"holloway.example/rootcast/internal/kv"
)

// ValueHasher compares a byte stream with an item's value, and keeps at most one chunk of the stream.
// The zero value is the empty stream.
type ValueHasher struct {
	// chunkHashes concatenates the hashes of the full chunks, and tail holds the bytes after them.
	chunkHashes, tail []byte
}

// NewValueHasher returns a hasher whose stream is the full chunks within the first size bytes of manifest's value.
func NewValueHasher(manifest []byte, size int) (ValueHasher, error) {
	if _, err := Verify(manifest); err != nil {
		return ValueHasher{}, err
	}
	if e := encoding(manifest); e.kind() != kindManifest || e.valueSize() < size {
		return ValueHasher{}, fmt.Errorf("node of kind %#02x is not the manifest of a value of at least %d bytes", manifest[0], size)
	}
	return ValueHasher{chunkHashes: bytes.Clone(manifest[manifestHeaderBytes:][:size/ChunkBytes*hashBytes])}, nil
}

// ComputeManifestBytes returns the size of the manifest of a chunked value.
func ComputeManifestBytes(valueSize int) int {
	return manifestHeaderBytes + computeChunkCount(valueSize)*hashBytes
}

// Size returns the length of the stream.
func (h *ValueHasher) Size() int { return len(h.chunkHashes)/hashBytes*ChunkBytes + len(h.tail) }

// Append adds data to the stream.
func (h *ValueHasher) Append(data []byte) {
	for len(data) > 0 {
		count := min(len(data), ChunkBytes-len(h.tail))
		h.tail, data = append(h.tail, data[:count]...), data[count:]
		if len(h.tail) == ChunkBytes {
			h.chunkHashes = append(h.chunkHashes, hashValueNode(kindChunk, 0, h.tail)...)
			h.tail = h.tail[:0]
		}
	}
}

// Matches reports whether the stream equals the value of item.
func (h *ValueHasher) Matches(item kv.Item) bool {
	size := h.Size()
	if size != int(item.Size) {
		return false
	}
	if !item.IsChunked() {
		return bytes.Equal(h.tail, item.Data)
	}
	body := slices.Concat(binary.LittleEndian.AppendUint32(nil, item.Size), h.chunkHashes)
	if len(h.tail) > 0 {
		body = append(body, hashValueNode(kindChunk, 0, h.tail)...)
	}
	return bytes.Equal(hashValueNode(kindManifest, computeChunkCount(size), body), item.Data)
}

// hashValueNode returns the hash of the chunk or manifest that has body after its header.
func hashValueNode(nodeKind kind, count int, body []byte) []byte {
	var header [headerBytes]byte
	writeHeader(header[:], nodeKind, count, headerBytes+len(body), nodeKind == kindManifest)
	hash := sha256.New()
	hash.Write(header[:])
	hash.Write(body)
	return hash.Sum(nil)
}
