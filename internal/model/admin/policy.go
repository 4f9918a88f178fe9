package admin

import (
	"time"
	"unicode/utf8"

	"holloway.example/rootcast/internal/model/kv"
)

// ChangePolicyRequest makes the leader apply Changes together, and answer with the kv.Token of the change.
type ChangePolicyRequest struct {
	Changes []kv.PolicyChange
	// ID, unless nil, makes every attempt get the outcome of the first. An attempt fails
	// with kv.CodeSnapshotExpired, and has no effect, if that outcome may have been evicted.
	ID *ChangeID `json:",omitempty"`
}

// Kind implements Request.
func (ChangePolicyRequest) Kind() string { return "change-policy" }

// ChangeID identifies the attempts of one ChangePolicyRequest, and orders it among others.
type ChangeID struct {
	// Nonce is the caller's choice. The other fields are the answer to a PrepareChangeRequest before the first attempt.
	Nonce [16]byte
	// RecentIndex is the applied log index.
	RecentIndex uint64
	// TermIndex and Nanoseconds are a statemachine.CommandTime.
	TermIndex   uint64
	Nanoseconds int64
}

// PrepareChangeRequest makes the leader answer with a ChangeID.
type PrepareChangeRequest struct {
	// Age is the time from the start of the command to this attempt, so that a repeated request keeps its order.
	Age time.Duration
}

// Kind implements Request.
func (PrepareChangeRequest) Kind() string { return "prepare-change" }

// ReadPolicyRequest makes the leader answer with a PolicyReport.
type ReadPolicyRequest struct{}

// Kind implements Request.
func (ReadPolicyRequest) Kind() string { return "read-policy" }

// PolicyReport is the grants, and the use of each quota.
type PolicyReport struct {
	Policy struct {
		Grants []Grant `json:"grants"`
	}
	// Usages starts with the store's quota, whose prefix is empty.
	Usages []QuotaUsage
}

// Grant is a kv.Grant in JSON.
type Grant struct {
	User uint32 `json:"user"`
	Prefix
	IsWritable bool   `json:"writable"`
	Rate       uint32 `json:"rate,omitempty"`
}

// QuotaUsage is a quota and the size of what it bounds.
type QuotaUsage struct {
	Prefix
	Bytes     uint64 `json:"bytes"`
	UsedBytes uint64 `json:"used_bytes"`
}

// Prefix carries any bytes through JSON, which replaces those that are not UTF-8 in a string.
type Prefix struct {
	Text *string `json:"prefix,omitempty"`
	// Exact replaces Text if the prefix is not UTF-8.
	Exact []byte `json:"prefix_base64,omitempty"`
}

// NewPrefix returns the JSON form of prefix.
func NewPrefix(prefix string) Prefix {
	if utf8.ValidString(prefix) {
		return Prefix{Text: &prefix}
	}
	return Prefix{Exact: []byte(prefix)}
}

// GetPrefix returns the argument of NewPrefix.
func (p Prefix) GetPrefix() string {
	if len(p.Exact) > 0 || p.Text == nil {
		return string(p.Exact)
	}
	return *p.Text
}

// DeleteEverythingRequest makes the leader of StoreID delete all keys, and answer with the kv.Token of the commit.
type DeleteEverythingRequest struct{ StoreID string }

// Kind implements Request.
func (DeleteEverythingRequest) Kind() string { return "delete-everything" }
