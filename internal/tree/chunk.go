package tree

import (
	"encoding/binary"

	"holloway.example/rootcast/internal/kv"
)

// ChunkBytes is the size of the data in each chunk of a value but the last. The
// whole node is then 32 KiB, the largest size class of Go's allocator.
const ChunkBytes = 32<<10 - headerBytes

// chunksPerTask is the number of chunks that one goroutine copies and hashes.
const chunksPerTask = 16

func computeChunkCount(valueSize int) int { return (valueSize + ChunkBytes - 1) / ChunkBytes }

// computeChunkBytes returns the size of the data in one chunk of a value.
func computeChunkBytes(valueSize, index int) int { return min(ChunkBytes, valueSize-index*ChunkBytes) }

func (e encoding) chunkData() []byte { return e[headerBytes:] }

// extendManifest returns the manifest of base's value followed by suffix. It
// shares base's full chunks. A nil base stands for the empty value.
func extendManifest(base *node, suffix []byte) *node {
	baseSize := 0
	if base != nil {
		baseSize = base.encoding().valueSize()
	}
	size := baseSize + len(suffix)
	sharedCount, count := baseSize/ChunkBytes, computeChunkCount(size)
	manifest := newNode(kindManifest, count, manifestHeaderBytes+count*hashBytes, true)
	e, chunks := manifest.encoding(), manifest.links()
	binary.LittleEndian.PutUint32(e[headerBytes:], uint32(size))
	for index := range sharedCount {
		chunks[index], *e.childHash(index) = base.links()[index], *base.encoding().childHash(index)
	}
	runTasks((count-sharedCount+chunksPerTask-1)/chunksPerTask, func(taskIndex int) {
		first := sharedCount + taskIndex*chunksPerTask
		for index := first; index < min(first+chunksPerTask, count); index++ {
			chunk := newNode(kindChunk, 0, headerBytes+computeChunkBytes(size, index), false)
			data, offset := chunk.encoding().chunkData(), index*ChunkBytes
			if offset < baseSize {
				data, offset = data[copy(data, base.links()[index].encoding().chunkData()):], baseSize
			}
			copy(data, suffix[offset-baseSize:])
			chunks[index], *e.childHash(index) = chunk, chunk.computeHash()
		}
	})
	return manifest
}

// assembleValue returns item's whole value. manifest is nil unless item is chunked.
func assembleValue(item kv.Item, manifest *node) []byte {
	if manifest == nil {
		return item.Data
	}
	value := make([]byte, 0, item.Size)
	for _, chunk := range manifest.links() {
		value = append(value, chunk.encoding().chunkData()...)
	}
	return value
}
