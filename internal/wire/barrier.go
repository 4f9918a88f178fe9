package wire

import (
	"slices"
	"time"

	"holloway.example/rootcast/internal/kv"
)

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

// Confirm asks for state that reflects every commit acknowledged before the request arrived.
type Confirm struct {
	Timeout time.Duration
	// Barrier names the barrier to describe in the reply, if any.
	Barrier string
	// ListMissing asks for ConfirmReply.Missing.
	ListMissing bool
}

// Type implements Message.
func (*Confirm) Type() Type { return TypeConfirm }

// Code implements Layout.
func (m *Confirm) Code(c *Codec) {
	c.Duration(&m.Timeout)
	c.String(&m.Barrier)
	c.Bool(&m.ListMissing)
}

// ConfirmReply answers Confirm.
type ConfirmReply struct {
	Version uint64
	// Round is the value of Arrive.Round for a call that starts now.
	Round uint64
	// Missing is zero if the barrier has no open round.
	Missing Missing
}

// Type implements Message.
func (*ConfirmReply) Type() Type { return TypeConfirmReply }

// Code implements Layout.
func (m *ConfirmReply) Code(c *Codec) {
	c.Uint64(&m.Version)
	c.Uint64(&m.Round)
	m.Missing.Code(c)
}

// Arrive adds ranks to a barrier, and is answered when the round ends. It is
// idempotent: after a retryable Error or a reconnect, send it again with the same Round.
//
// The store numbers the ends of all barriers' rounds in one sequence, and Round
// is a position in it. The arrival's outcome is the first completion or deletion
// of Name after that position, so a retry cannot count in a later round.
type Arrive struct {
	// Timeout is how long the arrival keeps the round open.
	Timeout time.Duration
	Name    string
	Round   uint64
	Size    uint32
	Ranks   []uint32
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
}

// Validate checks the name, the size and the ranks.
func (m *Arrive) Validate() error {
	if len(m.Ranks) == 0 {
		return kv.Errorf(kv.CodeInvalidArgument, "barrier arrival has no ranks")
	}
	return kv.ValidateBarrier(m.Name, int(slices.Max(m.Ranks)), int(m.Size))
}

// BarrierOutcome says how a round ended for an arrival. The values are part of the wire and disk formats.
type BarrierOutcome uint8

// The outcomes.
const (
	// BarrierReleased means that every rank arrived.
	BarrierReleased BarrierOutcome = iota + 1
	// BarrierTimedOut means that every arrival's timeout passed and nobody was
	// released. A caller with time left may arrive again with the same Round.
	BarrierTimedOut
	// BarrierDeleted means that a prefix of the name was deleted.
	BarrierDeleted
	// BarrierForgotten means that Round is older than the store's record of outcomes.
	BarrierForgotten
	// BarrierSizeMismatch means that the round has another size, and the arrival did not count.
	BarrierSizeMismatch
)

// ArriveReply answers Arrive.
type ArriveReply struct {
	Outcome BarrierOutcome
	// Version is the completion's own version for BarrierReleased, and otherwise the store's at the time.
	Version uint64
	// Size is the size of the round.
	Size    uint32
	Missing Missing
}

// Type implements Message.
func (*ArriveReply) Type() Type { return TypeArriveReply }

// Code implements Layout.
func (m *ArriveReply) Code(c *Codec) {
	Uint(c, &m.Outcome)
	c.Uint64(&m.Version)
	Uint(c, &m.Size)
	m.Missing.Code(c)
}
