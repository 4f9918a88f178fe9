package txn

import (
	"errors"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/state/replicated"
)

// ChargeQuotas returns an error if the evaluated writes exceed a quota. Otherwise it counts them as applied, so ApplyWrites must follow.
// isStepwise is kv.Txn.ChecksQuotasStepwise.
func (k *Keyspace) ChargeQuotas(level replicated.Level, user uint32, isStepwise bool) error {
	set := &k.writeSet
	if set.measuredCount == 0 && k.fitsStoreBound(sumGrowth(set.Writes)) && k.ledger.tryBlindWrites(set.Writes) {
		return nil
	}
	set.measureWrites()
	var total growthTotal
	for index := range set.Writes {
		if next := &set.Writes[index]; next.Kind != WriteDeletePrefix {
			total.addStep(next.growth)
			k.ledger.addGrowth(next.Key, next.growth)
		}
	}
	isStepwise = isStepwise && !level.ChargesNetGrowthOnly()
	if level < replicated.LevelIntegrity {
		user = 0 // Those levels give the size of a prefix to every user.
	}
	err := k.checkQuotas(&total, user, isStepwise)
	if !level.ChargesNetGrowthOnly() && !isStepwise && errors.Is(err, kv.ErrQuotaExceeded) && !set.deletedPrefixes.IsEmpty() {
		total = growthTotal{net: k.creditPrefixDeletions(set)}
		err = k.checkQuotas(&total, user, false)
	}
	k.ledger.endCommit(err == nil)
	return err
}

func sumGrowth(writes []Write) (sum growth) {
	for index := range writes {
		sum = sum.add(writes[index].growth)
	}
	return sum
}

// creditPrefixDeletions returns the exact growth of set, and gives it to the quotas that set touches.
// Only exact sizes decide whether it is called, so all members count its cost alike.
func (k *Keyspace) creditPrefixDeletions(set *WriteSet) (net growth) {
	k.ledger.resetGrowth(func(prefix string) growth {
		if set.deletedPrefixes.FindPosition(prefix) > 0 {
			return growth{}.subtract(measurePrefix(k.editor, prefix))
		}
		return growth{}
	})
	set.measureNetGrowth(func(name string, isPrefix bool, part growth) {
		net = net.add(part)
		if isPrefix {
			k.AddCost(Cost{ScannedCount: scannedKeysPerSeek})
			name = name[:len(name)-1] // The quotas within the prefix are credited already.
		}
		k.ledger.addGrowth(name, part)
	})
	return net
}

func (k *Keyspace) checkQuotas(total *growthTotal, user uint32, isStepwise bool) error {
	if err := k.ledger.checkGrowth(k.editor, user, isStepwise); err != nil {
		return err
	}
	if err := k.checkStoreQuota(total, isStepwise); err != nil {
		return err
	}
	return k.checkMemoryQuota(total, isStepwise)
}

// fitsStoreBound reports whether the store certainly has room for bound. It reads no key.
func (k *Keyspace) fitsStoreBound(bound growth) bool {
	return bound.dataBytes == 0 || k.editor.DataBytesBound()+uint64(bound.dataBytes) <= k.QuotaBytes && k.fitsMemoryQuota(k.editor.SizeBound(), bound.footprint)
}

// checkStoreQuota decides a commit by its exact growth.
func (k *Keyspace) checkStoreQuota(total *growthTotal, isStepwise bool) error {
	growthBytes, needsCheck := total.selectDataBytes(isStepwise)
	fitsQuota := func(dataBytes uint64) bool { return uint64(int64(dataBytes)+growthBytes) <= k.QuotaBytes }
	if !needsCheck || fitsQuota(k.editor.DataBytesBound()) || fitsQuota(k.editor.DataBytes()) {
		return nil
	}
	return kv.Errorf(kv.CodeQuotaExceeded, "the commit adds %d bytes to the store's %d, and the quota is %d",
		growthBytes, k.editor.DataBytes(), k.QuotaBytes)
}

func (k *Keyspace) fitsMemoryQuota(size tree.Size, growthBytes int64) bool {
	return !k.MemoryLimit.IsSet() || uint64(int64(size.Footprint)+growthBytes) <= k.MemoryLimit.QuotaBytes
}

// checkMemoryQuota decides a commit by its exact growth. One that does not grow the store passes, however full that is.
func (k *Keyspace) checkMemoryQuota(total *growthTotal, isStepwise bool) error {
	growthBytes, needsCheck := total.net.footprint, total.net.footprint > 0
	if isStepwise && total.hasPeak {
		growthBytes, needsCheck = max(growthBytes, total.peak.footprint), true
	}
	if !needsCheck || k.fitsMemoryQuota(k.editor.SizeBound(), growthBytes) || k.fitsMemoryQuota(k.editor.Size(), growthBytes) {
		return nil
	}
	return kv.Errorf(kv.CodeQuotaExceeded, "the commit adds %d bytes to the store's %d in memory, and the quota is %d, because %s",
		growthBytes, k.editor.Size().Footprint, k.MemoryLimit.QuotaBytes, k.MemoryLimit)
}
