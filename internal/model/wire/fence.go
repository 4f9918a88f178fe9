package wire

import (
	"crypto/subtle"
	"encoding/binary"
	"time"

	"holloway.example/rootcast/internal/model/kv"
)

// A client commits and then passes a barrier with one request, as follows.
//
//  1. Build a CommitBody whose ID is from NewPartID, draw a ticket, and send Fence.
//  2. The broker sends the bodies of one barrier and user as the parts of a merged commit. Its reply has the barrier's
//     Round, with which the broker adds the ranks of the applied parts to its ArrivalSet.
//  3. A FenceReply ends the call, or says whether a Commit of the same body or an Arrive continues it.
//  4. After CodeOutcomeUnknown or a lost connection, send the same body as a Commit, to any broker.
//     If that succeeds, pass the barrier with ResumeSince, the version before the commit's, and the same ticket.
//
// A Fence may be delayed beyond the end of its call. So the broker adds its rank only if no round of the barrier has
// ended after Fence.SinceVersion: the Round is then the one that a ReadIndex would have returned at the start of the call.

const (
	// MaxPartBytes bounds Fence.Body. A larger transaction gains nothing from merging.
	MaxPartBytes = MaxSmallCommitBytes / 2
	// MaxFenceTimeout bounds Fence.Timeout, so that a retry's commit is still within the deduplication window.
	MaxFenceTimeout = 15 * time.Second

	// operationMerged is the kind of the only operation of a merged commit. Its Key is the barrier's
	// name, and its Value is the parts. The kind is invalid in a client's commit, and below feature level 7.
	operationMerged kv.OperationKind = 31
	// partFlag marks the CommitID.Sequence of a commit that may be a part.
	partFlag = 1 << 63
	// largeJobFlag marks the CommitID.Sequence of a merged commit whose barrier has about minLargeJobBytes of parts, or more.
	largeJobFlag     = 1 << 62
	minLargeJobBytes = 1 << 20
)

// ComputeMergeGroup returns the group of the parts that the broker with mergerID receives for a barrier. It is FNV-1a with that offset basis.
func ComputeMergeGroup(mergerID uint64, name string) uint64 {
	for index := range len(name) {
		mergerID = (mergerID ^ uint64(name[index])) * 0x100000001b3
	}
	return mergerID
}

// NewGroupID returns the ID of a merged commit of group, whose sequence is above zero.
func NewGroupID(group, sequence uint64) CommitID {
	id := CommitID{Sequence: sequence}
	binary.LittleEndian.PutUint64(id.Client[:], group)
	return id
}

// MarkJobSize takes an estimate of the bytes of all parts of the merged commit's round, on all brokers.
func (id *CommitID) MarkJobSize(byteCount int) {
	if byteCount >= minLargeJobBytes {
		id.Sequence |= largeJobFlag
	}
}

// PeekLargeJobBarrier returns the barrier's name if an encoded merged commit got a large size from MarkJobSize. The name aliases body.
func PeekLargeJobBarrier(body []byte) (name string, isLarge bool) {
	var head CommitBody
	if head.codeHead(&Codec{buffer: body, isDecoding: true}); head.ID.Sequence&largeJobFlag == 0 {
		return "", false
	}
	return peekCommitKey(&Codec{buffer: body, isDecoding: true, isImmutable: true})
}

// NewPartID turns a client's own ID into that of a part of group.
func NewPartID(group uint64, own CommitID) CommitID {
	id := NewGroupID(group, own.Sequence|partFlag)
	subtle.XORBytes(id.Client[8:], own.Client[:8], own.Client[8:])
	return id
}

// IsPart reports whether the ID is from NewPartID.
func (id CommitID) IsPart() bool { return id.Sequence&partFlag != 0 }

// GetGroup returns the argument of NewGroupID or NewPartID.
func (id CommitID) GetGroup() uint64 { return binary.LittleEndian.Uint64(id.Client[:]) }

// NewMergedTxn returns the transaction of a merged commit. parts holds each encoded CommitBody after its size as a varint.
func NewMergedTxn(name string, parts []byte) kv.Txn {
	return kv.Txn{Operations: []kv.Operation{{Kind: operationMerged, Key: name, Value: parts}}}
}

// IsMergedTxn reports whether txn is from NewMergedTxn.
func IsMergedTxn(txn *kv.Txn) bool {
	return len(txn.Operations) == 1 && txn.Operations[0].Kind == operationMerged
}

