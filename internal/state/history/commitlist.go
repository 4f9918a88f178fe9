package history

import (
	"iter"
	"sort"
	"unsafe"
)

// CommitList holds what History needs to repeat successful commits, in version order. The zero value is empty.
//
// It has one pointer for each log entry, and none for each commit. A garbage collection would otherwise follow
// one for every commit of the window. See journal/peak-tail.md.
type CommitList struct {
	sources [][]byte
	spans   []commitSpan
	// LastLockTransferVersion is the last version that was executed with txn.WriteSet.TransfersLockKeys, or zero.
	LastLockTransferVersion uint64
}

// commitSpan locates the body of a commit in one of CommitList.sources.
type commitSpan struct {
	version                   uint64
	sourceIndex, offset, size uint32
}

// NewSuccessor returns an empty list with room for as many commits as l has.
func (l *CommitList) NewSuccessor() CommitList {
	return CommitList{spans: make([]commitSpan, 0, len(l.spans))}
}

// Add appends a commit. body is an encoded wire.CommitBody, which is usually a part of entry. Neither may change afterwards.
func (l *CommitList) Add(version uint64, body, entry []byte) {
	source, offset := entry, getAddress(body)-getAddress(entry)
	if len(body) > len(entry) || offset > uintptr(len(entry)-len(body)) {
		source, offset = body, 0
	}
	if last := len(l.sources) - 1; last < 0 || getAddress(l.sources[last]) != getAddress(source) || len(l.sources[last]) != len(source) {
		l.sources = append(l.sources, source)
	}
	l.spans = append(l.spans, commitSpan{version, uint32(len(l.sources) - 1), uint32(offset), uint32(len(body))})
}

// getAddress is stable for data that a CommitList retains, which is on the heap.
func getAddress(data []byte) uintptr { return uintptr(unsafe.Pointer(unsafe.SliceData(data))) }

// iterateCommits yields the version and the body of each commit above afterVersion.
func (l *CommitList) iterateCommits(afterVersion uint64) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		for _, span := range l.spans[sort.Search(len(l.spans), func(index int) bool { return l.spans[index].version > afterVersion }):] {
			if !yield(span.version, l.sources[span.sourceIndex][span.offset:][:span.size:span.size]) {
				return
			}
		}
	}
}

// reachesVersion reports whether the last commit has at least version.
func (l *CommitList) reachesVersion(version uint64) bool {
	return len(l.spans) > 0 && version <= l.spans[len(l.spans)-1].version
}

// measureBytes returns the size of l without the bodies.
func (l *CommitList) measureBytes() uint64 {
	return uint64(cap(l.spans))*uint64(unsafe.Sizeof(commitSpan{})) + uint64(cap(l.sources))*uint64(unsafe.Sizeof([]byte{}))
}
