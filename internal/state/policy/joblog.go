package policy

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
	// MaxJobRecordCount bounds a JobLog below LevelProvenance.
	MaxJobRecordCount = 4096
	// jobRecordOverheadBytes is what a record counts for beside its prefix.
	jobRecordOverheadBytes = 20
	// MaxJobLogBytes bounds a JobLog from LevelProvenance. It is the largest size at the lower levels, and
	// holds several starts and ends of as many jobs as fit in a policy.
	MaxJobLogBytes = MaxJobRecordCount * (jobRecordOverheadBytes + kv.MaxKeyBytes)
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

// JobCommand is the start or the end of the job with Prefix.
type JobCommand struct {
	Time   CommandTime
	Kind   kv.PolicyChangeKind
	Prefix string
}

type jobRecord struct {
	JobCommand
	// latestTime is an upper bound on Time in this record and all earlier ones. It is not encoded.
	latestTime CommandTime
}

func (r *jobRecord) measureBytes() int { return jobRecordOverheadBytes + len(r.Prefix) }

// Code implements wire.Layout.
func (r *jobRecord) Code(c *wire.Codec) {
	r.Time.Code(c)
	wire.Uint(c, &r.Kind)
	c.String(&r.Prefix)
}

func (r *jobRecord) computeChecksum() uint64 {
	return replicated.HashNumbers(r.Time.TermIndex, uint64(r.Time.Nanoseconds), uint64(r.Kind), xxh3.HashString(r.Prefix))
}

// JobLog holds the recent starts and ends of jobs, so that a delayed command cannot undo a later one.
// A copy is immutable, because elements of records are never overwritten.
type JobLog struct {
	records []jobRecord // in log order
	// horizon is the latest time of an evicted record.
	horizon         CommandTime
	recordsChecksum uint64
	byteCount       int
}

// Code implements wire.Layout.
func (l *JobLog) Code(c *wire.Codec) {
	l.horizon.Code(c)
	wire.Slice(c, &l.records, MaxJobLogBytes/jobRecordOverheadBytes, func(c *wire.Codec, record *jobRecord) { record.Code(c) })
}

// GetByteCount returns what counts against MaxJobLogBytes.
func (l *JobLog) GetByteCount() int { return l.byteCount }

// ComputeChecksum takes constant time.
func (l *JobLog) ComputeChecksum() uint64 {
	return replicated.HashNumbers(l.horizon.TermIndex, uint64(l.horizon.Nanoseconds), l.recordsChecksum)
}

// ImportRecord replaces the log by the body of a replicated.RecordJobs.
func (l *JobLog) ImportRecord(codec *wire.Codec, body []byte) error {
	err := codec.Parse(body, l)
	decoded := l.records
	*l = JobLog{horizon: l.horizon}
	for _, record := range decoded {
		l.appendRecord(record)
	}
	return err
}

// CheckOrder refuses a start that precedes an applied end of an overlapping prefix, and an end that precedes such a start.
func (l *JobLog) CheckOrder(change JobCommand) error {
	if l.horizon.isAfter(change.Time) {
		return kv.Errorf(kv.CodeSnapshotExpired, "more than %d later job commands were applied first", len(l.records))
	}
	// The records before these are not later than change.
	candidates := l.records[sort.Search(len(l.records), func(index int) bool { return l.records[index].latestTime.isAfter(change.Time) }):]
	index := slices.IndexFunc(candidates, func(applied jobRecord) bool {
		return applied.Time.isAfter(change.Time) && applied.Kind != change.Kind &&
			(strings.HasPrefix(applied.Prefix, change.Prefix) || strings.HasPrefix(change.Prefix, applied.Prefix))
	})
	if index >= 0 {
		return kv.Errorf(kv.CodeConditionFailed, "the command would undo a later one on prefix %.128q, which was applied first", candidates[index].Prefix)
	}
	return nil
}

func (l *JobLog) appendRecord(added jobRecord) {
	added.latestTime = added.Time
	if count := len(l.records); count > 0 && l.records[count-1].latestTime.isAfter(added.Time) {
		added.latestTime = l.records[count-1].latestTime
	}
	l.records, l.recordsChecksum = append(l.records, added), l.recordsChecksum+added.computeChecksum()
	l.byteCount += added.measureBytes()
}

// Record adds an applied command, and evicts the oldest past the limits of level.
func (l *JobLog) Record(command JobCommand, level replicated.Level) {
	l.appendRecord(jobRecord{JobCommand: command})
	for len(l.records) > MaxJobRecordCount && (level.BoundsJobLogByCount() || l.byteCount > MaxJobLogBytes) {
		oldest := l.records[0]
		if oldest.Time.isAfter(l.horizon) {
			l.horizon = oldest.Time
		}
		l.records, l.recordsChecksum = l.records[1:], l.recordsChecksum-oldest.computeChecksum()
		l.byteCount -= oldest.measureBytes()
	}
}
