package kv

import (
	"fmt"
	"time"
)

// Txn is an atomic transaction. If every condition holds, the operations apply
// in order at one new version. Otherwise nothing applies.
type Txn struct {
	Conditions []Condition
	Operations []Operation
	// ChecksQuotasStepwise makes the commit fail unless it fits the quotas after each operation that adds
	// bytes, without credit for prefix deletions. It is for separate writes that share a commit.
	ChecksQuotasStepwise bool
	// WriteCount is the number of those separate writes, which a grant's rate counts. Zero means one for each operation.
	WriteCount int
	// IsOccasional is for a proxy whose callers share a session: this caller commits less than once a second.
	// It exempts the commit from the default limit on a heavy user, as a session that commits so rarely does by itself.
	IsOccasional bool
}

// ConditionKind selects what a Condition compares. The values are part of the wire and disk formats.
type ConditionKind uint8

// The kinds of condition.
const (
	ConditionVersionEquals ConditionKind = iota + 1 // the key's modified version is Version; 0 means absent
	ConditionValueEquals                            // the key is present and its value is Value
	ConditionAbsent
	// ConditionUnchangedSince is false if the key was written or deleted after Version. For an absent key it is also
	// false if a deletion after Version named it or its directory, or if the store no longer records the deletions since then.
	ConditionUnchangedSince
	// ConditionPrefixUnchangedSince is false if a key under the prefix Key was written or deleted after Version. It is also
	// false if a later deletion named an absent key there, or if the store no longer records the deletions since then.
	ConditionPrefixUnchangedSince
)

// Condition is a predicate on one key or prefix, evaluated before the transaction's operations.
type Condition struct {
	Kind    ConditionKind
	Key     string
	Version uint64
	Value   []byte
}

// String describes the condition without its value, which may be large.
func (c Condition) String() string {
	switch c.Kind {
	case ConditionVersionEquals:
		return fmt.Sprintf("version of %q equals %d", c.Key, c.Version)
	case ConditionValueEquals:
		return fmt.Sprintf("value of %q equals the given %d bytes", c.Key, len(c.Value))
	case ConditionUnchangedSince:
		return fmt.Sprintf("%q is unchanged since version %d", c.Key, c.Version)
	case ConditionPrefixUnchangedSince:
		return fmt.Sprintf("prefix %q is unchanged since version %d", c.Key, c.Version)
	default:
		return fmt.Sprintf("%q is absent", c.Key)
	}
}

// OperationKind selects what an Operation does. The values are part of the wire and disk formats.
type OperationKind uint8

// The kinds of operation.
const (
	OperationPut             OperationKind = iota + 1
	OperationDelete                        // deleting an absent key succeeds
	OperationDeletePrefix                  // Key must pass ValidatePrefix
	OperationDeleteRawPrefix               // Key is any non-empty byte prefix
	OperationAdd                           // adds Delta to a decimal int64 value; an absent key counts as 0
	OperationAppend                        // appends Value; an absent key counts as empty
	OperationGrantLease                    // creates a lease with TTL, whose ID is the commit's version
	OperationRevokeLease                   // ends Lease and deletes its keys; revoking an absent lease succeeds
	OperationPutIfAbsent                   // a put that is skipped if the earlier operations leave the key present
	OperationPutIfPresent                  // a put that is skipped if they leave it absent
	OperationPutSequential                 // a put of a new key under the prefix Key; see SequentialKeys
	OperationDeleteRange                   // deletes the keys in [Key, Value)
	OperationMove                          // moves the first Delta keys under the prefix Key to the prefix Value, with their lifetimes
	OperationMoveOverwriting               // a move that replaces existing keys instead of failing
	OperationCopy                          // puts the first Delta keys under the prefix Key under the prefix Value too
	OperationCopyOverwriting               // a copy that replaces existing keys instead of failing
	OperationPutGathered                   // a put of a rank's value in an allgather, at a key from FormatGatherKey
)

// IsPut reports whether the kind is a put: plain, conditional or sequential.
func (k OperationKind) IsPut() bool {
	return k == OperationPut || k.IsConditionalPut() || k == OperationPutSequential
}

// IsConditionalPut reports whether the kind is a put that may be skipped.
func (k OperationKind) IsConditionalPut() bool {
	return k == OperationPutIfAbsent || k == OperationPutIfPresent
}

// ReportsSizeFlag is added to the encoded kind of an operation with ReportsSize.
const ReportsSizeFlag OperationKind = 0x20

// Operation is one write of a transaction.
type Operation struct {
	Kind OperationKind
	// ReportsSize gives a delete or an append the result Result.PreviousSize.
	ReportsSize bool
	Key         string
	Value       []byte
	Delta       int64
	// Lease or TTL, unless it is zero, limits the life of the key of a put, or of the destination keys of a move or a copy.
	Lease LeaseID
	TTL   time.Duration
}

