package server

import "holloway.example/rootcast/internal/fingerprint"

// maxFairDepth bounds the directory levels that a fairQueue distinguishes, and so its memory for each item.
const maxFairDepth = 6

// fairQueue holds callbacks by the directories of their keys. At each level, the subdirectories and the
// directory's own keys take turns, so a job's burst does not delay other jobs, wherever their prefixes diverge.
// The zero value is empty.
//
// Invariant: every directory but the root holds a callback, at some depth.
type fairQueue struct {
	root        queuedDirectory
	directories map[directoryKey]*queuedDirectory
}

type directoryKey struct {
	parent *queuedDirectory
	// fingerprint is zero for the child that holds the parent's own callbacks.
	fingerprint uint32
}

// queuedDirectory has either children or callbacks.
type queuedDirectory struct {
	key directoryKey
	// The children form a circular list through next, in which the successor of lastChild has the next turn.
	next, lastChild *queuedDirectory
	callbacks       []func()
}

func (q *fairQueue) isEmpty() bool { return q.root.lastChild == nil }

func (q *fairQueue) push(key []byte, callback func()) {
	if q.directories == nil {
		q.directories = map[directoryKey]*queuedDirectory{}
	}
	directory, depth := &q.root, 0
	for directoryFingerprint := range fingerprint.Hasher(0).HashDirectories(key) {
		directory = q.openChild(directory, directoryFingerprint|1)
		if depth++; depth == maxFairDepth {
			break
		}
	}
	directory = q.openChild(directory, 0)
	directory.callbacks = append(directory.callbacks, callback)
}

func (q *fairQueue) openChild(parent *queuedDirectory, childFingerprint uint32) *queuedDirectory {
	key := directoryKey{parent, childFingerprint}
	child := q.directories[key]
	if child == nil {
		child = &queuedDirectory{key: key}
		if child.next = child; parent.lastChild != nil {
			child.next, parent.lastChild.next = parent.lastChild.next, child
		}
		parent.lastChild, q.directories[key] = child, child
	}
	return child
}

// pop removes the next callback of a queue that is not empty.
func (q *fairQueue) pop() func() {
	callback := q.popBelow(&q.root)
	if q.isEmpty() {
		q.directories = nil
	}
	return callback
}

func (q *fairQueue) popBelow(directory *queuedDirectory) (callback func()) {
	if directory.lastChild == nil {
		callback, directory.callbacks[0] = directory.callbacks[0], nil
		directory.callbacks = directory.callbacks[1:]
		return callback
	}
	child := directory.lastChild.next
	callback = q.popBelow(child)
	if child.lastChild != nil || len(child.callbacks) > 0 {
		directory.lastChild = child
		return callback
	}
	delete(q.directories, child.key)
	if directory.lastChild.next = child.next; directory.lastChild == child {
		directory.lastChild = nil
	}
	return callback
}
