package kv

import (
	"fmt"
	"math"
)

// NoStoreQuota is the quota of a store that only its MemoryLimit bounds.
const NoStoreQuota uint64 = math.MaxInt64

// MemoryLimit is the memory that one member may use, and how much replicated state fits in it. The zero value is no limit.
type MemoryLimit struct {
	Member string `json:"member"`
	// Cause names the source of Bytes, such as "cgroup".
	Cause string `json:"cause"`
	Bytes uint64 `json:"bytes"`
	// QuotaBytes bounds the estimated memory of the keys and values.
	QuotaBytes uint64 `json:"quota_bytes"`
	// LeaseQuotaBytes bounds the estimated memory of the leases, and of the records of the keys that have a lease or a TTL.
	LeaseQuotaBytes uint64 `json:"lease_quota_bytes"`
}

// IsSet reports whether l is a limit.
func (l MemoryLimit) IsSet() bool { return l.Bytes != 0 }

// String names the member, the limit and its cause.
func (l MemoryLimit) String() string {
	return fmt.Sprintf("member %q has a memory limit of %d MiB (%s)", l.Member, l.Bytes>>20, l.Cause)
}

// MemoryUsage is the use of the store's memory limit.
type MemoryUsage struct {
	// Limit is that of the smallest voter.
	Limit MemoryLimit `json:"limit,omitzero"`
	// UsedBytes counts against Limit.QuotaBytes, and LeaseBytes against Limit.LeaseQuotaBytes.
	UsedBytes  uint64 `json:"used_bytes"`
	LeaseBytes uint64 `json:"lease_bytes"`
}
