package wire

import (
	"encoding/binary"
	"time"

	"holloway.example/rootcast/internal/model/kv"
)

// MaxReservedPrefixes bounds Reserve.Prefixes.
const MaxReservedPrefixes = 2 * kv.MaxCommitOperations

// Reserve asks the leader when a broker may send commits of a user whose rate is limited. It needs RevisionCapacity, and is answered at once.
//
// A reservation is only advice. A member refuses every commit beyond the rate with CodeOverloaded, whether or not it was reserved.
type Reserve struct {
	Timeout time.Duration
	User    uint32
	// Prefixes are those of the user's grants under which the commits write.
	Prefixes []string
	// Count is the total CommitLoad.CallCount of the waiting commits.
	Count uint32
	// RoundTrip is that of the previous Reserve, or zero. The reservation lasts for two, so until the next one arrives.
	// A broker raises it to half of the time that Count needs, if a shorter reservation would end within a commit.
	RoundTrip time.Duration
	// MaxDelay is when the last of the commits times out. A later reservation would stay unused.
	MaxDelay time.Duration
	// IsLarge is set for large commits. A member's child sets IsForwarded if they will pass through
	// a follower, so that the leader counts them now.
	IsLarge, IsForwarded bool
}

// Type implements Message.
func (*Reserve) Type() Type { return TypeReserve }

// GetTimeout implements Request.
func (m *Reserve) GetTimeout() time.Duration { return m.Timeout }

// Code implements Layout.
func (m *Reserve) Code(c *Codec) {
	c.Duration(&m.Timeout)
	Uint(c, &m.User)
	Slice(c, &m.Prefixes, MaxReservedPrefixes, (*Codec).String)
	Uint(c, &m.Count)
	c.Duration(&m.RoundTrip)
	c.Duration(&m.MaxDelay)
	c.Bool(&m.IsLarge)
	c.Bool(&m.IsForwarded)
}

// ReserveReply lets Count commits be sent, Interval apart. The first is due after Delay.
// If Count is zero, the broker asks again after Delay. Interval is zero if no limit applies.
type ReserveReply struct {
	Count           uint32
	Delay, Interval time.Duration
}

// Type implements Message.
func (*ReserveReply) Type() Type { return TypeReserveReply }

// Code implements Layout.
func (m *ReserveReply) Code(c *Codec) {
	Uint(c, &m.Count)
	c.Int64((*int64)(&m.Delay))
	c.Int64((*int64)(&m.Interval))
}

// CommitLoad is what a commit counts against rate limits.
type CommitLoad struct {
	User uint32
	// CallCount is the number of parts of a merged commit, kv.Txn.WriteCount for merged Redis commands, and otherwise 1.
	CallCount int
	// IsFence is set for a merged commit.
	IsFence      bool
	IsOccasional bool
}

// occasionalMarker ends the CommitID.Client of an occasional commit. The ID keeps 112 random bits.
const occasionalMarker = "\xff\xff"

// MarkOccasional records the result of kv.CommitMeter.
func (id *CommitID) MarkOccasional() {
	copy(id.Client[len(id.Client)-len(occasionalMarker):], occasionalMarker)
}

// isOccasional also holds for a client's first commits, and for the retry of a fence. A client that draws an ID for each commit selects its sequence.
func (id *CommitID) isOccasional() bool {
	return id.Sequence <= kv.MaxOccasionalCommits || id.IsPart() || string(id.Client[len(id.Client)-len(occasionalMarker):]) == occasionalMarker
}

// IsOccasionalBody is CommitLoad.IsOccasional of an encoded CommitBody, in constant time.
func IsOccasionalBody(body []byte) bool {
	var head CommitBody
	head.codeHead(&Codec{buffer: body, isDecoding: true})
	return head.ID.isOccasional()
}

// MeasureCommit describes an encoded CommitBody, in constant memory. The result is arbitrary if body is malformed.
func MeasureCommit(body []byte) CommitLoad {
	load, index, hasMarker := CommitLoad{CallCount: 1}, 0, false
	head, _ := visitCommit(body, func(kv.Condition) {}, func(operation kv.Operation, count int) {
		switch {
		case operation.Kind == operationMerged:
			load.CallCount, load.IsFence = 0, true
			VisitParts(operation.Value, func([]byte) { load.CallCount++ })
		case index == 0:
			hasMarker = hasQuotaMarker(&operation)
		case index == 1 && hasMarker:
			load.CallCount = decodeWriteCount(&operation, count)
		}
		index++
	})
	load.User, load.IsOccasional = head.User, head.ID.isOccasional()
	return load
}

// VisitParts passes each encoded CommitBody in the result of PeekParts to visit.
func VisitParts(parts []byte, visit func(body []byte)) {
	for {
		size, start := binary.Uvarint(parts)
		if start <= 0 || size > uint64(len(parts)-start) {
			return
		}
		visit(parts[start : start+int(size)])
		parts = parts[start+int(size):]
	}
}
