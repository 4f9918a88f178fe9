package barrier

import (
	"math/bits"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/replicated"
)

// OverheadBytes estimates the memory of a round or an outcome, apart from its name and ranks.
const OverheadBytes = 160

// roundIdentity is what a round keeps after it ends.
type roundIdentity struct {
	name string
	size uint32
	// floor is the lowest wire.Arrive.Round that certainly means this round: no
	// earlier outcome of name, evicted or not, has a sequence number above it.
	floor uint64
}

// Code implements wire.Layout.
func (r *roundIdentity) Code(c *wire.Codec) {
	c.String(&r.name)
	wire.Uint(c, &r.size)
	c.Uint64(&r.floor)
}

func (r *roundIdentity) computeChecksum() uint64 {
	return replicated.HashNumbers(xxh3.HashString(r.name), uint64(r.size), r.floor)
}

func (r *roundIdentity) measureBitset() int { return (int(r.size) + 7) / 8 }

// Round is an open round. Published states share its bitset, which is therefore
// copied before the first write of each generation.
type Round struct {
	roundIdentity
	// deadline is the earliest deadline of its arrival sets or, without holds, the latest of its arrivals, in log time.
	deadline     time.Duration
	bitset       []byte
	arrivedCount uint32
	// ranksChecksum is the sum of the arrived ranks' hashes, in a round without arrival sets.
	ranksChecksum uint64
	generation    uint64
	arrivalSets   roundArrivals
	// owner is the findRoundOwner of a round with arrival sets when it got its first rank.
	owner uint64
}

// Code implements wire.Layout, for the fields that cannot be derived.
func (r *Round) Code(c *wire.Codec) {
	r.roundIdentity.Code(c)
	c.Int64((*int64)(&r.deadline))
	c.Bytes(&r.bitset)
}

func (r *Round) computeChecksum() uint64 {
	return replicated.HashNumbers(r.roundIdentity.computeChecksum(), uint64(r.deadline), r.ranksChecksum+r.arrivalSets.checksum+r.owner)
}

// measureOpenBytes omits the first hold and caller, whose memory Limits.OpenRoundCount bounds.
func (r *Round) measureOpenBytes() uint64 {
	addedBytes := r.arrivalSets.byteCount - min(r.arrivalSets.byteCount, arrivalSetBytes+callerBytes)
	return uint64(OverheadBytes+len(r.name)+r.measureBitset()) + addedBytes
}

// GetSize returns the number of ranks that complete the round.
func (r *Round) GetSize() uint32 { return r.size }

func (r *Round) hasRank(rank uint32) bool { return r.bitset[rank/8]&(1<<(rank%8)) != 0 }

func (r *Round) toggleRank(rank uint32) { r.bitset[rank/8] ^= 1 << (rank % 8) }

func (r *Round) listRanks() (ranks []uint32) {
	for rank := range r.size {
		if r.hasRank(rank) {
			ranks = append(ranks, rank)
		}
	}
	return ranks
}

// prepareWrite must precede any change of the ranks or the arrival sets.
func (r *Round) prepareWrite(generation uint64) {
	if r.generation != generation {
		r.generation, r.bitset = generation, slices.Clone(r.bitset)
		if r.hasArrivalSets() {
			r.arrivalSets.byID = r.arrivalSets.byID.Clone()
		}
	}
	if r.bitset == nil {
		r.bitset = make([]byte, r.measureBitset())
	}
}

func (r *Round) listMissing() wire.Missing {
	missing := wire.Missing{Count: r.size - r.arrivedCount}
	listedCount := int(min(missing.Count, wire.MaxMissingRanks))
	for index := 0; len(missing.Ranks) < listedCount; index++ {
		for absent := ^r.bitset[index]; absent != 0 && len(missing.Ranks) < listedCount; absent &= absent - 1 {
			missing.Ranks = append(missing.Ranks, uint32(index*8+bits.TrailingZeros8(absent)))
		}
	}
	return missing
}

// outcome is a round that completed or was deleted.
type outcome struct {
	roundIdentity
	kind     wire.BarrierOutcome
	version  uint64
	sequence uint64
	// gatherOutcome is set for the release of an allgather, from LevelIntegrity on.
	gatherOutcome wire.GatherOutcome
}

// Code implements wire.Layout. The sequence number follows from the order of outcomes.
func (o *outcome) Code(c *wire.Codec) {
	o.roundIdentity.Code(c)
	wire.Uint(c, &o.kind)
	c.Uint64(&o.version)
	c.OptionalUint32((*uint32)(&o.gatherOutcome))
}

func (o *outcome) computeChecksum() uint64 {
	return replicated.HashNumbers(o.roundIdentity.computeChecksum(), uint64(o.gatherOutcome)<<32|uint64(o.kind), o.version, o.sequence)
}

func (o *outcome) measureBytes() uint64 { return uint64(OverheadBytes + len(o.name)) }

func (o *outcome) buildReply() wire.ArriveReply {
	return wire.ArriveReply{Outcome: o.kind, Version: o.version, Size: o.size}
}
