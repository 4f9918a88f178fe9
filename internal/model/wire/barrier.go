package wire

import (
	"slices"
	"time"

	"holloway.example/rootcast/internal/model/kv"
)

// A client passes a barrier as follows. It sends no heartbeat: its broker keeps the arrival alive (see ArrivalSet).
//
//  1. Draw a random, nonzero ticket. Send ReadIndex with Barrier, and keep the reply's Round.
//  2. Send Arrive with that Round, the ticket, one rank, and all of the caller's remaining time.
//  3. After a retryable Error, a lost connection or BarrierTimedOut, repeat step 2 on any broker. Any other outcome is final.
//  4. To stop waiting, send Withdraw or close the connection. The round may have completed meanwhile, so keep
//     Round and the ticket. The next call for that name and rank keeps the ticket, and adds a Resumption to step 1.

// RoundAlignment divides each ReadIndexReply.Round for a new call that is not the position of its name's last outcome.
// Concurrent callers then get the same Round, and their arrivals merge, while other barriers complete.
const RoundAlignment = 1024

// MaxMissingRanks bounds the ranks that a Missing lists.
const MaxMissingRanks = 1024

// Missing describes the ranks that have not arrived at an open barrier round.
type Missing struct {
	Count uint32
	// Ranks holds the lowest of them, in order.
	Ranks []uint32
}

// Code implements Layout.
func (m *Missing) Code(c *Codec) {
	Uint(c, &m.Count)
	Slice(c, &m.Ranks, MaxMissingRanks, Uint)
}

// ResumptionKind says which rounds an earlier call may have waited in. The values are part of the wire format.
type ResumptionKind uint32

// The kinds of Resumption.
const (
	// ResumeRound means the round of Resumption.Round, or a later one that lists the ticket.
	ResumeRound ResumptionKind = iota + 1
	// ResumeRecent is for a caller that has kept only its ticket. It means every recorded round of
	// the barrier for a ticket of more than 40 bits, and otherwise the last two.
	//
	// With Ticket 0, it asks whether the rank counted in a round after the last one whose outcome
	// the caller got. Round is then one more than the Arrive.Round of that call, or zero.
	ResumeRecent
	// ResumeSince is ResumeRound for a Fence, whose Round the caller has not learned. Resumption.Round is a version that preceded that call's arrival.
	ResumeSince
)

// Resumption identifies an earlier call whose outcome the caller has not learned. If that call waited
// when its round ended, ReadIndexReply.Round selects that round, and otherwise the current one.
type Resumption struct {
	// Kind is zero, and nothing is encoded, if there is no such call.
	Kind  ResumptionKind
	Round uint64
	Rank  uint32
	// Ticket is zero to match any call of Round.
	Ticket uint64
}

// Code implements Layout.
func (m *Resumption) Code(c *Codec) {
	if c.isDecoding {
		*m = Resumption{}
	}
	c.OptionalUint32((*uint32)(&m.Kind))
	if m.Kind != 0 {
		c.Uint64(&m.Round)
		Uint(c, &m.Rank)
		c.Uint64(&m.Ticket)
	}
}

// ReadIndex asks for state that reflects every commit acknowledged before the request arrived.
type ReadIndex struct {
	Timeout time.Duration
	// Barrier names the barrier to describe in the reply, if any.
	Barrier string
	// ListMissing asks for ReadIndexReply.Missing.
	ListMissing bool
	Resumption  Resumption
}

// Type implements Message.
func (*ReadIndex) Type() Type { return TypeReadIndex }

// Code implements Layout.
func (m *ReadIndex) Code(c *Codec) {
	c.Duration(&m.Timeout)
	c.String(&m.Barrier)
	c.Bool(&m.ListMissing)
	m.Resumption.Code(c)
}

// ReadIndexReply answers ReadIndex.
type ReadIndexReply struct {
	Version uint64
	// Round is the value of Arrive.Round for a call that starts now.
	Round uint64
	// Missing is zero if the barrier has no open round.
	Missing Missing
	// Outcome is that of the call in ReadIndex.Resumption. It is zero if that call
	// has none. BarrierForgotten is final: the caller must not arrive.
	Outcome BarrierOutcome
	// LogTime is the member's, for ArrivalSet.LogTime. Only a broker that names a barrier receives it.
	LogTime time.Duration
}

// Type implements Message.
func (*ReadIndexReply) Type() Type { return TypeReadIndexReply }

// Code implements Layout.
func (m *ReadIndexReply) Code(c *Codec) {
	c.Uint64(&m.Version)
	c.Uint64(&m.Round)
	m.Missing.Code(c)
	if c.isDecoding {
		m.Outcome, m.LogTime = 0, 0
	}
	if c.HasTrailer(m.Outcome != 0 || m.LogTime != 0) {
		Uint(c, &m.Outcome)
		c.OptionalLogTime(&m.LogTime)
		if m.Outcome == 0 && m.LogTime == 0 {
			c.fail()
		}
	}
}

