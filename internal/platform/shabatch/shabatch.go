// Package shabatch computes the SHA-256 digests of many short messages, 16 at a time where the CPU has AVX-512.
// The standard library hashes one message at a time. See journal/batched-builds.md.
package shabatch

import (
	"crypto/sha256"
	"encoding/binary"
)

const (
	laneCount = 16
	// minBusyLanes is the mean number of busy lanes from which they are faster than the CPU's SHA instructions.
	minBusyLanes = 6
	// lengthBytes is the size of the bit count that ends the padding.
	lengthBytes = 8
	// maxSortedTasks are ordered by size at a time. Those of maxSortedBlocks or more count as equal.
	maxSortedTasks  = 256
	maxSortedBlocks = 63
)

// Task requests the digest of Message. Digest must not overlap any Message of its batch.
type Task struct {
	Message []byte
	Digest  *[sha256.Size]byte
}

// countBlocks returns the number of blocks of the padded message.
func (t *Task) countBlocks() int {
	return (len(t.Message) + lengthBytes + sha256.BlockSize) / sha256.BlockSize
}

// laneSet is the input and the result of compressLanes. Each padded message is fullCounts blocks at messages, and then
// its tail, up to blockCounts blocks in all.
type laneSet struct {
	state                   [sha256.Size / 4][laneCount]uint32
	messages                [laneCount]*byte
	fullCounts, blockCounts [laneCount]uint64
	tails                   [laneCount][2 * sha256.BlockSize]byte
}

// ComputeDigests sets the Digest of each task.
func ComputeDigests(tasks []Task) {
	if !hasLanes || len(tasks) < minBusyLanes {
		for _, task := range tasks {
			*task.Digest = sha256.Sum256(task.Message)
		}
		return
	}
	var lanes laneSet
	var buffer [maxSortedTasks]uint8
	for len(tasks) > 0 {
		order := buffer[:min(len(tasks), maxSortedTasks)]
		sortBySize(order, tasks)
		for remaining := order; len(remaining) > 0; {
			remaining = remaining[lanes.hashFirstTasks(tasks, remaining[:min(len(remaining), laneCount)]):]
		}
		tasks = tasks[len(order):]
	}
}

// sortBySize fills order with the indexes of as many tasks, longest first, so that the lanes end at about the same block.
func sortBySize(order []uint8, tasks []Task) {
	var positions [maxSortedBlocks + 1]int
	for index := range order {
		positions[min(tasks[index].countBlocks(), maxSortedBlocks)]++
	}
	remainingCount := len(order)
	for blockCount, count := range &positions {
		remainingCount -= count
		positions[blockCount] = remainingCount
	}
	for index := range order {
		position := &positions[min(tasks[index].countBlocks(), maxSortedBlocks)]
		order[*position] = uint8(index)
		*position++
	}
}

// hashFirstTasks hashes the tasks at indexes, or only the first if too many lanes would be idle. It returns how many it hashed.
func (l *laneSet) hashFirstTasks(tasks []Task, indexes []uint8) int {
	totalCount, maxCount := 0, 0
	for _, index := range indexes {
		count := tasks[index].countBlocks()
		totalCount, maxCount = totalCount+count, max(maxCount, count)
	}
	if totalCount < minBusyLanes*maxCount {
		first := &tasks[indexes[0]]
		*first.Digest = sha256.Sum256(first.Message)
		return 1
	}
	l.fullCounts, l.blockCounts, l.tails = [laneCount]uint64{}, [laneCount]uint64{}, [laneCount][2 * sha256.BlockSize]byte{}
	for lane, index := range indexes {
		l.setMessage(lane, &tasks[index])
	}
	compressLanes(l, maxCount)
	for lane, index := range indexes {
		digest := tasks[index].Digest
		for word := range l.state {
			binary.BigEndian.PutUint32(digest[4*word:], l.state[word][lane])
		}
	}
	return len(indexes)
}

// setMessage requires that the lane's tail is zero.
func (l *laneSet) setMessage(lane int, task *Task) {
	fullCount, blockCount, tail := len(task.Message)/sha256.BlockSize, task.countBlocks(), &l.tails[lane]
	if fullCount > 0 {
		l.messages[lane] = &task.Message[0]
	}
	l.fullCounts[lane], l.blockCounts[lane] = uint64(fullCount), uint64(blockCount)
	tail[copy(tail[:], task.Message[fullCount*sha256.BlockSize:])] = 0x80
	binary.BigEndian.PutUint64(tail[(blockCount-fullCount)*sha256.BlockSize-lengthBytes:], 8*uint64(len(task.Message)))
}
