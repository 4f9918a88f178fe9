package wire

import (
	"math"
	"slices"
	"time"

	"holloway.example/rootcast/internal/model/kv"
)

// MaxArrivalSetTTL bounds how long the arrivals of a broker count after its last ArrivalSet was applied.
const MaxArrivalSetTTL = 10 * time.Second

// ArrivalSetsReplyMargin is how long before its timeout a ArrivalSets request of an open round may get BarrierTimedOut.
const ArrivalSetsReplyMargin = 2 * time.Second

const ticketBits = 40

// Caller is a rank above the low 40 bits of a ticket, so callers sort by rank.
type Caller uint64

// NewCaller returns the caller with a valid rank and Arrive.Ticket.
func NewCaller(rank uint32, ticket uint64) Caller {
	return Caller(uint64(rank)<<ticketBits | ticket%(1<<ticketBits))
}

// AppendCallers appends the callers of one call: NewCaller and, for a ticket of more than 40 bits, a second one with its high 40 bits.
func AppendCallers(callers []Caller, rank uint32, ticket uint64) []Caller {
	callers = append(callers, NewCaller(rank, ticket))
	if ticket>>ticketBits != 0 {
		callers = append(callers, NewCaller(rank, ticket>>(64-ticketBits)))
	}
	return callers
}

// Rank returns the caller's rank.
func (c Caller) Rank() uint32 { return uint32(c >> ticketBits) }

// ArrivalSet lists callers that wait at one broker. The store unites the callers of one ID and Epoch, replaces
// them at a higher Epoch, and ignores a lower one. ArrivalSets may therefore be repeated, reordered and sent on any path.
type ArrivalSet struct {
	ID, Epoch uint64
	// TTL is how long all callers of ID count without another ArrivalSet.
	TTL time.Duration
	// IsProvisional makes the store answer BarrierChallenged where these callers would complete the
	// round, unless IsConfirmed is set: this ArrivalSet then answers such a challenge.
	IsProvisional, IsConfirmed bool
	Callers                    []Caller
	// LogTime is one that the broker had received when it sent this ArrivalSet, so Callers still waited after it.
	// It includes pauses and elections: see statemachine.Snapshot.BarrierTime.
	// It is zero if unknown. ArrivalSets encodes it.
	LogTime time.Duration
}

// Code implements Layout.
func (h *ArrivalSet) Code(c *Codec) {
	c.Uint64(&h.ID)
	c.Uint64(&h.Epoch)
	c.Duration(&h.TTL)
	c.Flags(&h.IsProvisional, &h.IsConfirmed)
	Slice(c, &h.Callers, math.MaxInt32, Uint)
	if c.isDecoding {
		h.LogTime = 0
	}
}

// ArrivalSets is the form in which brokers forward, renew and withdraw arrivals. Each hop
// concatenates those of one Name, Round and Size. The reply is an ArriveReply. The end of the request withdraws nothing.
type ArrivalSets struct {
	Timeout     time.Duration
	Name        string
	Round       uint64
	Size        uint32
	ArrivalSets []ArrivalSet
	// See UserRequest.
	User uint32
}

// Type implements Message.
func (*ArrivalSets) Type() Type { return TypeArrivalSets }

// GetTimeout implements Request.
func (m *ArrivalSets) GetTimeout() time.Duration { return m.Timeout }

// Code implements Layout.
func (m *ArrivalSets) Code(c *Codec) {
	c.Duration(&m.Timeout)
	c.String(&m.Name)
	c.Uint64(&m.Round)
	Uint(c, &m.Size)
	Slice(c, &m.ArrivalSets, kv.MaxBarrierSize, func(c *Codec, arrivalSet *ArrivalSet) { arrivalSet.Code(c) })
	if c.isDecoding {
		m.User = 0
	}
	if !c.HasTrailer(m.HasLogTimes() || m.User != 0) {
		return
	}
	for index := range m.ArrivalSets {
		c.Int64((*int64)(&m.ArrivalSets[index].LogTime))
	}
	if c.OptionalUint32(&m.User); !m.HasLogTimes() && m.User == 0 {
		c.fail()
	}
}

// HasLogTimes reports whether any arrival set has a LogTime.
func (m *ArrivalSets) HasLogTimes() bool {
	return slices.ContainsFunc(m.ArrivalSets, func(arrivalSet ArrivalSet) bool { return arrivalSet.LogTime != 0 })
}

// Validate checks the name, the size and the ranks.
func (m *ArrivalSets) Validate() error {
	if len(m.ArrivalSets) == 0 {
		return kv.Errorf(kv.CodeInvalidArgument, "barrier arrival has no arrival sets")
	}
	var highest Caller
	for _, arrivalSet := range m.ArrivalSets {
		if len(arrivalSet.Callers) > 0 {
			highest = max(highest, slices.Max(arrivalSet.Callers))
		}
	}
	return kv.ValidateBarrier(m.Name, int(highest.Rank()), int(m.Size))
}
