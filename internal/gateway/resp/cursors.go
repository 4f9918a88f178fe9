package resp

import (
	"container/list"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"

	"holloway.example/rootcast/internal/platform/budget"
)

const (
	// maxCursorCount bounds the open cursors of one user.
	maxCursorCount = 4096
	// maxOpenCursorBytes fits maxCursorCount cursors with the largest keys. Both bounds are for all users together.
	maxOpenCursorBytes = 5 << 20
	maxUsedCursorBytes = 2 << 20
	// cursorOverheadBytes covers a cursor, its list element and its map entry.
	cursorOverheadBytes = 192
	// maxCursorID keeps a cursor exact in a float64.
	maxCursorID = 1 << 53
)

// cursorTable maps cursors, which clients parse as integers, to the keys at which scans
// resume. IDs are random, so that one from before a restart is refused and not misread.
//
// A cursor is open until its page has been returned, and used afterwards. A used cursor serves a
// resend or a saved position, and never displaces an open one. The table is safe for concurrent use.
type cursorTable struct {
	memoryBudget *budget.MemoryBudget

	mutex   sync.Mutex
	cursors map[int64]*cursor
	// open has no empty queue. openBytes is the sum over it.
	open      map[uint32]*cursorQueue
	openBytes int
	used      cursorQueue
}

// cursorQueue holds *cursor values, oldest first.
type cursorQueue struct {
	list.List
	byteCount int
}

type cursor struct {
	id       int64
	uid      uint32
	startKey string
	queue    *cursorQueue
	element  *list.Element
}

func newCursorTable(memoryBudget *budget.MemoryBudget) *cursorTable {
	return &cursorTable{memoryBudget: memoryBudget, cursors: map[int64]*cursor{}, open: map[uint32]*cursorQueue{}}
}

func (c *cursor) measureBytes() int { return cursorOverheadBytes + len(c.startKey) }

func (t *cursorTable) findStartKey(uid uint32, id int64) (string, error) {
	if id == 0 {
		return "", nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if found := t.cursors[id]; found != nil && found.uid == uid {
		return found.startKey, nil
	}
	return "", fmt.Errorf("cursor %d is unknown: it expired or the broker restarted; scan again from 0", id)
}

// advanceCursor marks the cursor with id as used, and returns a new one for nextKey, or 0 if nextKey is empty.
func (t *cursorTable) advanceCursor(uid uint32, id int64, nextKey string) (nextID int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if found := t.cursors[id]; found != nil {
		t.removeCursor(found)
		t.addCursor(found, &t.used)
	}
	for t.used.byteCount > maxUsedCursorBytes {
		t.removeOldest(&t.used)
	}
	if nextKey == "" {
		return 0
	}
	if t.open[uid] == nil {
		t.open[uid] = new(cursorQueue)
	}
	// nextKey may alias a whole page.
	next := &cursor{id: 1 + rand.Int64N(maxCursorID), uid: uid, startKey: strings.Clone(nextKey)}
	t.addCursor(next, t.open[uid])
	if next.queue.Len() > maxCursorCount {
		t.removeOldest(next.queue)
	}
	for t.openBytes > maxOpenCursorBytes {
		largest := next.queue
		for _, queue := range t.open {
			if queue.byteCount > largest.byteCount {
				largest = queue
			}
		}
		t.removeOldest(largest)
	}
	return next.id
}

func (t *cursorTable) removeUserCursors(uid uint32) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, candidate := range t.cursors {
		if candidate.uid == uid {
			t.removeCursor(candidate)
		}
	}
}

// addCursor, removeCursor and removeOldest require mutex.
func (t *cursorTable) addCursor(added *cursor, queue *cursorQueue) {
	t.cursors[added.id], added.queue, added.element = added, queue, queue.PushBack(added)
	t.addBytes(queue, added.measureBytes())
}

func (t *cursorTable) removeCursor(removed *cursor) {
	delete(t.cursors, removed.id)
	removed.queue.Remove(removed.element)
	t.addBytes(removed.queue, -removed.measureBytes())
	if removed.queue != &t.used && removed.queue.Len() == 0 {
		delete(t.open, removed.uid)
	}
}

func (t *cursorTable) removeOldest(queue *cursorQueue) {
	oldest, _ := queue.Front().Value.(*cursor)
	t.removeCursor(oldest)
}

func (t *cursorTable) addBytes(queue *cursorQueue, byteCount int) {
	queue.byteCount += byteCount
	if queue != &t.used {
		t.openBytes += byteCount
	}
	t.memoryBudget.AddGatewayBytes(byteCount)
}
