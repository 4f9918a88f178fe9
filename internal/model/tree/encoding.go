package tree

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/bits"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree/valuehash"
)

// encoding is a well-formed node as it is hashed, sent and stored. Integers are
// little-endian, and offsets count from the start of the node.
//
//	header    kind u8, hasLinks u8, count u16, size u32
//	keys      keyCount u64, dataBytes u64, suffix offsets (count+1)*u16, common prefix, suffixes
//
//	leaf      header, keys, payload offsets (count+1)*u16, payloads
//	inner     header, keys (the first of each child), hashes of the children
//	manifest  header, value size u32, hashes of the chunks
//	chunk     header, data
//
//	payload   version uvarint, value size uvarint, value or hash of its manifest
//
// hasLinks is 1 if the node refers to other nodes. The keys precede the
// payloads, so that a search reads a few adjacent cache lines.
type encoding []byte

// kind is a node's first byte. Its high four bits are the format version.
type kind byte

const (
	kindLeaf kind = 0x10 + iota
	kindInner
	kindManifest kind = valuehash.KindManifest
	kindChunk    kind = valuehash.KindChunk
)

// Offsets and sizes of the fields of an encoding.
const (
	hasLinksOffset      = 1
	countOffset         = 2
	sizeOffset          = 4
	headerBytes         = valuehash.HeaderBytes
	keyCountOffset      = headerBytes
	dataBytesOffset     = keyCountOffset + 8
	suffixTableOffset   = dataBytesOffset + 8
	manifestHeaderBytes = valuehash.ManifestHeaderBytes
	offsetBytes         = 2
	headBytes           = 8
	hashBytes           = sha256.Size
)

// totals sums the entries below a leaf or an inner node.
type totals struct{ keyCount, dataBytes uint64 }

func (t totals) add(other totals) totals {
	return totals{t.keyCount + other.keyCount, t.dataBytes + other.dataBytes}
}

func (t totals) subtract(other totals) totals {
	return totals{t.keyCount - other.keyCount, t.dataBytes - other.dataBytes}
}

// sums is the totals and the footprint of the entries below a leaf or an inner node.
type sums struct {
	totals    totals
	footprint uint64
}

func (s sums) add(other sums) sums {
	return sums{s.totals.add(other.totals), s.footprint + other.footprint}
}

func (s sums) subtract(other sums) sums {
	return sums{s.totals.subtract(other.totals), s.footprint - other.footprint}
}

func (n *node) getSums() sums { return sums{n.encoding().totals(), *n.footprint()} }

func (n *node) setSums(next sums) {
	n.encoding().setTotals(next.totals)
	*n.footprint() = next.footprint
}

func (e encoding) kind() kind     { return kind(e[0]) }
func (e encoding) hasLinks() bool { return e[hasLinksOffset] != 0 }
func (e encoding) hasKeys() bool  { return e.kind() == kindLeaf || e.kind() == kindInner }
func (e encoding) count() int     { return e.readUint16(countOffset) }
func (e encoding) valueSize() int { return int(binary.LittleEndian.Uint32(e[headerBytes:])) }

func (e encoding) readUint16(offset int) int {
	return int(binary.LittleEndian.Uint16(e[offset : offset+offsetBytes]))
}

func (e encoding) writeUint16(offset, value int) {
	binary.LittleEndian.PutUint16(e[offset:], uint16(value))
}

func (e encoding) totals() totals {
	return totals{binary.LittleEndian.Uint64(e[keyCountOffset:]), binary.LittleEndian.Uint64(e[dataBytesOffset:])}
}

func (e encoding) setTotals(sum totals) {
	binary.LittleEndian.PutUint64(e[keyCountOffset:], sum.keyCount)
	binary.LittleEndian.PutUint64(e[dataBytesOffset:], sum.dataBytes)
}

// readSpan returns the bytes between two adjacent entries of the offset table at tableOffset.
func (e encoding) readSpan(tableOffset, index int) []byte {
	offset := tableOffset + index*offsetBytes
	offsets := binary.LittleEndian.Uint32(e[offset : offset+2*offsetBytes])
	return e[offsets&0xffff : offsets>>16 : offsets>>16]
}

