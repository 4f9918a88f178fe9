package lease

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
	"unsafe"

	"holloway.example/rootcast/internal/platform/prefetch"
)

// noDeadline is the least deadline of attachments that all have a lease.
const noDeadline = time.Duration(math.MaxInt64)

// attachmentTree is a persistent treap of attachments, ordered by key. Each node summarizes its subtree, so
// removing a prefix and finding the next deadline take logarithmic time (journal/slow-corners.md).
// Its shape is random and local to a process, and no result depends on it. The zero value is empty.
type attachmentTree struct {
	root *attachmentNode
	// generation identifies the nodes that no captured root shares, which may change in place.
	generation uint64
}

// attachmentNode is nil for an empty subtree.
type attachmentNode struct {
	attachment
	left, right *attachmentNode
	priority    uint64
	generation  uint64
	// checksum is the attachment's own.
	checksum uint64
	summary  attachmentSummary
}

type attachmentSummary struct {
	checksum, totalBytes, leasedCount uint64
	minDeadline                       time.Duration
}

func (s attachmentSummary) add(other attachmentSummary) attachmentSummary {
	return attachmentSummary{
		s.checksum + other.checksum, s.totalBytes + other.totalBytes, s.leasedCount + other.leasedCount, min(s.minDeadline, other.minDeadline),
	}
}

func (n *attachmentNode) getSummary() attachmentSummary {
	if n == nil {
		return attachmentSummary{minDeadline: noDeadline}
	}
	return n.summary
}

func (n *attachmentNode) summarizeAttachment() attachmentSummary {
	if n.lease != 0 {
		return attachmentSummary{n.checksum, MeasureAttachment(n.key), 1, noDeadline}
	}
	return attachmentSummary{n.checksum, MeasureAttachment(n.key), 0, n.deadline}
}

// findCeiling returns the node with the least key that is not below key.
func (n *attachmentNode) findCeiling(key string) (ceiling *attachmentNode) {
	for n != nil {
		switch order := strings.Compare(key, n.key); {
		case order == 0:
			return n
		case order < 0:
			ceiling, n = n, n.left
		default:
			n = n.right
		}
	}
	return ceiling
}

// measurePrefix returns the totalBytes of the attachments under prefix, in logarithmic time.
func (n *attachmentNode) measurePrefix(prefix string) uint64 {
	return n.measureLeading(func(key string) bool { return key < prefix || strings.HasPrefix(key, prefix) }) -
		n.measureLeading(func(key string) bool { return key < prefix })
}

// measureLeading returns the totalBytes of the leading keys, for which isLeading holds.
func (n *attachmentNode) measureLeading(isLeading func(key string) bool) (totalBytes uint64) {
	for n != nil {
		if isLeading(n.key) {
			totalBytes += n.summary.totalBytes - n.right.getSummary().totalBytes
			n = n.right
		} else {
			n = n.left
		}
	}
	return totalBytes
}

// visitAll visits the attachments in key order.
func (n *attachmentNode) visitAll(visit func(*attachment)) {
	for ; n != nil; n = n.right {
		n.left.visitAll(visit)
		visit(&n.attachment)
	}
}

// captureRoot returns a root that never changes.
func (t *attachmentTree) captureRoot() *attachmentNode {
	t.generation++
	return t.root
}

func (t *attachmentTree) findAttachment(key string) (found attachment, isAttached bool) {
	if n := t.root.findCeiling(key); n != nil && n.key == key {
		return n.attachment, true
	}
	return attachment{}, false
}

// findNextExpiry returns the least key with the least deadline, which must not be noDeadline.
func (t *attachmentTree) findNextExpiry() string {
	for n, deadline := t.root, t.root.summary.minDeadline; ; {
		switch {
		case n.left.getSummary().minDeadline == deadline:
			n = n.left
		case n.lease == 0 && n.deadline == deadline:
			return n.key
		default:
			n = n.right
		}
	}
}

// makeMutable returns n, or a copy if a captured root may share it.
func (t *attachmentTree) makeMutable(n *attachmentNode) *attachmentNode {
	if n.generation != t.generation {
		n = new(*n)
		n.generation = t.generation
	}
	return n
}

func (t *attachmentTree) setChildren(n, left, right *attachmentNode) *attachmentNode {
	n = t.makeMutable(n)
	n.left, n.right, n.summary = left, right, n.summarizeAttachment().add(left.getSummary()).add(right.getSummary())
	return n
}

// setWriters returns n with the writers that findWriter gives, in linear time.
func (t *attachmentTree) setWriters(n *attachmentNode, findWriter func(*attachment) uint32) *attachmentNode {
	if n == nil {
		return nil
	}
	n = t.makeMutable(n)
	n.writer = findWriter(&n.attachment)
	n.checksum = n.computeChecksum()
	return t.setChildren(n, t.setWriters(n.left, findWriter), t.setWriters(n.right, findWriter))
}

