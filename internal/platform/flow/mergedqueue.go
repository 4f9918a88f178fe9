package flow

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
)

// mergedUnitBytes of a commit take one turn of the fair queue.
const mergedUnitBytes = 4 << 10

// MergedCommit describes a commit for a MergedQueue, which retains FirstKey.
type MergedCommit struct {
	User              uint32
	Barrier, FirstKey []byte
	ByteCount         int
}

// MergedQueue holds merged commits. Barriers take turns, as the keys of a FairQueue do. A barrier's commits leave in the order of
// their keys, so that one build writes adjacent keys even if consecutive ranks are on different brokers. The zero value is empty.
type MergedQueue[Item any] struct {
	// turns has an element for each commit of barriers.
	turns       FairQueue[*barrierQueue[Item]]
	barriers    map[barrierKey]*barrierQueue[Item]
	poppedBytes int64
}

type barrierKey struct {
	user uint32
	name string
}

type barrierQueue[Item any] struct {
	key   barrierKey
	byKey []*queuedCommit[Item]
	// byAge also has popped commits, but not as its first element.
	byAge []*queuedCommit[Item]
}

type queuedCommit[Item any] struct {
	item      Item
	firstKey  []byte
	byteCount int
	// pushOffset is MergedQueue.poppedBytes at its Push.
	pushOffset int64
	isPopped   bool
}

// IsEmpty reports whether the queue has no commit.
func (q *MergedQueue[Item]) IsEmpty() bool { return q.turns.IsEmpty() }

// Push adds item, which stands for commit.
func (q *MergedQueue[Item]) Push(commit MergedCommit, item Item) {
	key := barrierKey{commit.User, string(commit.Barrier)}
	queue := q.barriers[key]
	if queue == nil {
		if q.barriers == nil {
			q.barriers = map[barrierKey]*barrierQueue[Item]{}
		}
		queue = &barrierQueue[Item]{key: key}
		q.barriers[key] = queue
	}
	added := &queuedCommit[Item]{item: item, firstKey: commit.FirstKey, byteCount: commit.ByteCount, pushOffset: q.poppedBytes}
	index := sort.Search(len(queue.byKey), func(index int) bool { return compareRankKeys(queue.byKey[index].firstKey, commit.FirstKey) > 0 })
	queue.byKey, queue.byAge = slices.Insert(queue.byKey, index, added), append(queue.byAge, added)
	q.turns.Push(commit.User, commit.Barrier, 1+commit.ByteCount/mergedUnitBytes, queue)
}

// Pop removes the next commit of a queue that is not empty. waitedBytes of other commits have left since its Push.
// No commit passes one of its barrier that has waited for maxWaitedBytes.
func (q *MergedQueue[Item]) Pop(maxWaitedBytes int64) (item Item, byteCount int, waitedBytes int64) {
	queue := q.turns.Pop()
	next := queue.byKey[0]
	if oldest := queue.byAge[0]; q.poppedBytes-oldest.pushOffset >= maxWaitedBytes {
		next = oldest
	}
	index := slices.Index(queue.byKey, next)
	queue.byKey = slices.Delete(queue.byKey, index, index+1)
	item, byteCount, waitedBytes = next.item, next.byteCount, q.poppedBytes-next.pushOffset
	*next = queuedCommit[Item]{isPopped: true}
	for len(queue.byAge) > 0 && queue.byAge[0].isPopped {
		queue.byAge = queue.byAge[1:]
	}
	if q.poppedBytes += int64(byteCount); q.IsEmpty() {
		q.barriers = nil
	} else if len(queue.byKey) == 0 {
		delete(q.barriers, queue.key)
	}
	return item, byteCount, waitedBytes
}

// compareRankKeys orders keys that differ only in a decimal number by that number, which is the order in which ranks tend to start.
func compareRankKeys(left, right []byte) int {
	if len(left) != len(right) {
		return cmp.Compare(len(left), len(right))
	}
	return bytes.Compare(left, right)
}
