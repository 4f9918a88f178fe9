package wire

import (
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/usage"
)

// maxReportedBrokers is above the brokers of any cluster file.
const maxReportedBrokers = 1 << 18

// UsageQuery asks a node of RevisionCapacity about the clients of all brokers below it. Its frame ID is random, and the same at
// every hop, so that a broker with two parents counts once. UsageReport frames with that ID answer it, and their contents add up.
type UsageQuery usage.Query

// Type implements Message.
func (*UsageQuery) Type() Type { return TypeUsageQuery }

// Code implements Layout.
func (m *UsageQuery) Code(c *Codec) {
	c.Duration(&m.Window)
	c.String(&m.Prefix)
	Uint(c, &m.Depth)
	Uint(c, &m.Order)
	Uint(c, &m.User)
	if c.isDecoding && (m.Order >= usage.MetricCount || m.Window > usage.MaxWindow) {
		c.fail()
	}
}

// UsageReport answers UsageQuery and ListWaits.
type UsageReport struct {
	usage.Report
	// IsFinal is set in the last report, once every node that was asked has answered.
	IsFinal bool
}

// Type implements Message.
func (*UsageReport) Type() Type { return TypeUsageReport }

// Code implements Layout.
func (m *UsageReport) Code(c *Codec) {
	c.Flags(&m.IsFinal, &m.HasGaps)
	codeSummary(c, &m.Users)
	codeSummary(c, &m.Keys)
	Slice(c, &m.AnsweredBrokers, maxReportedBrokers, (*Codec).String)
	Slice(c, new([]string), maxReportedBrokers, (*Codec).String) // Release 0.9.0 lists its children of release 0.8.0 here.
}

func codeSummary(c *Codec, summary *usage.Summary) {
	codeCounts(c, &summary.Total)
	c.Uint64(&summary.MaxError)
	Slice(c, &summary.Rows, usage.MaxRowCount, func(c *Codec, row *usage.Row) {
		c.String(&row.Name)
		codeCounts(c, &row.Counts)
		Uint(c, &row.User)
		Uint(c, &row.BrokerCount)
		c.String(&row.BusiestBroker)
		c.Uint64(&row.BusiestCount)
	})
}

func codeCounts(c *Codec, counts *usage.Counts) {
	for metric := range counts {
		c.Uint64(&counts[metric])
	}
}

// ListWaits asks a broker of RevisionCapacity for the keys under Prefix that the clients of any broker wait for.
type ListWaits struct {
	Timeout time.Duration
	Prefix  string
	// See UserRequest.
	User uint32
}

// Type implements Message.
func (*ListWaits) Type() Type { return TypeListWaits }

// GetTimeout implements Request.
func (m *ListWaits) GetTimeout() time.Duration { return m.Timeout }

// Code implements Layout.
func (m *ListWaits) Code(c *Codec) {
	c.Duration(&m.Timeout)
	c.String(&m.Prefix)
	c.OptionalUint32(&m.User)
}

// PeekFirstKey returns the first key, prefix or barrier name in the body of a client's request, without decoding the rest.
// The result aliases body, and may be arbitrary if that is malformed.
func PeekFirstKey(messageType Type, body []byte) (key string, exists bool) {
	c := &Codec{buffer: body, isDecoding: true, isImmutable: true}
	c.Duration(new(time.Duration))
	switch messageType {
	case TypeRead:
		if new(Freshness).Code(c); c.takeUvarint() == 0 {
			return "", false
		}
	case TypeWaitKey, TypeList:
		new(Freshness).Code(c)
	case TypeReadValue:
		c.takeUvarint()
	case TypeCommit, TypeFence:
		c.takeUvarint()
		return peekCommitKey(c)
	case TypeWatch, TypeArrive:
	default:
		return "", false
	}
	c.String(&key)
	return key, !c.hasFailed
}

// peekCommitKey takes a codec at the start of a CommitBody.
func peekCommitKey(c *Codec) (key string, exists bool) {
	new(CommitBody).codeHead(c)
	if c.takeUvarint() > 0 {
		var condition kv.Condition
		codeCondition(c, &condition)
		return condition.Key, !c.hasFailed
	} else if c.takeUvarint() == 0 {
		return "", false
	}
	var operation kv.Operation
	codeOperation(c, &operation)
	return operation.Key, !c.hasFailed
}
