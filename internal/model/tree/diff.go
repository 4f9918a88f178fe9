package tree

import (
	"bytes"
	"iter"
	"runtime"

	"holloway.example/rootcast/internal/model/kv"
)

// Diff iterates in order over the keys in [start, end) whose items differ between two trees,
// with their items in newTree: the zero Item for a deleted key. It skips the
// subtrees that they share. A nil end is unbounded. A key is valid only during its iteration.
func Diff(oldTree, newTree Tree, start, end []byte) iter.Seq2[[]byte, kv.Item] {
	return func(yield func([]byte, kv.Item) bool) {
		if oldTree.Root() == newTree.Root() {
			return
		}
		defer runtime.KeepAlive(oldTree.handle)
		defer runtime.KeepAlive(newTree.handle)
		before, after := newCursor(oldTree, start), newCursor(newTree, start)
		for before.isBefore(end) || after.isBefore(end) {
			order := compareCursors(before, after)
			switch {
			case order == 0 && before.level() == after.level() && bytes.Equal(before.content(), after.content()):
				before.advance()
				after.advance()
			case order <= 0 && before.level() != entryLevel && (order < 0 || before.level() >= after.level()):
				before.descend()
			case order >= 0 && after.level() != entryLevel:
				after.descend()
			case order < 0:
				if !yield(before.key, kv.Item{}) {
					return
				}
				before.advance()
			default:
				if !yield(after.key, decodePayload(bytes.Clone(after.content()))) {
					return
				}
				after.advance()
				if order == 0 {
					before.advance()
				}
			}
		}
	}
}

// entryLevel is the level of a cursor that is at an entry.
const entryLevel = -1

// cursor is at an entry or a child of a node, and moves forward in key order.
type cursor struct {
	path []position // empty at the end of the tree
	key  []byte     // the entry's key, or the child's first key
}

type position struct {
	node  *node
	index int
}

// newCursor returns a cursor at the first entry or child whose keys are not below start.
func newCursor(t Tree, start []byte) *cursor {
	c, current := &cursor{}, t.root.node
	for current.encoding().kind() == kindInner {
		index := current.encoding().findChild(start)
		c.path = append(c.path, position{node: current, index: index})
		current = current.links()[index]
	}
	index, _ := current.encoding().search(start)
	c.path = append(c.path, position{node: current, index: index - 1})
	c.advance()
	return c
}

func (c *cursor) isBefore(end []byte) bool {
	return !c.isDone() && (end == nil || bytes.Compare(c.key, end) < 0)
}

// compareCursors orders cursors by key, with the end of a tree last.
func compareCursors(left, right *cursor) int {
	switch {
	case left.isDone():
		return 1
	case right.isDone():
		return -1
	}
	return bytes.Compare(left.key, right.key)
}

func (c *cursor) isDone() bool   { return len(c.path) == 0 }
func (c *cursor) top() *position { return &c.path[len(c.path)-1] }

func (c *cursor) level() int {
	if top := c.top(); top.node.encoding().kind() == kindInner {
		return int(top.node.shapes()[top.index].level)
	}
	return entryLevel
}

// content returns the entry's payload or the child's hash.
func (c *cursor) content() []byte {
	e, index := c.top().node.encoding(), c.top().index
	if e.kind() == kindInner {
		return e.childHash(index)[:]
	}
	return e.payload(index)
}

// descend moves to the first entry or child of the current child.
func (c *cursor) descend() {
	c.path = append(c.path, position{node: c.top().node.links()[c.top().index]})
}

// advance moves past the current entry or child.
func (c *cursor) advance() {
	for ; !c.isDone(); c.path = c.path[:len(c.path)-1] {
		top := c.top()
		top.index++
		if top.index < top.node.count() {
			c.key = top.node.encoding().appendKey(c.key[:0], top.index)
			return
		}
	}
}
