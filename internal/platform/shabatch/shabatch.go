// Package shabatch computes the SHA-256 digests of many short messages, 16 at a time where the CPU has AVX-512.
// The standard library hashes one message at a time, and no module exports such a function. See journal/batched-hashing.md.
package shabatch

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
)

const (
	laneCount = 16
	// minBatchCount messages are hashed faster in lanes than one by one with the CPU's SHA instructions.
	minBatchCount = 10
	// lengthBytes is the size of the bit count that ends the padding.
	lengthBytes = 8
)

var initialState = [8]uint32{0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19}

// Task asks for the digest of Message. Digest must not overlap any Message of its batch.
type Task struct {
	Message []byte
	Digest  *[sha256.Size]byte
}

// lane holds the blocks of one message that are not hashed yet: those of data, and then those of tail.
type lane struct {
	data, tail []byte
	digest     *[sha256.Size]byte
	tailBuffer [2 * sha256.BlockSize]byte
}

// Hasher holds buffers. The zero value is ready for use, by one goroutine at a time.
type Hasher struct {
	state  [len(initialState)][laneCount]uint32
	blocks [laneCount]*[sha256.BlockSize]byte
	lanes  [laneCount]lane
}

// ComputeDigests sets the Digest of each task.
func (h *Hasher) ComputeDigests(tasks []Task) {
	if !hasLanes || len(tasks) < minBatchCount {
		for _, task := range tasks {
			*task.Digest = sha256.Sum256(task.Message)
		}
		return
	}
	var activeLanes uint16
	for index := range h.lanes {
		h.blocks[index] = (*[sha256.BlockSize]byte)(h.lanes[index].tailBuffer[:]) // An idle lane hashes this.
		if len(tasks) > 0 {
			h.startTask(index, tasks[0])
			tasks, activeLanes = tasks[1:], activeLanes|1<<index
		}
	}
	for activeLanes != 0 {
		var finishedLanes uint16
		for remaining := activeLanes; remaining != 0; remaining &= remaining - 1 {
			index := bits.TrailingZeros16(remaining) % laneCount
			l := &h.lanes[index]
			if len(l.data) == 0 {
				l.data, l.tail = l.tail, nil
			}
			h.blocks[index], l.data = (*[sha256.BlockSize]byte)(l.data), l.data[sha256.BlockSize:]
			if len(l.data)+len(l.tail) == 0 {
				finishedLanes |= 1 << index
			}
		}
		compressLanes(&h.state, &h.blocks)
		for ; finishedLanes != 0; finishedLanes &= finishedLanes - 1 {
			index := bits.TrailingZeros16(finishedLanes) % laneCount
			h.finishTask(index)
			if len(tasks) > 0 {
				h.startTask(index, tasks[0])
				tasks = tasks[1:]
			} else {
				activeLanes &^= 1 << index
			}
		}
	}
}

func (h *Hasher) startTask(index int, task Task) {
	for word, value := range &initialState {
		h.state[word][index] = value
	}
	l, fullBytes := &h.lanes[index], len(task.Message)/sha256.BlockSize*sha256.BlockSize
	clear(l.tailBuffer[:])
	restBytes := copy(l.tailBuffer[:], task.Message[fullBytes:])
	l.tailBuffer[restBytes] = 0x80
	l.data, l.digest = task.Message[:fullBytes], task.Digest
	l.tail = l.tailBuffer[:(restBytes+lengthBytes+sha256.BlockSize)/sha256.BlockSize*sha256.BlockSize]
	binary.BigEndian.PutUint64(l.tail[len(l.tail)-lengthBytes:], 8*uint64(len(task.Message)))
}

func (h *Hasher) finishTask(index int) {
	l := &h.lanes[index]
	for word := range h.state {
		binary.BigEndian.PutUint32(l.digest[4*word:], h.state[word][index])
	}
	l.digest = nil
}
