package tree

import (
	"bytes"
	"encoding/binary"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree/valuehash"
)

// ChunkBytes is the size of the data in each chunk of a value but the last.
const ChunkBytes = valuehash.ChunkBytes

// chunksPerTask is the number of chunks that one goroutine copies and hashes.
const chunksPerTask = 16

// computeChunkBytes returns the size of the data in one chunk of a value.
func computeChunkBytes(valueSize, index int) int { return min(ChunkBytes, valueSize-index*ChunkBytes) }

// ComputeRewrittenBytes returns the size of the last chunk and the manifest, which an append to a value of valueSize replaces.
// It is zero for an inline value, whose leaf any write replaces.
func ComputeRewrittenBytes(valueSize int) int {
	if valueSize <= kv.MaxInlineBytes {
		return 0
	}
	return valueSize%ChunkBytes + valuehash.ComputeManifestBytes(valueSize)
}

func (e encoding) chunkData() []byte { return e[headerBytes:] }

// pendingValue is a buffered value that is encoded only when its batch is applied. So any number of
// appends copy and hash the last chunk once, and a large value is copied only into its nodes.
type pendingValue struct {
	version uint64
	// keptBytes is the size of the key's chunked value in the tree, which precedes tail, or zero.
	keptBytes int
	tail      []byte
	// chunkHashes is of the first full chunks of a value without keptBytes. It may be empty.
	chunkHashes []Hash
}

// ChunkHashes holds the hashes of the first chunks of values that are not put yet, by the address of each value's first byte.
type ChunkHashes map[*byte][]Hash

// AddPrefix hashes the further full chunks of prefix, which is the start of a value and must not change.
func (h ChunkHashes) AddPrefix(prefix []byte) {
	for len(prefix) > 0 && len(h[&prefix[0]]) < len(prefix)/ChunkBytes {
		hashes := h[&prefix[0]]
		h[&prefix[0]] = append(hashes, Hash(valuehash.HashChunk(prefix[len(hashes)*ChunkBytes:][:ChunkBytes])))
	}
}

// SetChunkHashes spares the puts until the next call the hashing that hashes has done. It does not affect the tree.
func (e *Editor) SetChunkHashes(hashes ChunkHashes) { e.chunkHashes = hashes }

func (h ChunkHashes) findHashes(value []byte) []Hash {
	hashes := h[&value[0]]
	return hashes[:min(len(hashes), len(value)/ChunkBytes)]
}

// describeItem returns the value's item, without Data if it is chunked.
func (v *pendingValue) describeItem() kv.Item {
	item := kv.Item{Version: v.version, Size: uint32(v.keptBytes + len(v.tail))}
	if !item.IsChunked() {
		item.Data = v.tail[:len(v.tail):len(v.tail)]
	}
	return item
}

// encodeValue returns the payload of value, which is valid until finish, and its manifest if it is chunked.
// oldManifest is that of the key's value in the tree, or nil.
func (b *builder) encodeValue(oldManifest *node, value *pendingValue) (payload []byte, manifest *node) {
	item := value.describeItem()
	if item.IsChunked() {
		manifest = b.buildManifest(oldManifest, value)
		item.Data = b.copyHash(manifest.computeHash())
	}
	start := len(b.scratch)
	b.scratch = appendPayload(b.scratch, item)
	return b.scratch[start:], manifest
}

// buildManifest shares the chunks of oldManifest that are unchanged.
func (b *builder) buildManifest(oldManifest *node, value *pendingValue) *node {
	size := value.keptBytes + len(value.tail)
	keptCount, count := value.keptBytes/ChunkBytes, valuehash.ComputeChunkCount(size)
	manifest := b.newNode(kindManifest, count, valuehash.ComputeManifestBytes(size), true)
	e, chunks := manifest.encoding(), manifest.links()
	binary.LittleEndian.PutUint32(e[headerBytes:], uint32(size))
	var oldChunks []*node
	if oldManifest != nil {
		oldChunks = oldManifest.links()
	}
	shareChunk := func(index int) {
		chunks[index], *e.childHash(index) = oldChunks[index], *oldManifest.encoding().childHash(index)
	}
	for index := range keptCount {
		shareChunk(index)
	}
	b.fork(max(1, (count-keptCount+chunksPerTask-1)/chunksPerTask), func(worker *builder, taskIndex int) {
		first := keptCount + taskIndex*chunksPerTask
		for index := first; index < min(first+chunksPerTask, count); index++ {
			var head []byte
			offset, chunkBytes := index*ChunkBytes-value.keptBytes, computeChunkBytes(size, index)
			if offset < 0 {
				head, offset = oldChunks[index].encoding().chunkData(), 0
			}
			rest := value.tail[offset : offset+chunkBytes-len(head)]
			if head == nil && index < len(oldChunks) && bytes.Equal(rest, oldChunks[index].encoding().chunkData()) {
				shareChunk(index)
				continue
			}
			chunk := worker.newNode(kindChunk, 0, headerBytes+chunkBytes, false)
			data := chunk.encoding().chunkData()
			copy(data[copy(data, head):], rest)
			chunks[index] = chunk
			if index < len(value.chunkHashes) {
				*e.childHash(index) = value.chunkHashes[index]
			} else {
				*e.childHash(index) = chunk.computeHash()
			}
		}
	})
	return manifest
}

// retireValue retires oldManifest and those of its chunks that manifest does not share. Either may be nil.
func (b *builder) retireValue(oldManifest, manifest *node) {
	if oldManifest == nil {
		return
	}
	b.retire(oldManifest)
	b.replaced.addValueNode(oldManifest)
	for index, chunk := range oldManifest.links() {
		if manifest == nil || index >= manifest.count() || manifest.links()[index] != chunk {
			b.retire(chunk)
			b.replaced.addValueNode(chunk)
		}
	}
}

// copyValue returns key's item and whole value below n.
func (n *node) copyValue(key []byte) ([]byte, kv.Item) {
	item, manifest := n.findItem(key)
	item.Data = bytes.Clone(item.Data)
	if manifest == nil {
		return item.Data, item
	}
	value := make([]byte, 0, item.Size)
	for _, chunk := range manifest.links() {
		value = append(value, chunk.encoding().chunkData()...)
	}
	return value, item
}
