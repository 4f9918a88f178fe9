package statemachine

import (
	"cmp"
	"slices"
	"sort"
	"strings"

	"github.com/zeebo/xxh3"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/replicated"
)

const (
	// maxJobRecordCount bounds a jobLog below LevelProvenance.
	maxJobRecordCount = 4096
	// jobRecordOverheadBytes is what a record counts for beside its prefix.
	jobRecordOverheadBytes = 20
	// maxJobLogBytes bounds a jobLog from LevelProvenance. It is the largest size at the lower levels, and
	// holds several starts and ends of as many jobs as fit in a policy.
	maxJobLogBytes = maxJobRecordCount * (jobRecordOverheadBytes + kv.MaxKeyBytes)
)

// CommandTime is when an administrator's command first reached a leader.
type CommandTime struct {
	// TermIndex is a log index that the leader committed, and the same throughout its term.
	TermIndex uint64
	// Nanoseconds is on that leader's clock.
	Nanoseconds int64
}

// Code implements wire.Layout.
func (t *CommandTime) Code(c *wire.Codec) {
	c.Uint64(&t.TermIndex)
	c.Int64(&t.Nanoseconds)
}

func (t *CommandTime) isAfter(other CommandTime) bool {
	return cmp.Or(cmp.Compare(t.TermIndex, other.TermIndex), cmp.Compare(t.Nanoseconds, other.Nanoseconds)) > 0
}

type jobRecord struct {
	time   CommandTime
	kind   kv.PolicyChangeKind
	prefix string
	// latestTime is an upper bound on time in this record and all earlier ones. It is not encoded.
	latestTime CommandTime
}

func (r *jobRecord) measureBytes() int { return jobRecordOverheadBytes + len(r.prefix) }

// Code implements wire.Layout.
func (r *jobRecord) Code(c *wire.Codec) {
	r.time.Code(c)
	wire.Uint(c, &r.kind)
	c.String(&r.prefix)
}

func (r *jobRecord) computeChecksum() uint64 {
	return replicated.HashNumbers(r.time.TermIndex, uint64(r.time.Nanoseconds), uint64(r.kind), xxh3.HashString(r.prefix))
}

// jobLog holds the recent starts and ends of jobs, so that a delayed command cannot undo a later one.
// A copy is immutable, because elements of records are never overwritten.
type jobLog struct {
	records []jobRecord // in log order
	// horizon is the latest time of an evicted record.
	horizon         CommandTime
	recordsChecksum uint64
	byteCount       int
}

// Code implements wire.Layout.
func (l *jobLog) Code(c *wire.Codec) {
	l.horizon.Code(c)
	wire.Slice(c, &l.records, maxJobLogBytes/jobRecordOverheadBytes, func(c *wire.Codec, record *jobRecord) { record.Code(c) })
}

func (l *jobLog) computeChecksum() uint64 {
	return replicated.HashNumbers(l.horizon.TermIndex, uint64(l.horizon.Nanoseconds), l.recordsChecksum)
}

func (l *jobLog) importRecord(codec *wire.Codec, body []byte) error {
	err := codec.Parse(body, l)
	decoded := l.records
	*l = jobLog{horizon: l.horizon}
	for _, record := range decoded {
		l.appendRecord(record)
	}
	return err
}

// checkOrder refuses a start that precedes an applied end of an overlapping prefix, and an end that precedes such a start.
func (l *jobLog) checkOrder(change jobRecord) error {
	if l.horizon.isAfter(change.time) {
		return kv.Errorf(kv.CodeSnapshotExpired, "more than %d later job commands were applied first", len(l.records))
	}
	// The records before these are not later than change.
	candidates := l.records[sort.Search(len(l.records), func(index int) bool { return l.records[index].latestTime.isAfter(change.time) }):]
	index := slices.IndexFunc(candidates, func(applied jobRecord) bool {
		return applied.time.isAfter(change.time) && applied.kind != change.kind &&
			(strings.HasPrefix(applied.prefix, change.prefix) || strings.HasPrefix(change.prefix, applied.prefix))
	})
	if index >= 0 {
		return kv.Errorf(kv.CodeConditionFailed, "the command would undo a later one on prefix %.128q, which was applied first", candidates[index].prefix)
	}
	return nil
}

func (l *jobLog) appendRecord(added jobRecord) {
	added.latestTime = added.time
	if count := len(l.records); count > 0 && l.records[count-1].latestTime.isAfter(added.time) {
		added.latestTime = l.records[count-1].latestTime
	}
	l.records, l.recordsChecksum = append(l.records, added), l.recordsChecksum+added.computeChecksum()
	l.byteCount += added.measureBytes()
}

func (l *jobLog) evictRecords(level FeatureLevel) {
	for len(l.records) > maxJobRecordCount && (level.BoundsJobLogByCount() || l.byteCount > maxJobLogBytes) {
		oldest := l.records[0]
		if oldest.time.isAfter(l.horizon) {
			l.horizon = oldest.time
		}
		l.records, l.recordsChecksum = l.records[1:], l.recordsChecksum-oldest.computeChecksum()
		l.byteCount -= oldest.measureBytes()
	}
}

// executeInOrder is executePolicyChanges with the rule of jobLog.
func (m *Machine) executeInOrder(identified *IdentifiedChanges) wire.CommitReply {
	changes := identified.Changes
	if len(changes) != 1 || !changes[0].Kind.IsJobChange() {
		return m.executePolicyChanges(changes)
	}
	record := jobRecord{time: identified.Time, kind: changes[0].Kind, prefix: string(changes[0].Prefix)}
	if err := m.commits.jobs.checkOrder(record); err != nil {
		return m.buildRefusal(err)
	}
	reply := m.executePolicyChanges(changes)
	if reply.Result == kv.CodeOK {
		m.commits.jobs.appendRecord(record)
		m.commits.jobs.evictRecords(m.level)
	}
	return reply
}
