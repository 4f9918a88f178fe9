package tree

import (
	"encoding/binary"
	"math"
	"math/bits"
	"unsafe"

	"holloway.example/rootcast/internal/model/kv"
)

// maxInlinePrefixBytes is the longest common prefix that searchHeads handles.
const maxInlinePrefixBytes = 4 * headBytes

// headResult relates a key to the entry that searchHeads returns.
type headResult int

const (
	// headDiffers means that no entry equals the key, and that the index is the one that findChild returns.
	headDiffers headResult = iota
	// headEquals means that the key has the entry's prefix and head. Earlier entries may have them too.
	headEquals
	// headUnknown means that the key needs encoding.search.
	headUnknown
)

// searchHeads returns the last entry whose head is at most that of key, or else the first.
//
// It is the common case of encoding.search, without bounds checks or branches that depend on the data. Those
// would keep the CPU from overlapping the searches of different keys. It relies on n being well-formed.
func (n *node) searchHeads(key []byte) (index, prefixBytes int, result headResult) {
	base, count := unsafe.Pointer(n), n.count()
	prefixOffset := suffixTableOffset + computeTableBytes(count)
	prefixBytes = int(binary.LittleEndian.Uint16((*[offsetBytes]byte)(unsafe.Add(base, suffixTableOffset))[:])) - prefixOffset
	if count < 2 || count > maxChildCount || prefixBytes > maxInlinePrefixBytes || len(key) < max(prefixBytes, headBytes) {
		return 0, 0, headUnknown
	}
	// The four words overlap unless the prefix has maxInlinePrefixBytes.
	data, prefix, words := unsafe.Pointer(unsafe.SliceData(key)), unsafe.Add(base, prefixOffset), &prefixWords[prefixBytes]
	difference := (loadWord(data, 0) ^ loadWord(prefix, 0)) |
		(loadWord(data, int(words[0])) ^ loadWord(prefix, int(words[0]))) |
		(loadWord(data, int(words[1])) ^ loadWord(prefix, int(words[1]))) |
		(loadWord(data, int(words[2])) ^ loadWord(prefix, int(words[2])))
	if bits.ReverseBytes64(difference)&headMasks[prefixBytes] != 0 {
		return 0, 0, headUnknown
	}
	excessBytes := (prefixBytes + headBytes - len(key)) &^ ((prefixBytes + headBytes - len(key)) >> 63)
	head := bits.ReverseBytes64(loadWord(data, prefixBytes-excessBytes)) << (8 * uint(excessBytes))
	// Four steps bisect maxChildCount entries. With fewer, the last ones do nothing.
	index = count >> 1 &^ maskIfLess(head, loadHead(base, count>>1))
	count -= count >> 1
	index += count >> 1 &^ maskIfLess(head, loadHead(base, index+count>>1))
	count -= count >> 1
	index += count >> 1 &^ maskIfLess(head, loadHead(base, index+count>>1))
	count -= count >> 1
	index += count >> 1 &^ maskIfLess(head, loadHead(base, index+count>>1))
	if loadHead(base, index) == head {
		result = headEquals
	}
	return index, prefixBytes, result
}

// headMasks selects the first bytes of a big-endian word, by their number. prefixWords holds, by the
// size of a prefix, the offsets of three words that cover it together with the first.
var headMasks, prefixWords = func() (masks [2 * kv.MaxKeyBytes]uint64, words [maxInlinePrefixBytes + 1][4]uint8) {
	for size := range masks {
		masks[size] = ^(math.MaxUint64 >> (8 * size))
	}
	for size := range words {
		last := uint8(max(size-headBytes, 0))
		words[size] = [4]uint8{min(headBytes, last), min(2*headBytes, last), last}
	}
	return masks, words
}()

func loadWord(base unsafe.Pointer, offset int) uint64 {
	return binary.LittleEndian.Uint64((*[headBytes]byte)(unsafe.Add(base, offset))[:])
}

// loadHead is encoding.readHead for the node at base.
func loadHead(base unsafe.Pointer, index int) uint64 {
	offsets := (*[2 * offsetBytes]byte)(unsafe.Add(base, suffixTableOffset+index*offsetBytes))
	start, end := uint(binary.LittleEndian.Uint16(offsets[:])), uint(binary.LittleEndian.Uint16(offsets[offsetBytes:]))
	return binary.BigEndian.Uint64((*[headBytes]byte)(unsafe.Add(base, start))[:]) & headMasks[(end-start)%uint(len(headMasks))]
}
