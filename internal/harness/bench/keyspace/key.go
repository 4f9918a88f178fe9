// Package keyspace derives the benchmark's key names and values from integers,
// so that an answer can be checked without storing what was written.
package keyspace

import (
	"encoding/binary"
	"math/bits"
	"strconv"
)

// Kind is a family of keys.
type Kind uint8

// The kinds of key.
const (
	KindData     Kind = iota // bulk-loaded
	KindAbsent               // sorts next to a data key, and is never written
	KindHot                  // read by every job
	KindJob                  // belongs to a rank of a job
	KindExchange             // the address of a rank in the exchange workload
	KindStorm                // read by every broker in the storm workload
)

// The slots of a rank's keys.
const (
	// SlotAddress is written once, when the job starts.
	SlotAddress = 0
	// SlotState is the first of StateSlotCount keys that updates overwrite.
	SlotState      = 1
	StateSlotCount = 4
	// RankSlotCount is the number of keys that each rank of a running job has.
	RankSlotCount = SlotState + StateSlotCount
	// SlotMessage is a key that a handoff creates. Its rank is a sequence number.
	SlotMessage = RankSlotCount
	// SlotLarge holds LargeValueBytes.
	SlotLarge = SlotMessage + 1
)

var slotNames = [...]string{"address", "state", "step", "progress", "result", "message", "large"}

// A Key has these fields, from the most significant bit: kind, generator, job, rank, slot.
// A data, absent or hot key has one index in place of the last four.
const (
	slotBits      = 3
	rankBits      = 22
	jobBits       = 24
	generatorBits = 12

	jobShift       = slotBits + rankBits
	generatorShift = jobShift + jobBits
	kindShift      = generatorShift + generatorBits
)

// Exclusive upper bounds of a Key's fields.
const (
	RankLimit      = 1 << rankBits
	GeneratorLimit = 1 << generatorBits
	// IndexLimit is the number of data keys that have distinct names.
	IndexLimit = 1 << 31
)

// Key identifies a key.
type Key uint64

// NewKey returns the data, absent or hot key with the given index.
func NewKey(kind Kind, index int) Key { return Key(kind)<<kindShift | Key(index) }

// Kind returns the key's kind.
func (k Key) Kind() Kind { return Kind(k >> kindShift) }

// Index returns the index of a data, absent or hot key.
func (k Key) Index() int { return int(k & (1<<kindShift - 1)) }

func (k Key) slot() int { return int(k & (1<<slotBits - 1)) }

// AppendName appends the key's name. The names of data keys sort in index order.
func (k Key) AppendName(buffer []byte) []byte {
	switch k.Kind() {
	case KindData, KindAbsent:
		const digits = "0123456789abcdef"
		buffer = append(append(buffer, "bench/data/"...), digits[k>>28&15], digits[k>>24&15], digits[k>>20&15], digits[k>>16&15], digits[k>>12&15])
		buffer = append(append(buffer, "/key-"...), digits[k>>8&15], digits[k>>4&15], digits[k&15])
		if k.Kind() == KindAbsent {
			buffer = append(buffer, ".lock"...)
		}
		return buffer
	case KindHot:
		return appendDecimal(append(buffer, "bench/config/"...), uint64(k.Index()))
	default:
		return k.appendRankAndSlot(k.getJob().appendPrefix(buffer))
	}
}

func (k Key) getJob() Job { return Job(k >> jobShift << jobShift) }

func (k Key) appendRankAndSlot(buffer []byte) []byte {
	buffer = appendDecimal(buffer, uint64(k>>slotBits)%RankLimit)
	return append(append(buffer, '/'), slotNames[k.slot()]...)
}

// Namer formats a job's prefix once for consecutive keys of that job. The zero value is ready for use.
type Namer struct {
	job Job
	// prefix aliases an earlier result.
	prefix []byte
}

// AppendName is key.AppendName. The caller must not modify the names that it has appended.
func (n *Namer) AppendName(buffer []byte, key Key) []byte {
	switch start := len(buffer); {
	case key.Kind() < KindJob:
		return key.AppendName(buffer)
	case key.getJob() == n.job:
		buffer = append(buffer, n.prefix...)
	default:
		buffer = key.getJob().appendPrefix(buffer)
		n.job, n.prefix = key.getJob(), buffer[start:]
	}
	return key.appendRankAndSlot(buffer)
}

// String returns the key's name.
func (k Key) String() string { return string(k.AppendName(nil)) }

// appendDecimal avoids the temporary buffer of strconv for ranks, which took 5% of the generator's time.
func appendDecimal(buffer []byte, value uint64) []byte {
	const digitCount, limit = 4, 10_000
	if value >= limit {
		return strconv.AppendUint(buffer, value, 10)
	}
	digits := uint32(value/1000 | value/100%10<<8 | value/10%10<<16 | value%10<<24)
	zeroCount := min(bits.TrailingZeros32(digits)/8, digitCount-1)
	buffer = binary.LittleEndian.AppendUint32(buffer, (digits|'0'*0x01010101)>>(8*zeroCount))
	return buffer[:len(buffer)-zeroCount]
}

// StormInfix follows GeneratorPrefix in the names of all keys of KindStorm.
const StormInfix = "storm/"

// Job identifies the keys under one prefix, which are deleted together.
type Job uint64

// NewJob returns a job of a job, exchange or storm kind. The sequence number wraps around.
func NewJob(kind Kind, generatorIndex int, sequence uint64) Job {
	return Job(kind)<<kindShift | Job(generatorIndex)<<generatorShift | Job(sequence%(1<<jobBits))<<jobShift
}

// Key returns a key of the job. The rank must be less than RankLimit.
func (j Job) Key(rank, slot int) Key { return Key(j) | Key(rank)<<slotBits | Key(slot) }

// Prefix returns the prefix of the job's keys.
func (j Job) Prefix() string { return string(j.appendPrefix(nil)) }

func (j Job) appendPrefix(buffer []byte) []byte {
	buffer = appendGeneratorPrefix(buffer, int(j>>generatorShift)%GeneratorLimit)
	switch Key(j).Kind() {
	case KindExchange:
		buffer = append(buffer, "exchange-"...)
	case KindStorm:
		buffer = append(buffer, StormInfix...)
	default:
	}
	return append(appendDecimal(buffer, uint64(j>>jobShift)%(1<<jobBits)), '/')
}

// GeneratorPrefix returns the prefix of all jobs of one generator.
func GeneratorPrefix(generatorIndex int) string {
	return string(appendGeneratorPrefix(nil, generatorIndex))
}

func appendGeneratorPrefix(buffer []byte, generatorIndex int) []byte {
	return append(appendDecimal(append(buffer, "bench/job/"...), uint64(generatorIndex)), '/')
}
