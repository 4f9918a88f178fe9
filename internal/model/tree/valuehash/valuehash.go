// Package valuehash defines the tree nodes that hold a large value. The client uses it, and must not link the dependencies of package tree.
package valuehash

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"holloway.example/rootcast/internal/model/kv"
)

// The first bytes and the sizes of the nodes. Package tree describes their layout.
const (
	KindManifest        = 0x12
	KindChunk           = 0x13
	HeaderBytes         = 8
	ManifestHeaderBytes = HeaderBytes + 4
	// ChunkBytes is the size of the data in each chunk of a value but the last. The whole node is then 32 KiB.
	ChunkBytes = 32<<10 - HeaderBytes
)

// WriteHeader writes the first HeaderBytes of any node.
func WriteHeader(node []byte, nodeKind byte, count, size int, hasLinks bool) {
	node[0], node[1] = nodeKind, 0
	if hasLinks {
		node[1] = 1
	}
	binary.LittleEndian.PutUint16(node[2:], uint16(count))
	binary.LittleEndian.PutUint32(node[4:], uint32(size))
}

// ComputeChunkCount returns the number of chunks of a chunked value.
func ComputeChunkCount(valueSize int) int { return (valueSize + ChunkBytes - 1) / ChunkBytes }

// Hasher compares a byte stream with an item's value, and keeps at most one chunk of the stream.
// The zero value is the empty stream.
type Hasher struct {
	// chunkHashes concatenates the hashes of the full chunks, and tail holds the bytes after them.
	chunkHashes, tail []byte
}

// New returns a hasher whose stream is the full chunks within the first size bytes of manifest's value, which must have that many.
func New(manifest []byte, size int) Hasher {
	return Hasher{chunkHashes: bytes.Clone(manifest[ManifestHeaderBytes:][:size/ChunkBytes*sha256.Size])}
}

// ComputeManifestBytes returns the size of the manifest of a chunked value.
func ComputeManifestBytes(valueSize int) int {
	return ManifestHeaderBytes + ComputeChunkCount(valueSize)*sha256.Size
}

// Size returns the length of the stream.
func (h *Hasher) Size() int { return len(h.chunkHashes)/sha256.Size*ChunkBytes + len(h.tail) }

// Append adds data to the stream.
func (h *Hasher) Append(data []byte) {
	for len(data) > 0 {
		count := min(len(data), ChunkBytes-len(h.tail))
		h.tail, data = append(h.tail, data[:count]...), data[count:]
		if len(h.tail) == ChunkBytes {
			h.chunkHashes = append(h.chunkHashes, HashChunk(h.tail)...)
			h.tail = h.tail[:0]
		}
	}
}

// Matches reports whether the stream equals the value of item.
func (h *Hasher) Matches(item kv.Item) bool {
	size := h.Size()
	if size != int(item.Size) {
		return false
	}
	if !item.IsChunked() {
		return bytes.Equal(h.tail, item.Data)
	}
	body := slices.Concat(binary.LittleEndian.AppendUint32(nil, item.Size), h.chunkHashes)
	if len(h.tail) > 0 {
		body = append(body, HashChunk(h.tail)...)
	}
	return bytes.Equal(hashValueNode(KindManifest, ComputeChunkCount(size), body), item.Data)
}

// HashChunk returns the hash of the chunk that holds data.
func HashChunk(data []byte) []byte { return hashValueNode(KindChunk, 0, data) }

// hashValueNode returns the hash of the chunk or manifest that has body after its header.
func hashValueNode(nodeKind byte, count int, body []byte) []byte {
	var header [HeaderBytes]byte
	WriteHeader(header[:], nodeKind, count, HeaderBytes+len(body), nodeKind == KindManifest)
	hash := sha256.New()
	hash.Write(header[:])
	hash.Write(body)
	return hash.Sum(nil)
}
