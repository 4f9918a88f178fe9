package checker

import (
	"errors"
	"fmt"
	"maps"
	"time"

	"holloway.example/rootcast/internal/model/kv"
)

// Kind is the client call that an Operation records.
type Kind string

// The kinds of operation.
const (
	KindCommit  Kind = "commit"   // Commit(Txn)
	KindRead    Kind = "read"     // Get or GetMany of Keys; an absent key is no error
	KindWaitKey Kind = "wait-key" // WaitForKey(Keys[0])
	KindList    Kind = "list"     // a whole List of Prefix
	KindBarrier Kind = "barrier"  // Barrier(Barrier.Name, Barrier.Rank, Barrier.Size), Fence with the operations of Txn, or Allgather of Contribution
	KindObserve Kind = "observe"  // Observe(Freshness.Token)
	KindWatch   Kind = "watch"    // the next batch of a watch of Prefix or Keys[0], after Freshness.Token; see Mirror and Cursor

	// KindPlainRead is a pipeline of Redis GETs of Keys, in ModeSession or ModeLatest. Its response has neither a token nor versions.
	KindPlainRead Kind = "plain-read"

	KindLeaseCommit Kind = "lease-commit" // Commit(Txn) of a grant, of puts with Lease, or of its revocation
	KindRenew       Kind = "renew"        // one renewal of Lease
	KindLeaseRead   Kind = "lease-read"   // GetMany of the Keys of Lease

	KindLock   Kind = "lock"   // Lock(Prefix, Lease). The response's Token is the session's.
	KindUnlock Kind = "unlock" // Unlock of the lock with ReleasedFencingToken
)

// Mode is the freshness mode of a read or a listing.
type Mode string

// The modes.
const (
	ModeSession      Mode = ""
	ModeAtLeast      Mode = "at-least"
	ModeLatest       Mode = "latest"
	ModeMaxStaleness Mode = "max-staleness"
	ModeEventual     Mode = "eventual"
	ModeExact        Mode = "exact" // SnapshotAt(Token), then the read through that handle
)

// Freshness is the requirement on the snapshot of a read.
type Freshness struct {
	Mode      Mode          `json:",omitzero"`
	Token     kv.Token      `json:",omitzero"` // for ModeAtLeast, ModeExact and KindObserve
	Staleness time.Duration `json:",omitzero"` // for ModeMaxStaleness, in whole milliseconds
}

// Barrier is one rank's call of a barrier.
type Barrier struct {
	Name       string
	Rank, Size int
}

// Range holds the options Start, End, Limit and Reverse of a listing. IsCount makes the call a Count.
type Range struct {
	Start, End         string `json:",omitzero"`
	Limit              int    `json:",omitzero"`
	IsReverse, IsCount bool   `json:",omitzero"`
}

func (r *Range) containsKey(key string) bool { return key >= r.Start && (r.End == "" || key < r.End) }

// Request is what a client sent. Only the fields of its Kind are set. Keys must be
// UTF-8 to survive JSON encoding.
type Request struct {
	Kind      Kind
	Txn       kv.Txn     `json:",omitzero"`
	Keys      []string   `json:",omitzero"`
	Prefix    string     `json:",omitzero"`
	OneLevel  bool       `json:",omitzero"`
	KeysOnly  bool       `json:",omitzero"`
	Range     Range      `json:",omitzero"`
	Freshness Freshness  `json:",omitzero"`
	Barrier   Barrier    `json:",omitzero"`
	Lease     kv.LeaseID `json:",omitzero"`
	// ReleasedFencingToken is the FencingToken of the lock that KindUnlock releases.
	ReleasedFencingToken uint64 `json:",omitzero"`
	// Contribution is the value of an allgather, and is unique.
	Contribution []byte `json:",omitzero"`
	// IsFinal marks the listing that starts after every other operation has ended.
	IsFinal bool `json:",omitzero"`
}

// Response is what a client got back.
type Response struct {
	// Error is the error's message, and is empty on success. Code is its class.
	Error string  `json:",omitzero"`
	Code  kv.Code `json:",omitzero"`
	// Token is the version of a commit or of a barrier's completion, or the snapshot
	// of a read, a listing or a failed condition. It is not the session's token. It
	// may be zero for an empty listing, of which the client reports no snapshot.
	Token kv.Token `json:",omitzero"`
	// Entries has one element for each key of a read, or for each entry of a listing.
	Entries []kv.Entry `json:",omitzero"`
	// KeyCount is the result of a count, which has no Entries.
	KeyCount int     `json:",omitzero"`
	Sums     []int64 `json:",omitzero"`
	// Applied tells for each conditional put of a commit whether it applied.
	Applied []bool `json:",omitzero"`
	// Created has the keys that each sequential put, move and copy of a commit wrote.
	Created         [][]string `json:",omitzero"`
	FailedCondition int        `json:",omitzero"`
	// Gathered is the result of an allgather. Token is then the session's.
	Gathered [][]byte `json:",omitzero"`
	// FencingToken is that of an acquired lock.
	FencingToken uint64 `json:",omitzero"`
	// IsLeaseUnconfirmed is set if the error says that the lease may have expired. That error has no class.
	IsLeaseUnconfirmed bool `json:",omitzero"`
	// AreWritesApplied is set if a fence's error says so.
	AreWritesApplied bool `json:",omitzero"`
}

