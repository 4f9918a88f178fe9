package wire

import (
	"cmp"
	"encoding/binary"
	"time"

	"holloway.example/rootcast/internal/model/kv"
)

// Commit is one attempt to apply a transaction. Brokers and members forward an
// attempt at most once; only the client retries.
type Commit struct {
	Timeout time.Duration
	// Body is an encoded CommitBody. It enters the Raft log unchanged.
	Body []byte
	// BodySuffix is encoded as the end of Body, which spares a copy of a large one. Decoding leaves it empty.
	BodySuffix []byte
	// MaxIndexAge, unless zero, is how far Body's RecentIndex may be behind the first server's log
	// index. Past it, that server replies as if the commit were below the horizon. A client sets it
	// while no attempt can be in the log, so that an idle one starts with the whole deduplication window.
	MaxIndexAge uint64
}

// Type implements Message.
func (*Commit) Type() Type { return TypeCommit }

// Code implements Layout.
func (m *Commit) Code(c *Codec) {
	c.Duration(&m.Timeout)
	if c.isDecoding {
		c.Bytes(&m.Body)
		m.BodySuffix = nil
	} else {
		c.Uint64(new(uint64(len(m.Body) + len(m.BodySuffix))))
		c.appendData(m.Body)
		c.Array(m.BodySuffix)
	}
	c.Uint64(&m.MaxIndexAge)
}

// CommitID identifies a transaction across its attempts.
type CommitID struct {
	Client   [16]byte // random
	Sequence uint64
}

// CommitBody is a transaction and what deduplicates it. Every attempt sends the same bytes.
type CommitBody struct {
	ID CommitID
	// RecentIndex is a log index that was applied before the first attempt.
	RecentIndex uint64
	Txn         kv.Txn
	// User is zero for full access. The first server appends it for any other Unix user.
	User uint32
}

func (m *CommitBody) codeHead(c *Codec) {
	c.Array(m.ID.Client[:])
	c.Uint64(&m.ID.Sequence)
	c.Uint64(&m.RecentIndex)
}

// Code implements Layout.
func (m *CommitBody) Code(c *Codec) {
	m.codeHead(c)
	reserveElements(c, m.Txn.Conditions, func(value *kv.Condition) int { return len(value.Key) + len(value.Value) + elementOverheadBytes })
	Slice(c, &m.Txn.Conditions, kv.MaxCommitOperations, codeCondition)
	reserveElements(c, m.Txn.Operations, func(value *kv.Operation) int { return len(value.Key) + len(value.Value) + elementOverheadBytes })
	codeOperations(c, &m.Txn)
	c.OptionalUint32(&m.User)
}

// The quota marker encodes kv.Txn.ChecksQuotasStepwise in a field that the first operation's kind does not use.
// Decoding leaves it there, because its bytes count against kv.MaxCommitBytes.
// The second operation holds kv.Txn.WriteCount in the same way, if that is below the number of operations.
const (
	quotaMarkerValue = "QUOTA"
	quotaMarkerDelta = -0x51554f5441
)

func codeOperations(c *Codec, txn *kv.Txn) {
	if c.isDecoding || !txn.ChecksQuotasStepwise || len(txn.Operations) == 0 {
		Slice(c, &txn.Operations, kv.MaxCommitOperations, codeOperation)
		if c.isDecoding {
			txn.ChecksQuotasStepwise = len(txn.Operations) > 0 && hasQuotaMarker(&txn.Operations[0])
		}
		return
	}
	c.Uint64(new(uint64(len(txn.Operations))))
	for index, operation := range txn.Operations {
		switch isAdd, hasCount := operation.Kind == kv.OperationAdd, txn.WriteCount > 0 && txn.WriteCount < len(txn.Operations); {
		case index == 0 && isAdd:
			operation.Value = []byte(quotaMarkerValue)
		case index == 0:
			operation.Delta = quotaMarkerDelta
		case index == 1 && hasCount && isAdd:
			operation.Value = binary.AppendUvarint(nil, uint64(txn.WriteCount))
		case index == 1 && hasCount && !operation.Kind.IsTransfer():
			operation.Delta = int64(txn.WriteCount)
		}
		codeOperation(c, &operation)
	}
}

// decodeWriteCount returns kv.Txn.WriteCount of a transaction with the quota marker, from 1 to operationCount.
func decodeWriteCount(second *kv.Operation, operationCount int) int {
	count := uint64(second.Delta)
	if second.Kind == kv.OperationAdd {
		count, _ = binary.Uvarint(second.Value)
	}
	if count == 0 || count > uint64(operationCount) {
		return operationCount
	}
	return int(count)
}

func hasQuotaMarker(first *kv.Operation) bool {
	if first.Kind == kv.OperationAdd {
		return string(first.Value) == quotaMarkerValue
	}
	return first.Delta == quotaMarkerDelta
}

func codeCondition(c *Codec, condition *kv.Condition) {
	Uint(c, &condition.Kind)
	c.String(&condition.Key)
	c.Uint64(&condition.Version)
	c.Bytes(&condition.Value)
}

// lifetimeFlag in an operation's kind means that a lease and a TTL follow the kind.
const lifetimeFlag = 0x40

