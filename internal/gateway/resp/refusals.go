package resp

import (
	"bytes"
	"net"
	"slices"
	"sync"
)

const (
	// minSharedRefusalCount consecutive refusals cost more than the two segments that replace them.
	minSharedRefusalCount = 2
	maxSharedRefusalCount = 512
	// maxCompactedBytes fits the held replies, and bounds a copy that exceeds the reservation.
	maxCompactedBytes = 2 * maxHeldReplyBytes
)

// getRefusalBlock returns maxSharedRefusalCount replies of errBehindFailure. The result is immutable.
var getRefusalBlock = sync.OnceValue(func() []byte {
	var r reply
	r.appendError(errBehindFailure)
	return bytes.Repeat(r.buffer, maxSharedRefusalCount)
})

// isSharedRefusal reports whether segment aliases the result of getRefusalBlock, and so needs no reservation.
func isSharedRefusal(segment []byte) bool {
	return len(segment) > 0 && &segment[0] == &getRefusalBlock()[0]
}

// findRefusalRun returns the index of the first run of refusals in data, or -1.
func findRefusalRun(data []byte) int {
	block := getRefusalBlock()
	return bytes.Index(data, block[:len(block)/maxSharedRefusalCount*minSharedRefusalCount])
}

// compactRefusals frees the memory of the runs of refusals in segments. They would fill the pool and get the
// connection closed, after which ioredis resends the refused writes. It copies the other bytes, which may share a run's buffer.
func (o *output) compactRefusals(segments net.Buffers) (compacted net.Buffers) {
	if countBytes(segments) > maxCompactedBytes || !slices.ContainsFunc(segments, func(segment []byte) bool { return findRefusalRun(segment) >= 0 }) {
		return segments
	}
	for _, segment := range segments {
		compacted = append(compacted, shareRefusals(segment)...)
	}
	clear(segments)
	costBytes, _ := o.measureQueueCost(compacted)
	o.reservation.shrinkTo(costBytes)
	return compacted
}

// shareRefusals returns a copy of data as segments, in which runs of refusals alias the result of getRefusalBlock.
func shareRefusals(data []byte) (segments net.Buffers) {
	block := getRefusalBlock()
	line := block[:len(block)/maxSharedRefusalCount]
	for len(data) > 0 {
		end := findRefusalRun(data)
		switch {
		case end < 0:
			return append(segments, bytes.Clone(data))
		case end > 0:
			segments = append(segments, bytes.Clone(data[:end]))
		default:
			for end < len(block) && bytes.HasPrefix(data[end:], line) {
				end += len(line)
			}
			segments = append(segments, block[:end:end])
		}
		data = data[end:]
	}
	return segments
}