// IsMergedBody is IsMergedTxn for an encoded CommitBody, in constant time.
func IsMergedBody(body []byte) bool {
	c := Codec{buffer: body, isDecoding: true}
	new(CommitBody).codeHead(&c)
	conditionCount, operationCount, kind := c.takeUvarint(), c.takeUvarint(), c.takeUvarint()
	return conditionCount == 0 && operationCount == 1 && kind == uint64(operationMerged)
}

// PeekParts returns the argument parts of NewMergedTxn, given an encoded merged commit. The result aliases body.
func PeekParts(body []byte) (parts []byte) {
	VisitValues(body, func(value []byte) { parts = value })
	return parts
}

// ScanMergedCommit returns the User and the barrier's name of an encoded merged commit, and passes the first key of each part to visitKey.
// The name and the keys alias body. They are arbitrary if it is malformed.
func ScanMergedCommit(body []byte, visitKey func(key string)) (user uint32, name string) {
	head, _ := visitCommit(body, func(kv.Condition) {}, func(merged kv.Operation, _ int) {
		name = merged.Key
		for parts := (Codec{buffer: merged.Value, isDecoding: true, isImmutable: true}); len(parts.buffer) > 0; {
			var part []byte
			parts.Bytes(&part)
			if key, exists := peekCommitKey(&Codec{buffer: part, isDecoding: true, isImmutable: true}); exists {
				visitKey(key)
			}
		}
	})
	return head.User, name
}

// MergedResult is the CommitReply.Results of a merged commit.
type MergedResult struct {
	// Round and LogTime are those of a ReadIndexReply that follows the parts.
	Round   uint64
	LogTime time.Duration
	// LastEndVersion is at least the version at which the barrier's previous round was released or deleted.
	LastEndVersion uint64
	// WaitedBytes of other merged commits entered the log while this one waited at the member. It is zero in the state machine's record.
	WaitedBytes int
	// SkippedIndexes lists the parts that were not applied, in order. A Commit of such a part gets its outcome.
	SkippedIndexes []int64
}

// Pack returns the result's encoding.
func (r MergedResult) Pack() kv.PackedResults {
	return append(kv.PackedResults{int64(r.Round), int64(r.LogTime), int64(r.LastEndVersion), int64(r.WaitedBytes)}, r.SkippedIndexes...)
}

// UnpackMergedResult is the inverse of Pack.
func UnpackMergedResult(packed kv.PackedResults) (result MergedResult, isValid bool) {
	if len(packed) < 4 {
		return result, false
	}
	return MergedResult{
		Round: uint64(packed[0]), LogTime: time.Duration(packed[1]), LastEndVersion: uint64(packed[2]), WaitedBytes: int(packed[3]), SkippedIndexes: packed[4:],
	}, true
}

// Fence is the first attempt of a Commit, and then an Arrive of one rank. It needs Welcome.MergerID.
// An Error means what it does for a Commit, and a Withdraw what it does for either.
type Fence struct {
	Commit     Commit
	Name       string
	Rank, Size uint32
	Ticket     uint64
	// SinceVersion is a version that the client knew before it sent the request.
	SinceVersion uint64
}

// Type implements Message.
func (*Fence) Type() Type { return TypeFence }

// GetTimeout implements Request.
func (m *Fence) GetTimeout() time.Duration { return min(m.Commit.Timeout, MaxFenceTimeout) }

// Code implements Layout.
func (m *Fence) Code(c *Codec) {
	m.Commit.Code(c)
	c.String(&m.Name)
	Uint(c, &m.Rank)
	Uint(c, &m.Size)
	c.Uint64(&m.Ticket)
	c.Uint64(&m.SinceVersion)
}

// FenceReply answers Fence.
type FenceReply struct {
	// Result is CodeOK if the body was applied at or before Version. CodeOutcomeUnknown is the refusal of Commit.MaxIndexAge,
	// and CodeUnavailable means that the body was not applied as a part. The fields after LogIndex are zero for both.
	Result            kv.Code
	Version, LogIndex uint64
	// Round is the Arrive.Round of Arrival. After BarrierTimedOut, which is the broker's answer to any error, to a long
	// wait and to a SinceVersion below MergedResult.LastEndVersion, the client continues with an Arrive.
	Round   uint64
	Arrival ArriveReply
}

// Type implements Message.
func (*FenceReply) Type() Type { return TypeFenceReply }

// Code implements Layout.
func (m *FenceReply) Code(c *Codec) {
	Uint(c, &m.Result)
	c.Uint64(&m.Version)
	c.Uint64(&m.LogIndex)
	c.Uint64(&m.Round)
	m.Arrival.Code(c)
}