func codeOperation(c *Codec, operation *kv.Operation) {
	kind := operation.Kind
	if operation.HasLifetime() {
		kind |= lifetimeFlag
	}
	if operation.ReportsSize {
		kind |= kv.ReportsSizeFlag
	}
	Uint(c, &kind)
	if c.isDecoding {
		operation.Kind, operation.Lease, operation.TTL = kind&^(lifetimeFlag|kv.ReportsSizeFlag), 0, 0
		operation.ReportsSize = kind&kv.ReportsSizeFlag != 0
	}
	if kind&lifetimeFlag != 0 {
		Uint(c, &operation.Lease)
		c.Duration(&operation.TTL)
	}
	c.String(&operation.Key)
	c.Bytes(&operation.Value)
	c.Int64(&operation.Delta)
}

// CommitReply is the state machine's outcome of a transaction, which is the same for every attempt.
//
// CodeOutcomeUnknown means that the transaction is unrecorded and its RecentIndex
// is below the eviction horizon. This attempt was not applied, and no later one
// will be. A client that knows that no earlier attempt reached the log may start
// again with a new ID and LogIndex.
type CommitReply struct {
	// Result is CodeOK or the reason why nothing was applied, which Message explains.
	Result  kv.Code
	Message string
	// Version is the commit's own version, or the version at which it was refused.
	Version uint64
	// LogIndex is an applied log index, for the RecentIndex of later commits.
	LogIndex uint64
	// FailedCondition is the index of the first false condition, for CodeConditionFailed.
	FailedCondition uint32
	// Results is empty unless Result is CodeOK.
	Results kv.PackedResults
	// TimelineID, unless zero, is that of the timeline that assigned Version. It travels in a ReplyTimeline.
	TimelineID uint64
}

// Type implements Message.
func (*CommitReply) Type() Type { return TypeCommitReply }

// Code implements Layout.
func (m *CommitReply) Code(c *Codec) {
	Uint(c, &m.Result)
	c.String(&m.Message)
	c.Uint64(&m.Version)
	c.Uint64(&m.LogIndex)
	Uint(c, &m.FailedCondition)
	Slice(c, (*[]int64)(&m.Results), kv.MaxCommitOperations, (*Codec).Int64)
}

// MaxSmallCommitBytes is the size of a CommitBody above which it is background traffic: it takes the bulk links, and the leader stages it.
const MaxSmallCommitBytes = 32 << 10

// ScanCommit returns the User of an encoded CommitBody and the key of its first operation, in constant memory.
// The results are arbitrary if body is malformed.
func ScanCommit(body []byte) (user uint32, firstKey []byte) {
	head, _ := visitCommit(body, func(kv.Condition) {}, func(operation kv.Operation, _ int) {
		if firstKey == nil {
			firstKey = []byte(operation.Key)
		}
	})
	return head.User, firstKey
}

// VisitOperations passes each operation of an encoded CommitBody to visit, in constant memory, and returns the number of its conditions.
func VisitOperations(body []byte, visit func(kv.Operation)) (conditionCount int) {
	_, _ = visitCommit(body, func(kv.Condition) { conditionCount++ }, func(operation kv.Operation, _ int) { visit(operation) })
	return conditionCount
}

// VisitValues passes the value of each operation of an encoded CommitBody to visit, and returns the number of conditions and operations.
// Each value is empty or a part of body, even if that is malformed.
func VisitValues(body []byte, visit func(value []byte)) (elementCount int) {
	_, _ = visitCommit(body, func(kv.Condition) { elementCount++ }, func(operation kv.Operation, _ int) {
		elementCount++
		visit(operation.Value)
	})
	return elementCount
}

// ValidateCommit accepts a client's CommitBody if Parse and Txn.Validate do and it names no user. It takes constant memory.
func ValidateCommit(body []byte) (recentIndex uint64, err error) {
	var conditionCount, operationCount, totalBytes int
	head, parseErr := visitCommit(body, func(condition kv.Condition) {
		conditionCount, totalBytes = conditionCount+1, totalBytes+len(condition.Key)+len(condition.Value)
		if err == nil {
			err = kv.ValidateCondition(&condition, kv.NewestConditionKind)
		}
	}, func(operation kv.Operation, count int) {
		operationCount, totalBytes = count, totalBytes+len(operation.Key)+len(operation.Value)
		if err == nil {
			err = kv.ValidateOperation(&operation, count, kv.NewestOperationKind)
		}
	})
	if parseErr != nil {
		return 0, kv.Errorf(kv.CodeInvalidArgument, "commit body of %d bytes: %v", len(body), parseErr)
	}
	if head.User != 0 {
		return 0, kv.Errorf(kv.CodeInvalidArgument, "commit body names user %d, which only a broker may do", head.User)
	}
	return head.RecentIndex, cmp.Or(kv.CheckTxnCounts(conditionCount, operationCount), err, kv.CheckTxnBytes(totalBytes))
}

// visitCommit decodes a CommitBody, but for its Txn, whose elements it passes to the visitors.
func visitCommit(body []byte, visitCondition func(kv.Condition), visitOperation func(operation kv.Operation, count int)) (head CommitBody, err error) {
	c := &Codec{buffer: body, isDecoding: true, isImmutable: true}
	head.codeHead(c)
	var condition kv.Condition
	for range c.takeCount(kv.MaxCommitOperations) {
		codeCondition(c, &condition)
		visitCondition(condition)
	}
	var operation kv.Operation
	operationCount := c.takeCount(kv.MaxCommitOperations)
	for range operationCount {
		codeOperation(c, &operation)
		visitOperation(operation, operationCount)
	}
	c.OptionalUint32(&head.User)
	return head, c.finishDecoding()
}