// computeTableBytes returns the size of an offset table for count spans.
func computeTableBytes(count int) int { return (count + 1) * offsetBytes }

func (e encoding) prefix() []byte {
	return e[suffixTableOffset+computeTableBytes(e.count()) : e.readUint16(suffixTableOffset)]
}

func (e encoding) suffix(index int) []byte { return e.readSpan(suffixTableOffset, index) }

// keysEnd returns the offset that follows the last suffix.
func (e encoding) keysEnd() int { return e.readUint16(suffixTableOffset + e.count()*offsetBytes) }

func (e encoding) payload(index int) []byte { return e.readSpan(e.keysEnd(), index) }

func (e encoding) appendKey(buffer []byte, index int) []byte {
	return append(append(buffer, e.prefix()...), e.suffix(index)...)
}

// childHash returns the hash of an inner node's child or of a manifest's chunk.
func (e encoding) childHash(index int) *Hash {
	return (*Hash)(e[len(e)-(e.count()-index)*hashBytes:])
}

// search returns the index of the first key that is at least key, and whether it equals key.
func (e encoding) search(key []byte) (int, bool) {
	prefix := e.prefix()
	if !bytes.HasPrefix(key, prefix) {
		if bytes.Compare(key, prefix) < 0 {
			return 0, false
		}
		return e.count(), false
	}
	head, count := readKeyHead(key, len(prefix)), e.count()
	key = key[len(prefix):]
	if count < 2 {
		return e.searchRange(key, 0, count)
	}
	// Bisect on the heads without a data-dependent branch, and compare whole suffixes only on a tie.
	low := 0
	for remaining := count; remaining > 1; remaining -= remaining >> 1 {
		low += remaining >> 1 & maskIfLess(e.readHead(low+remaining>>1), head)
	}
	low -= maskIfLess(e.readHead(low), head)
	if low == count || e.readHead(low) != head {
		return low, false
	}
	if order := bytes.Compare(e.suffix(low), key); order >= 0 {
		return low, order == 0
	}
	return e.searchRange(key, low+1, count)
}

// readKeyHead is readHead for the suffix key[offset:].
func readKeyHead(key []byte, offset int) uint64 {
	if len(key) < headBytes {
		var padded [headBytes]byte
		copy(padded[:], key[offset:])
		return binary.BigEndian.Uint64(padded[:])
	}
	start := min(offset, len(key)-headBytes)
	return binary.BigEndian.Uint64(key[start:]) << (8 * uint(offset-start))
}

// maskIfLess returns -1 if left < right, and otherwise 0.
func maskIfLess(left, right uint64) int {
	_, borrow := bits.Sub64(left, right, 0)
	return -int(borrow)
}

// readHead returns the first headBytes of a suffix, padded with zeros, as a
// big-endian number. It reads past a short suffix: in a node with at least two
// keys, at least headBytes follow the last one.
func (e encoding) readHead(index int) uint64 {
	offset := suffixTableOffset + index*offsetBytes
	offsets := binary.LittleEndian.Uint32(e[offset : offset+2*offsetBytes])
	start := offsets & 0xffff
	return binary.BigEndian.Uint64(e[start:start+headBytes]) &^ (math.MaxUint64 >> (8 * (offsets>>16 - start)))
}

// searchRange is search among the suffixes in [low, high).
func (e encoding) searchRange(suffix []byte, low, high int) (int, bool) {
	for low < high {
		middle := (low + high) >> 1
		switch order := bytes.Compare(e.suffix(middle), suffix); {
		case order == 0:
			return middle, true
		case order < 0:
			low = middle + 1
		default:
			high = middle
		}
	}
	return low, false
}

// findChild returns the index of the child on the path to key.
func (e encoding) findChild(key []byte) int {
	index, found := e.search(key)
	if found {
		return index
	}
	return max(index-1, 0)
}

