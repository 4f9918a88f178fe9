package keyspace

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// Value sizes in bytes.
const (
	MinValueBytes      = 20
	MaxValueBytes      = 1 << 10
	ExchangeValueBytes = 256
	LargeValueBytes    = 4 << 20
)

// WriteID identifies a commit across all generators.
type WriteID uint64

// LoadWriteID is the WriteID of every bulk-loaded data key.
const LoadWriteID WriteID = 0

// NewWriteID returns the ID of a generator's commit. Sequence numbers start at 1.
func NewWriteID(generatorIndex int, sequence uint64) WriteID {
	return WriteID(sequence<<generatorBits) | WriteID(generatorIndex)
}

// valueSizes holds the quantiles of a log-normal distribution with a mean of 150.
var valueSizes = func() (sizes [4096]uint16) {
	const median, sigma = 109, 0.8
	for index := range sizes {
		quantile := (float64(index) + 0.5) / float64(len(sizes))
		size := median * math.Exp(sigma*math.Sqrt2*math.Erfinv(2*quantile-1))
		sizes[index] = uint16(min(max(math.Round(size), MinValueBytes), MaxValueBytes))
	}
	return sizes
}()

// Values derives incompressible values from a seed. A value is its masked
// WriteID, then a pseudorandom stream whose content and length depend on the
// seed, the key and the WriteID.
type Values struct{ Seed uint64 }

// Append appends the value that a write gives to key.
func (v Values) Append(buffer []byte, key Key, write WriteID) []byte {
	mask := v.computeMask(key)
	state, size := startStream(mask, key, write)
	end := len(buffer) + size
	buffer = binary.LittleEndian.AppendUint64(buffer, mask^uint64(write))
	for len(buffer) < end {
		state += streamIncrement
		buffer = binary.LittleEndian.AppendUint64(buffer, Mix(state))
	}
	return buffer[:end]
}

// Identify returns the write that produced value, or false if no write gives that value to key.
func (v Values) Identify(key Key, value []byte) (WriteID, bool) {
	if len(value) < MinValueBytes {
		return 0, false
	}
	mask := v.computeMask(key)
	write := WriteID(binary.LittleEndian.Uint64(value) ^ mask)
	state, size := startStream(mask, key, write)
	if len(value) != size {
		return 0, false
	}
	var difference uint64
	lastWord := binary.LittleEndian.Uint64(value[len(value)-8:])
	for value = value[8:]; len(value) >= 8; value = value[8:] {
		state += streamIncrement
		difference |= binary.LittleEndian.Uint64(value) ^ Mix(state)
	}
	// The remaining bytes are the high ones of lastWord, and the low ones of the stream's next word.
	unusedBits := 64 - 8*uint(len(value))
	difference |= lastWord>>unusedBits ^ Mix(state+streamIncrement)<<unusedBits>>unusedBits
	return write, difference == 0
}

func (v Values) computeMask(key Key) uint64 {
	return Mix(Mix(v.Seed+streamIncrement) + uint64(key)*streamIncrement)
}

func startStream(mask uint64, key Key, write WriteID) (state uint64, size int) {
	state = Mix(mask + uint64(write)*streamIncrement)
	switch {
	case key.Kind() == KindExchange:
		return state, ExchangeValueBytes
	case key.Kind() == KindStorm && key.slot() == SlotLarge:
		return state, LargeValueBytes
	default:
		return state, int(valueSizes[state%uint64(len(valueSizes))])
	}
}

const streamIncrement = 0xa0761d6478bd642f

// Mix is the output function of the wyrand generator.
func Mix(state uint64) uint64 {
	high, low := bits.Mul64(state, state^0xe7037ed1a0b428db)
	return high ^ low
}
