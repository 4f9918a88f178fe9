package kv

import (
	"math"
	"time"
)

// LeaseID names a lease of one store. It is the version of the commit that
// granted the lease, so a later lease has a higher ID. Zero is no lease.
type LeaseID uint64

// Limits on leases and expiring keys.
const (
	MinLeaseTTL  = time.Second
	MaxTTL       = 49 * 24 * time.Hour // fits in 32 bits of milliseconds
	MaxLeaseKeys = 1 << 16
)

// UnsetLifetime is the TTL of a put that was given a zero lease or TTL. It is invalid, so that the key does not become permanent.
const UnsetLifetime time.Duration = math.MinInt64

// IsLeaseOperation reports whether the kind grants or revokes a lease.
func (k OperationKind) IsLeaseOperation() bool {
	return k == OperationGrantLease || k == OperationRevokeLease
}

// HasLifetime reports whether the operation has a lease or a TTL.
func (o *Operation) HasLifetime() bool { return o.Lease != 0 || o.TTL != 0 }

// validateLeaseOperation checks a grant or a revocation in a transaction of operationCount operations.
func (o *Operation) validateLeaseOperation(operationCount int) error {
	switch isGrant := o.Kind == OperationGrantLease; {
	case operationCount > 1:
		return Errorf(CodeInvalidArgument, "transaction has %d operations: a grant or revocation must be the only one", operationCount)
	case o.Key != "" || len(o.Value) > 0 || isGrant && o.Lease != 0 || !isGrant && o.TTL != 0:
		return Errorf(CodeInvalidArgument, "a grant takes only a TTL, and a revocation only a lease")
	case isGrant:
		return validateTTL(o.TTL, MinLeaseTTL)
	case o.Lease == 0:
		return Errorf(CodeInvalidArgument, "lease ID is 0")
	}
	return nil
}

// validateLifetime checks the lease or TTL of a write.
func (o *Operation) validateLifetime(newestKind OperationKind) error {
	switch {
	case !o.Kind.IsPut() && !o.Kind.IsTransfer() || o.Kind > newestKind || o.Lease != 0 && o.TTL != 0:
		return Errorf(CodeInvalidArgument, "write of key %.64q has lease %d and TTL %s: only a put takes one of them", o.Key, o.Lease, o.TTL)
	case o.TTL == UnsetLifetime:
		return Errorf(CodeInvalidArgument, "put of key %.64q has a lease ID or TTL of 0", o.Key)
	case o.Lease == 0:
		return validateTTL(o.TTL, time.Millisecond)
	}
	return nil
}

func validateTTL(ttl, minimum time.Duration) error {
	if ttl < minimum || ttl > MaxTTL {
		return Errorf(CodeInvalidArgument, "TTL %s is not in the range [%s, %s]", ttl, minimum, MaxTTL)
	}
	return nil
}
