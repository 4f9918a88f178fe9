package tree

import (
	"runtime"

	"holloway.example/rootcast/internal/model/kv"
)

// Size measures a set of entries.
type Size struct {
	// DataBytes is the total size of the keys and values.
	DataBytes uint64
	// Footprint is the sum of ComputeFootprint.
	Footprint uint64
}

func (s Size) add(other Size) Size {
	return Size{s.DataBytes + other.DataBytes, s.Footprint + other.Footprint}
}

func (s Size) subtract(other Size) Size {
	return Size{s.DataBytes - other.DataBytes, s.Footprint - other.Footprint}
}

func computeEntrySize(keyBytes, valueBytes int) Size {
	return Size{uint64(keyBytes + valueBytes), ComputeFootprint(keyBytes, valueBytes)}
}

func (n *node) getSize() Size { return Size{n.encoding().totals().dataBytes, *n.footprint()} }

// measureEntry returns the size of one entry of a leaf.
func (e encoding) measureEntry(index int) Size {
	return computeEntrySize(len(e.prefix())+len(e.suffix(index)), int(decodePayload(e.payload(index)).Size))
}

// Size returns the size of all entries.
func (t Tree) Size() Size { return Size{t.totals.dataBytes, t.footprint} }

// MeasurePrefix returns the total size of the keys that start with prefix and of their values.
func (t Tree) MeasurePrefix(prefix string) uint64 { return t.MeasurePrefixSize(prefix).DataBytes }

// MeasurePrefixSize returns the size of the entries whose keys start with prefix. It walks two paths.
func (t Tree) MeasurePrefixSize(prefix string) Size {
	defer runtime.KeepAlive(t)
	startKey, common := borrowBytes(prefix), t.root.node
	endKey := kv.PrefixEnd(startKey)
	if endKey == nil {
		return t.Size().subtract(common.measureBelow(startKey))
	}
	for common.encoding().kind() == kindInner {
		child := common.findChild(startKey)
		if child != common.findChild(endKey) {
			break
		}
		common = child
	}
	return common.measureBelow(endKey).subtract(common.measureBelow(startKey))
}

// measureBelow returns the size of the entries whose keys are below key.
func (n *node) measureBelow(key []byte) (total Size) {
	for n.encoding().kind() == kindInner {
		index := n.encoding().findChild(key)
		for _, child := range n.links()[:index] {
			total = total.add(child.getSize())
		}
		n = n.links()[index]
	}
	count, _ := n.encoding().search(key)
	for index := range count {
		total = total.add(n.encoding().measureEntry(index))
	}
	return total
}