// NewErrorResponse returns the response of a call that returned err. For a failed
// condition, the caller also sets Token and FailedCondition.
func NewErrorResponse(err error) Response {
	return Response{Error: err.Error(), Code: kv.CodeOf(err), AreWritesApplied: errors.Is(err, kv.ErrWritesApplied)}
}

// NewCommitResponse returns the response of a successful commit.
func NewCommitResponse(token kv.Token, results []kv.Result) Response {
	return Response{Token: token, Sums: kv.AppendSums(nil, results), Applied: kv.ListApplied(results), Created: listCreatedKeys(results)}
}

// NewReadResponse returns the response of a successful read or listing, with the
// snapshot of its first entry. It retains entries.
func NewReadResponse(entries []kv.Entry) Response {
	response := Response{Entries: entries}
	if len(entries) > 0 {
		response.Token = entries[0].Snapshot
	}
	return response
}

// ClockID names one monotonic clock. Times of different clocks are never compared.
type ClockID uint32

// SessionID names a session among those of one clock. A session that continues
// through another client or broker keeps its ID.
type SessionID uint32

// Operation is one client call.
type Operation struct {
	Clock   ClockID `json:",omitzero"`
	Session SessionID
	// Start is before the call and End is after it. End is zero if the call never
	// returned. Deadline is zero if the call had none.
	Start, End, Deadline time.Duration
	Request
	Response
	// writeVersion is a version after which the arrival of a fence began. See splitFences.
	writeVersion uint64
}

func (o *Operation) hasReturned() bool  { return o.End != 0 }
func (o *Operation) hasFailed() bool    { return o.Error != "" || o.Code != kv.CodeOK }
func (o *Operation) hasSucceeded() bool { return o.hasReturned() && !o.hasFailed() }

func (o *Operation) isRead() bool {
	return o.Kind == KindRead || o.Kind == KindWaitKey || o.Kind == KindList || o.Kind == KindPlainRead
}

// isRefused reports whether the client was told that a commit was not applied.
func (o *Operation) isRefused() bool { return o.Code != kv.CodeOK && o.Code != kv.CodeOutcomeUnknown }

func (o *Operation) getMarker() string { return o.Txn.Operations[0].Key }

// getRevealedVersion returns a version that the session knows once the operation has ended, or 0.
func (o *Operation) getRevealedVersion() uint64 {
	if o.Kind == KindObserve && o.hasSucceeded() {
		return o.Freshness.Token.Version
	}
	return o.Token.Version
}

// String describes the operation in one line, without values.
func (o *Operation) String() string {
	subject := string(o.Kind)
	switch {
	case o.Kind == KindCommit && len(o.Txn.Operations) > 0:
		subject += fmt.Sprintf(" %q", o.getMarker())
	case o.Lease != 0:
		subject += fmt.Sprintf(" of lease %d", o.Lease)
	case o.Prefix != "":
		subject += fmt.Sprintf(" %q", o.Prefix)
	case o.Kind == KindBarrier:
		subject += fmt.Sprintf(" %q rank %d of %d", o.Barrier.Name, o.Barrier.Rank, o.Barrier.Size)
	case len(o.Keys) > 0:
		subject += fmt.Sprintf(" %q", o.Keys[:min(len(o.Keys), 8)])
	}
	if o.Freshness.Mode != ModeSession {
		subject += " " + string(o.Freshness.Mode)
	}
	result := fmt.Sprintf("version %d", o.getRevealedVersion())
	if !o.hasReturned() {
		result = "no response"
	} else if o.hasFailed() {
		result = fmt.Sprintf("error %.200q", o.Error)
	}
	return fmt.Sprintf("%s (clock %d, session %d, %v to %v): %s", subject, o.Clock, o.Session, o.Start, o.End, result)
}

// History is everything that the clients of one store did. It can be encoded as JSON.
type History struct {
	// Operations may be in any order.
	Operations []*Operation
	// HealedAt holds, for each clock, the time from which the store must serve: the
	// end of the last fault, plus the time allowed for recovery. Progress is not
	// checked on a clock that has no element.
	HealedAt map[ClockID]time.Duration
	// MayExceedQuota permits kv.CodeQuotaExceeded for commits until HealedAt. Such a commit must not have applied.
	MayExceedQuota bool `json:",omitempty"`
}

// Merge adds the history of another process, which must have used other clock IDs.
func (h *History) Merge(other History) {
	h.Operations = append(h.Operations, other.Operations...)
	if h.HealedAt == nil {
		h.HealedAt = map[ClockID]time.Duration{}
	}
	maps.Copy(h.HealedAt, other.HealedAt)
}
