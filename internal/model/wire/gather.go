package wire

import (
	"time"

	"holloway.example/rootcast/internal/model/kv"
)

// The store retains the values of an allgather's last round outside its tree, so a rank gets them however late it reads.
//
//  1. List the values at the version that released the round. After that, send GatherReceipt.
//  2. If that snapshot has expired, send GatherRecall, and repeat step 1 at the version in its reply.
//
// A broker passes both on in commits of its own, for which IsGatherTxn holds.

// The types of this file's messages, which need RevisionIntegrity.
const (
	TypeGatherReceipt Type = iota + 70
	TypeGatherRecall
	TypeGatherRecallReply
)

// GatherReceiptID is the request ID of every GatherReceipt.
const GatherReceiptID = 1

// operationGather is the kind of a NewGatherOperation. Its Key is the barrier's name, and its
// Value a GatherCommand. The kind is invalid in a client's commit, and below feature level 8.
const operationGather kv.OperationKind = 30

// GatherReceipt reports that Rank has the values of the round of the barrier Name that was released at Version. It has no reply.
// If it is lost, the store only retains the values for longer.
type GatherReceipt struct {
	Name    string
	Version uint64
	Rank    uint32
}

// Type implements Message.
func (*GatherReceipt) Type() Type { return TypeGatherReceipt }

// Code implements Layout.
func (m *GatherReceipt) Code(c *Codec) {
	c.String(&m.Name)
	c.Uint64(&m.Version)
	Uint(c, &m.Rank)
}

// GatherRecall asks for a snapshot after ExpiredVersion with the values of the round that was released at Version. It is idempotent.
type GatherRecall struct {
	Timeout                 time.Duration
	Name                    string
	Version, ExpiredVersion uint64
}

// Type implements Message.
func (*GatherRecall) Type() Type { return TypeGatherRecall }

// GetTimeout implements Request.
func (m *GatherRecall) GetTimeout() time.Duration { return m.Timeout }

// Code implements Layout.
func (m *GatherRecall) Code(c *Codec) {
	c.Duration(&m.Timeout)
	c.String(&m.Name)
	c.Uint64(&m.Version)
	c.Uint64(&m.ExpiredVersion)
}

// GatherOutcome is what the store knows of a released round's values. The values are part of the wire and disk formats.
type GatherOutcome uint32

// The outcomes.
const (
	// GatherUnknown means that the round's outcome was evicted, or precedes feature level 8.
	GatherUnknown GatherOutcome = iota
	// GatherVoid means that a value was lost before the release, so all ranks repeat the round.
	GatherVoid
	// GatherComplete means that the round had all its values.
	GatherComplete
)

// GatherRecallReply answers GatherRecall.
type GatherRecallReply struct {
	Outcome GatherOutcome
	// Version, unless it is zero, has the values below kv.FormatRecallPrefix.
	Version uint64
}

// Type implements Message.
func (*GatherRecallReply) Type() Type { return TypeGatherRecallReply }

// Code implements Layout.
func (m *GatherRecallReply) Code(c *Codec) {
	Uint(c, &m.Outcome)
	c.Uint64(&m.Version)
}

// Pack returns the reply as the CommitReply.Results of its commit.
func (m *GatherRecallReply) Pack() kv.PackedResults {
	return kv.PackedResults{int64(m.Outcome), int64(m.Version)}
}

// UnpackGatherRecallReply is the inverse of Pack. Any other results yield GatherUnknown.
func UnpackGatherRecallReply(packed kv.PackedResults) *GatherRecallReply {
	if len(packed) != 2 {
		return new(GatherRecallReply)
	}
	return &GatherRecallReply{Outcome: GatherOutcome(packed[0]), Version: uint64(packed[1])}
}

// GatherCommand is a GatherRecall if ExpiredVersion is nonzero, and otherwise the receipts of Ranks.
type GatherCommand struct {
	Version, ExpiredVersion uint64
	Ranks                   []uint32
}

// Code implements Layout.
func (m *GatherCommand) Code(c *Codec) {
	c.Uint64(&m.Version)
	c.Uint64(&m.ExpiredVersion)
	Slice(c, &m.Ranks, kv.MaxBarrierSize, Uint)
}

// NewGatherOperation returns an operation of a broker's own commit.
func NewGatherOperation(name string, command *GatherCommand) kv.Operation {
	return kv.Operation{Kind: operationGather, Key: name, Value: new(Codec).Append(nil, command)}
}

// IsGatherTxn reports whether txn starts with a NewGatherOperation. It then has one recall, or any number of receipts.
func IsGatherTxn(txn *kv.Txn) bool {
	return len(txn.Operations) > 0 && txn.Operations[0].Kind == operationGather
}
