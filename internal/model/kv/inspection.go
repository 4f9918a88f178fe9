package kv

import "time"

// Limits on the lists of an Inspection.
const (
	MaxInspectedBarriers = 256
	MaxInspectedLeases   = 4096
)

// Inspection is the coordination state under a prefix, at one version.
type Inspection struct {
	Token Token
	// Barriers is in name order, and Leases in the order of FirstKey.
	Barriers []OpenBarrier
	Leases   []LeaseSummary
	// BarrierCount and LeaseCount include the elements that Barriers and Leases omit at their limits.
	BarrierCount, LeaseCount uint32
}

// OpenBarrier is a barrier at which at least one rank waits.
type OpenBarrier struct {
	Name               string
	Size, MissingCount uint32
	// MissingRanks has the lowest 1,024 of the ranks that do not wait.
	MissingRanks []uint32
}

// LeaseSummary is a lease with keys under the inspected prefix.
type LeaseSummary struct {
	ID LeaseID
	// User is zero if a user with full access granted the lease.
	User uint32
	TTL  time.Duration
	// RenewalAge is the time from the last renewal to the store's last log entry.
	RenewalAge time.Duration
	// KeyCount and FirstKey describe only the keys under the prefix.
	KeyCount uint32
	FirstKey string
}