func appendPayload(buffer []byte, item kv.Item) []byte {
	buffer = binary.AppendUvarint(buffer, item.Version)
	buffer = binary.AppendUvarint(buffer, uint64(item.Size))
	return append(buffer, item.Data...)
}

// decodePayload returns the zero Item for an empty payload.
func decodePayload(payload []byte) kv.Item {
	version, versionBytes := binary.Uvarint(payload)
	size, sizeBytes := binary.Uvarint(payload[versionBytes:])
	return kv.Item{Version: version, Size: uint32(size), Data: payload[versionBytes+sizeBytes:]}
}

func measureCommonPrefix(a, b []byte) (size int) {
	for size < min(len(a), len(b)) && a[size] == b[size] {
		size++
	}
	return size
}

// measureKeys returns the length of the records' common prefix, and the size of the header and keys.
func measureKeys(records []record) (prefixBytes, size int) {
	if len(records) > 0 {
		prefixBytes = measureCommonPrefix(records[0].key, records[len(records)-1].key)
	}
	size = suffixTableOffset + computeTableBytes(len(records)) + prefixBytes
	for index := range records {
		size += len(records[index].key) - prefixBytes
	}
	return prefixBytes, size
}

// writeKeys writes the records' keys and returns the offset that follows them.
func (e encoding) writeKeys(records []record, prefixBytes int) int {
	offset := suffixTableOffset + computeTableBytes(len(records))
	if len(records) > 0 {
		offset += copy(e[offset:], records[0].key[:prefixBytes])
	}
	e.writeUint16(suffixTableOffset, offset)
	for index := range records {
		offset += copy(e[offset:], records[index].key[prefixBytes:])
		e.writeUint16(suffixTableOffset+(index+1)*offsetBytes, offset)
	}
	return offset
}

// encodeLeaf returns the leaf that holds the sorted entries.
func (b *builder) encodeLeaf(entries []record) *node {
	prefixBytes, size := measureKeys(entries)
	size += computeTableBytes(len(entries))
	sum, footprint, hasLinks := totals{keyCount: uint64(len(entries))}, uint64(0), false
	for index := range entries {
		entry := &entries[index]
		size += len(entry.payload)
		valueBytes := int(decodePayload(entry.payload).Size)
		sum.dataBytes += uint64(len(entry.key) + valueBytes)
		footprint += ComputeFootprint(len(entry.key), valueBytes)
		hasLinks = hasLinks || entry.link != nil
	}
	leaf := b.newNode(kindLeaf, len(entries), size, hasLinks)
	e := leaf.encoding()
	e.setTotals(sum)
	*leaf.footprint() = footprint
	tableOffset := e.writeKeys(entries, prefixBytes)
	offset := tableOffset + computeTableBytes(len(entries))
	e.writeUint16(tableOffset, offset)
	for index := range entries {
		offset += copy(e[offset:], entries[index].payload)
		e.writeUint16(tableOffset+(index+1)*offsetBytes, offset)
	}
	links := leaf.links()
	for index := range links {
		links[index] = entries[index].link
	}
	return leaf
}

// encodeInner returns the inner node over the sorted children. knownSums is nil, or their sums.
func (b *builder) encodeInner(children []record, knownSums *sums) *node {
	prefixBytes, size := measureKeys(children)
	inner := b.newNode(kindInner, len(children), size+len(children)*hashBytes, true)
	e, links, shapes := inner.encoding(), inner.links(), inner.shapes()
	offset := e.writeKeys(children, prefixBytes)
	for index := range children {
		child, hash := &children[index], (*Hash)(e[offset+index*hashBytes:])
		if links[index], shapes[index] = child.link, child.shape; child.payload == nil {
			*hash = child.link.computeHash()
		} else {
			*hash = Hash(child.payload)
		}
	}
	if knownSums == nil {
		knownSums = new(sums)
		// The cache misses of a loop this short overlap.
		for _, child := range links {
			*knownSums = knownSums.add(child.getSums())
		}
	}
	inner.setSums(*knownSums)
	return inner
}