// The highest kinds that this release knows.
const (
	NewestConditionKind = ConditionPrefixUnchangedSince
	NewestOperationKind = OperationPutGathered
)

// KnownKinds is the highest kinds that a store or a broker accepts.
type KnownKinds struct {
	NewestCondition ConditionKind
	NewestOperation OperationKind
}

// KindsAtLevel6 is what a store knows from feature level 3 to 6, and a broker of release 0.8.0.
var KindsAtLevel6 = KnownKinds{ConditionUnchangedSince, OperationRevokeLease}

// Validate checks the transaction's form and limits.
func (t *Txn) Validate() error {
	return t.ValidateUpTo(KnownKinds{NewestConditionKind, NewestOperationKind})
}

// ValidateUpTo is Validate with exactly the errors of a release that knows no further kinds.
func (t *Txn) ValidateUpTo(known KnownKinds) error {
	if err := CheckTxnCounts(len(t.Conditions), len(t.Operations)); err != nil {
		return err
	}
	totalBytes := 0
	for _, condition := range t.Conditions {
		if err := ValidateCondition(&condition, known.NewestCondition); err != nil {
			return err
		}
		totalBytes += len(condition.Key) + len(condition.Value)
	}
	for _, operation := range t.Operations {
		if err := ValidateOperation(&operation, len(t.Operations), known.NewestOperation); err != nil {
			return err
		}
		totalBytes += len(operation.Key) + len(operation.Value)
	}
	return CheckTxnBytes(totalBytes)
}

// CheckTxnCounts checks the numbers of a transaction's elements.
func CheckTxnCounts(conditionCount, operationCount int) error {
	if operationCount == 0 {
		return Errorf(CodeInvalidArgument, "transaction has no operations")
	}
	return CheckLimit("count of conditions and operations", conditionCount+operationCount, MaxCommitOperations)
}

// CheckTxnBytes checks the total size of a transaction's keys and values.
func CheckTxnBytes(totalBytes int) error {
	return CheckLimit("commit size in bytes", totalBytes, MaxCommitBytes)
}

// ValidateCondition checks one condition, for a store that knows no kind above newestKind.
func ValidateCondition(condition *Condition, newestKind ConditionKind) error {
	if condition.Kind < ConditionVersionEquals || condition.Kind > newestKind {
		return Errorf(CodeInvalidArgument, "unknown condition kind %d", condition.Kind)
	}
	if condition.Kind == ConditionPrefixUnchangedSince {
		if err := ValidatePrefix(condition.Key); err != nil {
			return err
		}
	}
	return validatePair(condition.Key, condition.Value)
}

// ValidateOperation checks one operation of a transaction that has operationCount, for a store that knows no kind above newestKind.
func ValidateOperation(o *Operation, operationCount int, newestKind OperationKind) error {
	if o.ReportsSize && o.Kind != OperationDelete && o.Kind != OperationAppend {
		return Errorf(CodeInvalidArgument, "operation of kind %d has ReportsSize: only a delete or an append takes it", o.Kind)
	}
	if o.Kind.IsLeaseOperation() {
		return o.validateLeaseOperation(operationCount)
	}
	if o.HasLifetime() {
		if err := o.validateLifetime(newestKind); err != nil {
			return err
		}
	}
	if o.Kind < OperationPut || o.Kind > newestKind {
		return Errorf(CodeInvalidArgument, "unknown operation kind %d", o.Kind)
	}
	var err error
	switch {
	case o.Kind == OperationDeletePrefix:
		err = ValidatePrefix(o.Key)
	case o.Kind == OperationPutSequential:
		err = o.validateSequentialPut()
	case o.Kind == OperationDeleteRange:
		err = o.validateRange()
	case o.Kind == OperationPutGathered:
		err = o.validateGatheredPut()
	case o.Kind.IsTransfer():
		err = o.validateTransfer()
	}
	if err != nil {
		return err
	}
	return validatePair(o.Key, o.Value)
}

func validatePair(key string, value []byte) error {
	if err := ValidateKey(key); err != nil {
		return err
	}
	return CheckLimit("value size in bytes", len(value), MaxValueBytes)
}

// ValidateBarrier checks a barrier's name and size, and that rank is below size.
func ValidateBarrier(name string, rank, size int) error {
	if name == "" {
		return Errorf(CodeInvalidArgument, "barrier name is empty")
	}
	if rank < 0 || rank >= size {
		return Errorf(CodeInvalidArgument, "barrier rank %d is not in the range [0, size %d)", rank, size)
	}
	if err := CheckLimit("barrier name size in bytes", len(name), MaxKeyBytes); err != nil {
		return err
	}
	return CheckLimit("barrier size", size, MaxBarrierSize)
}
