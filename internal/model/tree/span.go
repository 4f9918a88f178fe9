package tree

import "runtime"

// Span is the keys from Start up to End, which it excludes. A nil bound is open.
type Span struct{ Start, End []byte }

// MeasureSpan returns the number of keys in span, and the size of those keys and their values.
func (t Tree) MeasureSpan(span Span) (keyCount, dataBytes uint64) {
	defer runtime.KeepAlive(t.handle)
	sum := t.totals
	if span.End != nil {
		sum = t.root.node.sumBefore(span.End)
	}
	sum = sum.subtract(t.root.node.sumBefore(span.Start))
	return sum.keyCount, sum.dataBytes
}

// sumItem returns the totals of an entry of a leaf, or of a child of an inner node.
func (n *node) sumItem(index int) totals {
	if n.encoding().kind() == kindInner {
		return n.links()[index].encoding().totals()
	}
	return totals{1, n.encoding().measureEntry(index).DataBytes}
}

func (n *node) sumBefore(key []byte) (sum totals) {
	for {
		e := n.encoding()
		end, _ := e.search(key)
		if e.kind() == kindInner {
			end = e.findChild(key)
		}
		for index := range end {
			sum = sum.add(n.sumItem(index))
		}
		if e.kind() == kindLeaf {
			return sum
		}
		n = n.links()[end]
	}
}

// FindKeyAt returns the key whose entry holds the byte at offset, if all keys and values are concatenated. offset must be below DataBytes.
func (t Tree) FindKeyAt(offset uint64) []byte {
	defer runtime.KeepAlive(t.handle)
	for n, index := t.root.node, 0; ; {
		switch itemBytes := n.sumItem(index).dataBytes; {
		case offset >= itemBytes:
			offset, index = offset-itemBytes, index+1
		case n.encoding().kind() == kindInner:
			n, index = n.links()[index], 0
		default:
			return n.encoding().appendKey(nil, index)
		}
	}
}
