package flow

import (
	"cmp"
	"slices"
	"sort"
	"strings"
)

// mergedUnitBytes of a commit take one turn of the fair queue.
const mergedUnitBytes = 4 << 10

// MergedCommit describes a commit for a MergedQueue, which retains its slices.
type MergedCommit struct {
	User    uint32
	Barrier []byte
	// HighestKey is the maximum of its parts' keys by CompareRankKeys. The minimum would depend on how many of a node's ranks an earlier commit took.
	HighestKey string
	ByteCount  int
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
	key       string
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
	added := &queuedCommit[Item]{item: item, key: commit.HighestKey, byteCount: commit.ByteCount, pushOffset: q.poppedBytes}
	index := sort.Search(len(queue.byKey), func(index int) bool { return CompareRankKeys(queue.byKey[index].key, commit.HighestKey) > 0 })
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

// CompareRankKeys orders keys that differ only in a decimal number by that number, which is the order in which ranks tend to start.
func CompareRankKeys(left, right string) int {
	if len(left) != len(right) {
		return cmp.Compare(len(left), len(right))
	}
	return strings.Compare(left, right)
}
