package wire

import (
	"encoding/binary"
	"time"

	"holloway.example/rootcast/internal/model/kv"
)

// Reserve asks the leader when a broker may send commits of a user whose rate is limited. It needs RevisionCapacity, and is answered at once.
//
// A reservation is only advice. A member refuses every commit beyond the rate with CodeOverloaded, whether or not it was reserved.
type Reserve struct {
	Timeout time.Duration
	User    uint32
	// Prefixes has, for each key that the commits write, that of the user's longest read-write grant.
	Prefixes []string
	// Count is the total CommitLoad.CallCount of the waiting commits.
	Count uint32
	// RoundTrip is that of the previous Reserve, or zero. The reservation must last until the next one arrives.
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
	Slice(c, &m.Prefixes, kv.MaxCommitOperations*2, (*Codec).String)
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
	// CallCount is the number of parts of a merged commit, that of the operations of merged Redis commands, and otherwise 1.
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
	load, isFirst := CommitLoad{CallCount: 1}, true
	head, _ := visitCommit(body, func(kv.Condition) {}, func(operation kv.Operation, count int) {
		if operation.Kind == operationMerged {
			load.CallCount, load.IsFence = 0, true
			visitParts(operation.Value, func([]byte) { load.CallCount++ })
		} else if isFirst && hasQuotaMarker(&operation) {
			load.CallCount = count
		}
		isFirst = false
	})
	load.User, load.IsOccasional = head.User, head.ID.isOccasional()
	return load
}

// VisitWrittenKeys passes each key or prefix that an encoded CommitBody or its parts may write to visit. It aliases body.
func VisitWrittenKeys(body []byte, visit func(key string)) {
	_, _ = visitCommit(body, func(kv.Condition) {}, func(operation kv.Operation, _ int) {
		switch kind := operation.Kind; {
		case kind == operationMerged:
			visitParts(operation.Value, func(part []byte) { VisitWrittenKeys(part, visit) })
		case kind.IsMove():
			visit(operation.Key)
			visit(string(operation.Value))
		case kind.IsTransfer():
			visit(string(operation.Value))
		case !kind.IsLeaseOperation():
			visit(operation.Key)
		}
	})
}

func visitParts(parts []byte, visit func(body []byte)) {
	for {
		size, start := binary.Uvarint(parts)
		if start <= 0 || size > uint64(len(parts)-start) {
			return
		}
		visit(parts[start : start+int(size)])
		parts = parts[start+int(size):]
	}
}
