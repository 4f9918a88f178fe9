package tree

import (
	"bytes"
	"runtime"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/prefetch"
)

const (
	// lookupWidth is the number of lookups that GetMany interleaves.
	lookupWidth = 16
	// typicalLinksBytes is what a descent reads before the address of most inner nodes.
	typicalLinksBytes = 128
	// The cache lines that most searches read from there on, and those of most payloads.
	typicalSearchLines  = 8
	typicalPayloadLines = 5
)

// GetMany sets items[i] to the item of keys[i]. It descends for several keys at
// once, so that their cache misses overlap. items must be at least as long as keys.
// It appends the items' Data to buffer, which it returns.
func (t Tree) GetMany(keys [][]byte, items []kv.Item, buffer []byte) []byte {
	defer runtime.KeepAlive(t.handle)
	for start := 0; start < len(keys); start += lookupWidth {
		end := min(start+lookupWidth, len(keys))
		t.root.node.findItems(keys[start:end], items[start:end])
		for index := start; index < end; index++ {
			if item := &items[index]; item.Exists() {
				buffer = append(buffer, item.Data...)
				item.Data = buffer[len(buffer)-len(item.Data) : len(buffer) : len(buffer)]
			}
		}
	}
	return buffer
}

// findItems looks up at most lookupWidth keys.
func (n *node) findItems(keys [][]byte, items []kv.Item) {
	var nodes [lookupWidth]*node
	var descending [lookupWidth]uint8 // indexes of the keys that may not have reached their leaves
	for index := range keys {
		nodes[index], descending[index] = n, uint8(index)
	}
	var children, payloads [lookupWidth]prefetch.Address
	payloadCount := 0
	for remaining := descending[:len(keys)]; len(remaining) > 0; {
		next := remaining[:0]
		for _, index := range remaining {
			if current := nodes[index]; kind(current[0]) == kindInner {
				nodes[index] = current.findChild(keys[index])
				children[len(next)], next = prefetch.Locate(nodes[index], -typicalLinksBytes), append(next, index)
			} else if entryIndex, found := current.findEntry(keys[index]); found {
				items[index].Data = current.encoding().payload(entryIndex)
				payloads[payloadCount] = prefetch.Locate(&items[index].Data[0], 0)
				payloadCount++
			} else {
				items[index].Data = nil
			}
		}
		prefetch.Each(children[:len(next)], typicalSearchLines)
		remaining = next
	}
	prefetch.Each(payloads[:payloadCount], typicalPayloadLines)
	for index := range items {
		items[index] = decodePayload(items[index].Data)
	}
}

// findEntry returns the index of key in a leaf, if it has key.
func (n *node) findEntry(key []byte) (index int, found bool) {
	index, prefixBytes, result := n.searchHeads(key)
	switch result {
	case headDiffers:
		return 0, false
	case headEquals:
		return n.encoding().searchUpTo(key[prefixBytes:], index)
	default:
		return n.encoding().search(key)
	}
}

// findChild returns the child of an inner node that is on the path to key.
func (n *node) findChild(key []byte) *node { return n.links()[n.findChildIndex(key)] }

func (n *node) findChildIndex(key []byte) int {
	index, prefixBytes, result := n.searchHeads(key)
	switch result {
	case headDiffers:
	case headEquals:
		var found bool
		index, found = n.encoding().searchUpTo(key[prefixBytes:], index)
		if !found {
			index = max(index-1, 0)
		}
	default:
		index = n.encoding().findChild(key)
	}
	return index
}

// searchUpTo is searchRange for the suffixes up to last, which is the likeliest.
func (e encoding) searchUpTo(suffix []byte, last int) (int, bool) {
	switch order := bytes.Compare(e.suffix(last), suffix); {
	case order == 0:
		return last, true
	case order < 0:
		return last + 1, false
	}
	return e.searchRange(suffix, 0, last)
}

// findItem returns key's item below n, and its manifest if it is chunked.
func (n *node) findItem(key []byte) (kv.Item, *node) {
	for n.encoding().kind() == kindInner {
		n = n.findChild(key)
		prefetch.Range(n, -typicalLinksBytes, typicalSearchLines*prefetch.LineBytes)
	}
	index, found := n.findEntry(key)
	if !found {
		return kv.Item{}, nil
	}
	item := decodePayload(n.encoding().payload(index))
	if !item.IsChunked() {
		return item, nil
	}
	return item, n.links()[index]
}

// copyItem returns key's item below n, with a copy of its Data.
func (n *node) copyItem(key []byte) kv.Item {
	item, _ := n.findItem(key)
	item.Data = bytes.Clone(item.Data)
	return item
}