// Arrive adds ranks to a barrier, and is answered when the round ends. It is
// idempotent. The ranks count until it is answered or its connection closes.
//
// The store numbers the ends of all barriers' rounds in one sequence, and Round
// is a position in it. The arrival's outcome is the first completion or deletion
// of Name after that position, so a retry cannot count in a later round.
type Arrive struct {
	// Timeout is how long the caller waits.
	Timeout time.Duration
	Name    string
	Round   uint64
	Size    uint32
	Ranks   []uint32
	// Ticket tells this call from others of its rank. If it is zero, neither it nor IsProvisional is encoded.
	Ticket uint64
	// IsProvisional is for a caller that loses Round and Ticket if the broker dies. The
	// round then completes only after the broker has answered a challenge, which costs one more log entry.
	IsProvisional bool
}

// Type implements Message.
func (*Arrive) Type() Type { return TypeArrive }

// Code implements Layout.
func (m *Arrive) Code(c *Codec) {
	c.Duration(&m.Timeout)
	c.String(&m.Name)
	c.Uint64(&m.Round)
	Uint(c, &m.Size)
	Slice(c, &m.Ranks, kv.MaxBarrierSize, Uint)
	if c.isDecoding {
		m.Ticket, m.IsProvisional = 0, false
	}
	if c.isDecoding && len(c.buffer) > 0 || m.Ticket != 0 {
		c.Uint64(&m.Ticket)
		c.Bool(&m.IsProvisional)
		if m.Ticket == 0 {
			c.fail()
		}
	}
}

// Validate checks the name, the size and the ranks.
func (m *Arrive) Validate() error {
	if len(m.Ranks) == 0 {
		return kv.Errorf(kv.CodeInvalidArgument, "barrier arrival has no ranks")
	}
	return kv.ValidateBarrier(m.Name, int(slices.Max(m.Ranks)), int(m.Size))
}

// Withdraw has the request ID of an Arrive, a Commit, a Fence or a Watch, and no reply of its own. An unanswered Arrive gets BarrierTimedOut.
// An unanswered Commit gets CodeOutcomeUnknown, and a large or merged one is dropped if it is in no log.
// An unanswered Watch is answered as at its timeout. A server below RevisionCapacity ignores its Withdraw.
type Withdraw struct{}

// Type implements Message.
func (*Withdraw) Type() Type { return TypeWithdraw }

// Code implements Layout.
func (*Withdraw) Code(*Codec) {}

// IsWithdrawable reports whether a caller that abandons request should send a Withdraw.
func IsWithdrawable(request Message) bool {
	commit, isCommit := request.(*Commit)
	return isCommit && len(commit.Body) > MaxSmallCommitBytes || request.Type() == TypeArrive || request.Type() == TypeFence ||
		request.Type() == TypeWatch
}

// BarrierOutcome says how a round ended for an arrival. The values are part of the wire and disk formats.
type BarrierOutcome uint32

// The outcomes.
const (
	// BarrierReleased means that every rank arrived.
	BarrierReleased BarrierOutcome = iota + 1
	// BarrierTimedOut means that the arrival ended before its round did.
	// A caller with time left may arrive again with the same Round.
	BarrierTimedOut
	// BarrierDeleted means that a prefix of the name was deleted.
	BarrierDeleted
	// BarrierForgotten means that Round is older than the store's record of outcomes.
	BarrierForgotten
	// BarrierSizeMismatch means that the round has another size, and the arrival did not count.
	BarrierSizeMismatch
	// BarrierChallenged answers only ArrivalSets. Every rank had arrived, and the provisional
	// callers were dropped: each broker sends its callers again, with ArrivalSet.IsConfirmed.
	BarrierChallenged
)

// ArriveReply answers Arrive.
type ArriveReply struct {
	Outcome BarrierOutcome
	// Version is the completion's own version for BarrierReleased, and otherwise the store's at the time.
	Version uint64
	// Size is the size of the round.
	Size    uint32
	Missing Missing
	// LogTime is the member's, for ArrivalSet.LogTime. Only a broker receives it.
	LogTime time.Duration
}

// Type implements Message.
func (*ArriveReply) Type() Type { return TypeArriveReply }

// Code implements Layout.
func (m *ArriveReply) Code(c *Codec) {
	Uint(c, &m.Outcome)
	c.Uint64(&m.Version)
	Uint(c, &m.Size)
	m.Missing.Code(c)
	c.OptionalLogTime(&m.LogTime)
}
