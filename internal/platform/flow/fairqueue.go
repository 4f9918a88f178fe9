package flow

import (
	"bytes"
	"hash/fnv"
	"iter"
)

// maxFairDepth bounds the directory levels that a FairQueue distinguishes, and so its memory for each item.
const maxFairDepth = 6

// FairQueue shares cost equally among users, and then at each level among the directories of a user's keys. So a job's
// burst does not delay other jobs, wherever their prefixes diverge. The zero value is empty.
//
// Invariant: every class but the root holds an item, at some depth. Every class that has a sibling is in classes.
type FairQueue[Item any] struct {
	root      queueClass[Item]
	classes   map[classKey[Item]]*queueClass[Item]
	totalCost int
}

type classKey[Item any] struct {
	parent *queueClass[Item]
	// id is a user or the hash of a directory's name. It is zero for the child that holds a directory's own items.
	id uint64
}

// queueClass has either children or items.
type queueClass[Item any] struct {
	key classKey[Item]
	// The children form a circular list through next, in which the successor of lastChild has the next turn.
	next, lastChild *queueClass[Item]
	childCount      int
	items           []queuedItem[Item]
	// owedTurns is the number of turns that the class skips for the cost of its last item.
	owedTurns int
	isIndexed bool // in FairQueue.classes
}

type queuedItem[Item any] struct {
	item Item
	cost int
}

// IsEmpty reports whether the queue has no item.
func (q *FairQueue[Item]) IsEmpty() bool { return q.root.lastChild == nil }

// Push adds an item that takes cost turns. Its Pop takes time in proportion to that.
func (q *FairQueue[Item]) Push(user uint32, key []byte, cost int, item Item) {
	class := &q.root
	for id := range listClassIDs(user, key) {
		class = q.openChild(class, id)
	}
	q.totalCost += cost
	class.items = append(class.items, queuedItem[Item]{item, cost})
}

// IsOvertaking reports whether an item that was pushed now would leave before half of the queued cost.
func (q *FairQueue[Item]) IsOvertaking(user uint32, key []byte, cost int) bool {
	// Each level divides the item's share of the turns.
	class := &q.root
	for id := range listClassIDs(user, key) {
		child := q.findChild(class, id)
		if child == nil {
			return 2*cost*(class.childCount+1) <= q.totalCost
		}
		class, cost = child, min(cost*class.childCount, q.totalCost)
	}
	return 2*cost*(len(class.items)+1) <= q.totalCost
}

// listClassIDs yields the classKey.id of each level of an item.
func listClassIDs(user uint32, key []byte) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		isOpen := yield(uint64(user))
		for depth := 0; isOpen && depth < maxFairDepth; depth++ {
			name, rest, isDirectory := bytes.Cut(key, []byte("/"))
			if !isDirectory {
				break
			}
			hash := fnv.New64a() // The client imports this package, and links no hash from another module.
			_, _ = hash.Write(name)
			isOpen, key = yield(hash.Sum64()<<1|1), rest
		}
		if isOpen {
			yield(0)
		}
	}
}

// findChild does not use the map for an only child, which most levels of a burst's keys have.
func (q *FairQueue[Item]) findChild(parent *queueClass[Item], id uint64) *queueClass[Item] {
	key, last := classKey[Item]{parent, id}, parent.lastChild
	switch {
	case last != nil && last.key == key:
		return last
	case parent.childCount > 1:
		return q.classes[key]
	default:
		return nil
	}
}

func (q *FairQueue[Item]) openChild(parent *queueClass[Item], id uint64) *queueClass[Item] {
	if child := q.findChild(parent, id); child != nil {
		return child
	}
	key, last := classKey[Item]{parent, id}, parent.lastChild
	parent.childCount++
	child := &queueClass[Item]{key: key}
	child.next, parent.lastChild = child, child
	if last != nil {
		child.next, last.next = last.next, child
		q.indexClass(last)
		q.indexClass(child)
	}
	return child
}

func (q *FairQueue[Item]) indexClass(class *queueClass[Item]) {
	if q.classes == nil {
		q.classes = map[classKey[Item]]*queueClass[Item]{}
	}
	if !class.isIndexed {
		q.classes[class.key], class.isIndexed = class, true
	}
}

// Pop removes the next item of a queue that is not empty.
func (q *FairQueue[Item]) Pop() Item {
	popped := q.popBelow(&q.root)
	q.totalCost -= popped.cost
	if q.IsEmpty() {
		q.classes = nil
	}
	return popped.item
}

func (q *FairQueue[Item]) popBelow(class *queueClass[Item]) (popped queuedItem[Item]) {
	if class.lastChild == nil {
		popped, class.items[0] = class.items[0], popped
		class.items = class.items[1:]
		return popped
	}
	child := class.lastChild.next
	for ; child.owedTurns > 0; child = child.next {
		child.owedTurns--
		class.lastChild = child
	}
	popped = q.popBelow(child)
	if child.lastChild != nil || len(child.items) > 0 {
		class.lastChild, child.owedTurns = child, popped.cost-1
		return popped
	}
	if child.isIndexed {
		delete(q.classes, child.key)
	}
	class.lastChild.next = child.next
	class.childCount--
	if class.lastChild == child {
		class.lastChild = nil
	}
	return popped
}
