package tree

import "bytes"

// maxSpliceCount bounds the writes that spliceEntries handles.
const maxSpliceCount = 8

// splice replaces the spans of an offset table in [start, end), which are none or one, by data.
type splice struct {
	start, end int
	data       []byte
}

// spliceEntries is the common case of mergeWrites: every write puts an inline value, the leaf's first key and prefix
// stay, and the entries still fit in one leaf. It then replaces *leaf by copying ranges, and neither decodes nor hashes another entry.
func (b *builder) spliceEntries(leaf *subtree, writes []write) (isApplicable bool) {
	old := leaf.node.encoding()
	if old.hasLinks() || len(writes) > maxSpliceCount {
		return false
	}
	var buffer [maxSpliceCount]splice
	splices, prefix := buffer[:len(writes)], old.prefix()
	sum, footprint, count, size := old.totals(), *leaf.node.footprint(), old.count(), len(old)
	weight, innerPriority := int(leaf.shape.weight), leaf.shape.innerPriority
	for position := range writes {
		next := &writes[position]
		index, isFound := old.search(next.key)
		if len(next.payload) == 0 || !isFound && (index == 0 || !bytes.HasPrefix(next.key, prefix)) {
			return false
		}
		splices[position] = splice{index, index, next.key[len(prefix):]}
		valueBytes := int(decodePayload(next.payload).Size)
		sum.dataBytes, footprint = sum.dataBytes+uint64(valueBytes), footprint+ComputeFootprint(len(next.key), valueBytes)
		if isFound {
			replaced := old.payload(index)
			replacedBytes, growthBytes := int(decodePayload(replaced).Size), len(next.payload)-len(replaced)
			sum.dataBytes, footprint = sum.dataBytes-uint64(replacedBytes), footprint-ComputeFootprint(len(next.key), replacedBytes)
			splices[position].end, size, weight = index+1, size+growthBytes, weight+growthBytes
		} else {
			added := computeEntryShape(b.build.seed, next.key, next.payload)
			sum, innerPriority = sum.add(totals{1, uint64(len(next.key))}), max(innerPriority, added.firstPriority)
			count, size, weight = count+1, size+int(added.weight)-len(prefix), weight+int(added.weight)
		}
	}
	if weight > maxLeafWeight {
		return false
	}

	leaf.node, leaf.hash = b.newNode(kindLeaf, count, size, false), Hash{}
	leaf.shape.weight, leaf.shape.innerPriority = uint16(weight), innerPriority
	e, keysEnd := leaf.node.encoding(), old.keysEnd()
	if count == old.count() {
		copy(e[suffixTableOffset:], old[suffixTableOffset:keysEnd])
	} else {
		prefixOffset := suffixTableOffset + computeTableBytes(count)
		keysEnd = e.spliceSpans(suffixTableOffset, prefixOffset+copy(e[prefixOffset:], prefix), old, suffixTableOffset, splices)
	}
	for position := range splices {
		splices[position].data = writes[position].payload
	}
	e.spliceSpans(keysEnd, keysEnd+computeTableBytes(count), old, old.keysEnd(), splices)
	e.setTotals(sum)
	*leaf.node.footprint() = footprint
	return true
}

// spliceSpans writes the spans of old's table at oldTableOffset, after the sorted splices, from offset on,
// and their table at tableOffset. It returns the offset that follows the last span.
func (e encoding) spliceSpans(tableOffset, offset int, old encoding, oldTableOffset int, splices []splice) int {
	for position, start := 0, 0; ; position++ {
		end := old.count()
		if position < len(splices) {
			end = splices[position].start
		}
		source := old.readUint16(oldTableOffset + start*offsetBytes)
		for index := start; index <= end; index++ {
			e.writeUint16(tableOffset, old.readUint16(oldTableOffset+index*offsetBytes)-source+offset)
			tableOffset += offsetBytes
		}
		offset += copy(e[offset:], old[source:old.readUint16(oldTableOffset+end*offsetBytes)])
		if position == len(splices) {
			return offset
		}
		offset += copy(e[offset:], splices[position].data)
		start = splices[position].end
	}
}
