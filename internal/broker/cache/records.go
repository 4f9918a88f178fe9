package cache

import "math/bits"

const (
	// A segment holds at least the largest record. A log has minSegmentCount or more, and at least 32 if they can be large enough.
	minSegmentBytes = 4 << 10
	maxSegmentBytes = 256 << 10
	minSegmentCount = 4
)

// recordLog is the newest part of an endless sequence of bytes, in segments of one size. It can grow and shrink
// without moving a record. Position 0 is never valid.
//
// Invariant: only the last segmentCount segments up to end are in segments, and they hold all positions from validFrom on.
type recordLog struct {
	// segments is indexed by the low bits of a segment's number. It has more than maxSegmentCount elements.
	segments [][]byte
	// unused holds segments that were allocated and never written. They are not resident, and make collections rarer.
	unused                        [][]byte
	segmentShift                  uint
	segmentCount, maxSegmentCount uint64
	// validFrom and end bound the positions of valid records.
	validFrom, end uint64
}

// newRecordLog returns an empty log of about capacityBytes, which can grow by spareBytes.
func newRecordLog(capacityBytes, spareBytes int) recordLog {
	shift := uint(bits.Len(uint(min(max(capacityBytes/32, minSegmentBytes), maxSegmentBytes))) - 1)
	count := max(capacityBytes>>shift, minSegmentCount)
	maxCount := count + spareBytes>>shift
	unused := make([][]byte, count)
	for index := range unused {
		unused[index] = make([]byte, 1<<shift)
	}
	return recordLog{
		segments: make([][]byte, 1<<bits.Len(uint(maxCount))), unused: unused, segmentShift: shift,
		segmentCount: uint64(maxCount), maxSegmentCount: uint64(maxCount), validFrom: 1, end: 1,
	}
}

func (l *recordLog) getCapacity() uint64 { return l.segmentCount << l.segmentShift }

// isEmpty reports whether no record is valid. An index of the log then needs neither lookups nor invalidations.
func (l *recordLog) isEmpty() bool { return l.validFrom >= l.end }

// isFull reports whether the next segment evicts valid records.
func (l *recordLog) isFull() bool { return l.end-l.validFrom >= (l.segmentCount-1)<<l.segmentShift }

func (l *recordLog) getSegment(number uint64) *[]byte {
	return &l.segments[number&uint64(len(l.segments)-1)]
}

// getBytes returns the bytes from a valid position to the end of its segment.
func (l *recordLog) getBytes(position uint64) []byte {
	shift := l.segmentShift & 63
	return (*l.getSegment(position >> shift))[position&(1<<shift-1):]
}

// append returns size contiguous bytes. They overwrite, if anything, those at their position less the capacity.
func (l *recordLog) append(size int) (position uint64, record []byte) {
	number := (l.end + uint64(size) - 1) >> l.segmentShift
	position = max(l.end, number<<l.segmentShift)
	if segment := l.getSegment(number); *segment == nil {
		*segment = l.evictSegment(number - l.segmentCount)
		if *segment == nil {
			*segment = l.allocateSegment()
		}
	}
	l.end = position + uint64(size)
	return position, l.getBytes(position)[:size]
}

// evictSegment returns the memory of the oldest segment, or nil if it has none.
func (l *recordLog) evictSegment(number uint64) (memory []byte) {
	segment := l.getSegment(number)
	memory, *segment = *segment, nil
	if memory != nil {
		l.validFrom = max(l.validFrom, (number+1)<<l.segmentShift)
	}
	return memory
}

func (l *recordLog) allocateSegment() (memory []byte) {
	last := len(l.unused) - 1
	if last < 0 {
		return make([]byte, 1<<l.segmentShift)
	}
	memory, l.unused[last], l.unused = l.unused[last], nil, l.unused[:last]
	return memory
}

// shrink sets the capacity to its maximum less byteCount, which must not exceed the spare bytes. It drops the oldest records.
func (l *recordLog) shrink(byteCount int) {
	count, newest := l.maxSegmentCount-uint64(byteCount)>>l.segmentShift, (l.end-1)>>l.segmentShift
	for ; l.segmentCount > count; l.segmentCount-- {
		l.evictSegment(newest + 1 - l.segmentCount)
	}
	l.segmentCount = count
}

// restart drops all records, and starts the positions again.
func (l *recordLog) restart() {
	clear(l.segments)
	l.validFrom, l.end = 1, 1
}
