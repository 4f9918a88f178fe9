package statemachine

import (
	"errors"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
)

// keyspace holds the tree, and enforces the quotas of the store and of prefixes.
//
// The editor's bound on its size depends on batching, so the bound may only accept
// a commit. A refusal always rests on the exact size.
type keyspace struct {
	editor      *tree.Editor
	quotaBytes  uint64
	memoryLimit kv.MemoryLimit
	ledger      quotaLedger
}

// chargeQuotas returns an error if set exceeds a quota. Otherwise it counts set as applied, which the caller must then do.
// isStepwise is kv.Txn.ChecksQuotasStepwise.
func (k *keyspace) chargeQuotas(set *writeSet, level FeatureLevel, isStepwise bool) error {
	if set.measuredCount == 0 && k.fitsStoreBound(sumGrowth(set.writes)) && k.ledger.tryBlindWrites(set.writes) {
		return nil
	}
	set.measureWrites()
	var total growthTotal
	for index := range set.writes {
		if next := &set.writes[index]; next.kind != writeDeletePrefix {
			total.addStep(next.growth)
			k.ledger.addGrowth(next.key, next.growth)
		}
	}
	isStepwise = isStepwise && !level.chargesNetGrowthOnly()
	err := k.checkQuotas(&total, isStepwise)
	if !level.chargesNetGrowthOnly() && !isStepwise && errors.Is(err, kv.ErrQuotaExceeded) && !set.deletedPrefixes.IsEmpty() {
		total = growthTotal{net: k.creditPrefixDeletions(set)}
		err = k.checkQuotas(&total, false)
	}
	k.ledger.endCommit(err == nil)
	return err
}

func sumGrowth(writes []write) (sum growth) {
	for index := range writes {
		sum = sum.add(writes[index].growth)
	}
	return sum
}

// creditPrefixDeletions returns the exact growth of set, and gives it to the quotas that set touches. It rebuilds the tree.
func (k *keyspace) creditPrefixDeletions(set *writeSet) (net growth) {
	k.ledger.resetGrowth(func(prefix string) growth {
		if set.deletedPrefixes.FindPosition(prefix) > 0 {
			return growth{}.subtract(measurePrefix(k.editor, prefix))
		}
		return growth{}
	})
	set.measureNetGrowth(func(name string, isPrefix bool, part growth) {
		net = net.add(part)
		if isPrefix {
			name = name[:len(name)-1] // The quotas within the prefix are credited already.
		}
		k.ledger.addGrowth(name, part)
	})
	return net
}

func (k *keyspace) checkQuotas(total *growthTotal, isStepwise bool) error {
	if err := k.ledger.checkGrowth(k.editor, isStepwise); err != nil {
		return err
	}
	if err := k.checkStoreQuota(total, isStepwise); err != nil {
		return err
	}
	return k.checkMemoryQuota(total, isStepwise)
}

// fitsStoreBound reports whether the store certainly has room for bound. It reads no key.
func (k *keyspace) fitsStoreBound(bound growth) bool {
	return bound.dataBytes == 0 || k.editor.DataBytesBound()+uint64(bound.dataBytes) <= k.quotaBytes && k.fitsMemoryQuota(k.editor.SizeBound(), bound.footprint)
}

// checkStoreQuota decides a commit by its exact growth.
func (k *keyspace) checkStoreQuota(total *growthTotal, isStepwise bool) error {
	growthBytes, needsCheck := total.selectDataBytes(isStepwise)
	fitsQuota := func(dataBytes uint64) bool { return uint64(int64(dataBytes)+growthBytes) <= k.quotaBytes }
	if !needsCheck || fitsQuota(k.editor.DataBytesBound()) || fitsQuota(k.editor.DataBytes()) {
		return nil
	}
	return kv.Errorf(kv.CodeQuotaExceeded, "the commit adds %d bytes to the store's %d, and the quota is %d",
		growthBytes, k.editor.DataBytes(), k.quotaBytes)
}
