// Package txn evaluates transactions into write sets, checks those against the quotas, and applies them to the tree.
// It knows nothing of grants, leases and barriers.
package txn

import (
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/state/replicated"
)

// Keyspace holds the tree and the records of its deletions, and enforces the quotas of the store and of prefixes. A commit calls
// StartCommit, EvaluateCondition, EvaluateOperations, ChargeQuotas and ApplyWrites until one refuses it, and then EndCommit.
//
// The editor's bound on its size depends on batching, so the bound may only accept
// a commit. A refusal always rests on the exact size.
type Keyspace struct {
	// QuotaBytes and MemoryLimit are replicated. The owner may set them between commits.
	QuotaBytes  uint64
	MemoryLimit kv.MemoryLimit

	editor      *tree.Editor
	ledger      quotaLedger
	deletions   deletionTable
	directories directoryTable
	backlog     backlogTable
	// rangeDebts has the large range work that is not paid yet, by the log time at which it is.
	rangeDebts chargeTable
	entry      entryState
	writeSet   WriteSet // reused for each commit
}

// Start replaces the tree by base. It precedes the first commit.
func (k *Keyspace) Start(base tree.Tree, policy *kv.Policy) {
	k.editor, k.ledger = base.Edit(), quotaLedger{policy: policy, usages: map[string]*quotaUsage{}}
}

// GetEditor returns the tree with all applied writes. The caller must change no key.
func (k *Keyspace) GetEditor() *tree.Editor { return k.editor }

// SetPolicy replaces the quotas of prefixes. removed lists those of the previous policy that have changed or ended.
func (k *Keyspace) SetPolicy(policy *kv.Policy, removed []kv.Quota) {
	k.ledger.setPolicy(policy, removed)
}

// CountQuotaUsages returns the number of prefixes whose size is tracked.
func (k *Keyspace) CountQuotaUsages() int { return len(k.ledger.usages) }

// Validate refuses what level lacks exactly as a release without that level does.
func Validate(txn *kv.Txn, level replicated.Level) error {
	switch {
	case level.LacksDeletionLog():
		return validateOldTxn(txn)
	case level < replicated.LevelCapacity:
		return txn.ValidateUpTo(kv.KindsAtLevel6)
	}
	return txn.Validate()
}

// EvaluateOperations returns the effect of valid operations in a commit with version. It is valid until the next evaluation.
func (k *Keyspace) EvaluateOperations(operations []kv.Operation, version uint64) *WriteSet {
	k.writeSet.evaluateOperations(k.editor, operations, version)
	return &k.writeSet
}

// ApplyWrites changes the tree by the evaluated writes, and records their deletions for conditions.
// It returns the cost of those records, which no budget includes yet.
func (k *Keyspace) ApplyWrites(version uint64, level replicated.Level) (cost Cost) {
	k.writeSet.applyWrites(version)
	for index := range k.writeSet.Writes {
		next := &k.writeSet.Writes[index]
		if next.Kind == WriteDeletePrefix {
			k.ledger.epoch++
			cost = cost.Add(k.recordDeletion(next.Key, true, version, level))
		} else if next.Kind == WriteDelete && !next.wasAbsent {
			cost = cost.Add(k.recordDeletion(next.Key, false, version, level))
		}
	}
	return cost
}

// SkipQuotas replaces ChargeQuotas for writes that only delete.
func (k *Keyspace) SkipQuotas() { k.ledger.epoch++ }