// split divides n into the leading keys, for which isLeft holds, and the others.
func (t *attachmentTree) split(n *attachmentNode, isLeft func(key string) bool) (left, right *attachmentNode) {
	switch {
	case n == nil:
		return nil, nil
	case isLeft(n.key):
		left, right = t.split(n.right, isLeft)
		return t.setChildren(n, n.left, left), right
	default:
		left, right = t.split(n.left, isLeft)
		return left, t.setChildren(n, right, n.right)
	}
}

// join concatenates two subtrees.
func (t *attachmentTree) join(left, right *attachmentNode) *attachmentNode {
	switch {
	case left == nil:
		return right
	case right == nil:
		return left
	case left.priority > right.priority:
		return t.setChildren(left, left.left, t.join(left.right, right))
	default:
		return t.setChildren(right, t.join(left, right.left), right.right)
	}
}

// insert adds the attachment of a key that has none.
func (t *attachmentTree) insert(attached attachment) {
	added := &attachmentNode{attachment: attached, priority: rand.Uint64(), generation: t.generation, checksum: attached.computeChecksum()}
	link, summary := &t.root, added.summarizeAttachment()
	for *link != nil && (*link).priority > added.priority {
		n := t.makeMutable(*link)
		*link, n.summary = n, n.summary.add(summary)
		if link = &n.right; attached.key < n.key {
			link = &n.left
		}
	}
	left, right := t.split(*link, func(key string) bool { return key < attached.key })
	*link = t.setChildren(added, left, right)
}

// removeKey returns n without key, which it holds, and the summary of key's attachment.
func (t *attachmentTree) removeKey(n *attachmentNode, key string) (rest *attachmentNode, removed attachmentSummary) {
	order := strings.Compare(key, n.key)
	if order == 0 {
		return t.join(n.left, n.right), n.summarizeAttachment()
	}
	if n = t.makeMutable(n); order < 0 {
		n.left, removed = t.removeKey(n.left, key)
	} else {
		n.right, removed = t.removeKey(n.right, key)
	}
	if removed.leasedCount == 0 && removed.minDeadline == n.summary.minDeadline {
		return t.setChildren(n, n.left, n.right), removed
	}
	// Subtracting spares the cache miss on the other child.
	n.summary.checksum -= removed.checksum
	n.summary.totalBytes -= removed.totalBytes
	n.summary.leasedCount -= removed.leasedCount
	return n, removed
}

// remove removes the attachment of a key that has one.
func (t *attachmentTree) remove(key string) { t.root, _ = t.removeKey(t.root, key) }

// removeAll is remove for each of keys. It first loads the paths of several, so that their cache misses overlap.
func (t *attachmentTree) removeAll(keys []string) {
	const groupSize = 32
	for group := range slices.Chunk(keys, groupSize) {
		var nodes [groupSize]*attachmentNode
		for index := range group {
			nodes[index] = t.root
		}
		for isDescending := len(group) > 1; isDescending; {
			isDescending = false
			for _, n := range nodes[:len(group)] {
				if n != nil {
					prefetch.Value(unsafe.StringData(n.key))
				}
			}
			for index, key := range group {
				if n := nodes[index]; n != nil {
					nodes[index], isDescending = n.selectChild(key), true
					prefetch.Value(nodes[index])
				}
			}
		}
		for _, key := range group {
			t.remove(key)
		}
	}
}

// selectChild returns the next node on the path to key, or nil if n has key.
func (n *attachmentNode) selectChild(key string) *attachmentNode {
	switch order := strings.Compare(key, n.key); {
	case order < 0:
		return n.left
	case order > 0:
		return n.right
	default:
		return nil
	}
}

// removePrefix removes the keys that start with prefix, and returns their subtree.
func (t *attachmentTree) removePrefix(prefix string) *attachmentNode {
	if first := t.root.findCeiling(prefix); first == nil || !strings.HasPrefix(first.key, prefix) {
		return nil
	}
	left, rest := t.split(t.root, func(key string) bool { return key < prefix })
	removed, right := t.split(rest, func(key string) bool { return strings.HasPrefix(key, prefix) })
	t.root = t.join(left, right)
	return removed
}

// visitLeased visits in key order the attachments under prefix that have a lease, until visit returns false.
func (n *attachmentNode) visitLeased(prefix string, visit func(*attachment) bool) bool {
	switch {
	case n.getSummary().leasedCount == 0:
		return true
	case n.key < prefix:
		return n.right.visitLeased(prefix, visit)
	case !strings.HasPrefix(n.key, prefix):
		return n.left.visitLeased(prefix, visit)
	}
	return n.left.visitLeased(prefix, visit) && (n.lease == 0 || visit(&n.attachment)) && n.right.visitLeased(prefix, visit)
}
