package tree

// maxOverwriteCount bounds the writes that overwriteEntries handles.
const maxOverwriteCount = 8

// overwriteEntries is the common case of mergeWrites: every write replaces an inline value by another, and the entries
// still fit in one leaf. The keys and their priorities then stay, so it copies ranges and decodes no other entry.
func (b *builder) overwriteEntries(leaf subtree, writes []write) (result subtree, isApplicable bool) {
	old := leaf.node.encoding()
	if old.hasLinks() || len(writes) > maxOverwriteCount {
		return subtree{}, false
	}
	var indexes [maxOverwriteCount]int
	sum, footprint, growthBytes := old.totals(), *leaf.node.footprint(), 0
	for position := range writes {
		next := &writes[position]
		index, found := leaf.node.findEntry(next.key)
		if !found || len(next.payload) == 0 {
			return subtree{}, false
		}
		replaced := old.payload(index)
		indexes[position] = index
		growthBytes += len(next.payload) - len(replaced)
		oldBytes, newBytes := int(decodePayload(replaced).Size), int(decodePayload(next.payload).Size)
		sum.dataBytes += uint64(newBytes - oldBytes)
		footprint += ComputeFootprint(len(next.key), newBytes) - ComputeFootprint(len(next.key), oldBytes)
	}
	weight := int(leaf.shape.weight) + growthBytes
	if weight > maxLeafWeight {
		return subtree{}, false
	}

	result = subtree{node: b.newNode(kindLeaf, old.count(), len(old)+growthBytes, false), shape: leaf.shape}
	e, tableOffset := result.node.encoding(), old.keysEnd()
	source, target := headerBytes, headerBytes
	for position, index := range indexes[:len(writes)] {
		start, end := old.readUint16(tableOffset+index*offsetBytes), old.readUint16(tableOffset+(index+1)*offsetBytes)
		target += copy(e[target:], old[source:start])
		target += copy(e[target:], writes[position].payload)
		source = end
		for later := index + 1; later <= old.count(); later++ {
			offset := tableOffset + later*offsetBytes
			e.writeUint16(offset, e.readUint16(offset)+len(writes[position].payload)-(end-start))
		}
	}
	copy(e[target:], old[source:])
	e.setTotals(sum)
	*result.node.footprint() = footprint
	result.hash, result.shape.weight = result.node.computeHash(), uint16(weight)
	return result, true
}
