package statemachine

import (
	"math"
	"slices"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/tree"
)

const (
	// minBlindHeadroomBytes is the free quota below which an exact usage is kept exact, at a lookup for
	// each write. A prefix that is almost full would otherwise be measured again for each commit.
	minBlindHeadroomBytes = 1 << 20
	unmeasuredBytes       = math.MaxInt64 / 2
)

// quotaLedger enforces the quotas of prefixes. See journal/users-and-quotas.md.
//
// A commit is refused exactly if its plan grows a prefix past its quota. The ledger is not replicated:
// its bounds depend on when the member started, so they only ever accept a commit, or skip a measurement.
type quotaLedger struct {
	quotas []kv.Quota
	usages []quotaUsage // one for each quota
	// epoch increases with each deletion of unknown size.
	epoch uint64
	// touchedIndexes lists the quotas that enclose a key of the current commit.
	touchedIndexes []int
}

type quotaUsage struct {
	// boundBytes is at least the prefix's size. It is the size itself if isExact is set and epoch is the ledger's.
	boundBytes int64
	isExact    bool
	epoch      uint64
	// growthBytes is the current commit's, if isTouched.
	growthBytes int64
	isTouched   bool
}

// setQuotas keeps what is known about the prefixes that already had a quota.
func (l *quotaLedger) setQuotas(quotas []kv.Quota) {
	usages := make([]quotaUsage, len(quotas))
	previousIndex := 0
	for index, quota := range quotas {
		usages[index].boundBytes = unmeasuredBytes
		for ; previousIndex < len(l.quotas) && l.quotas[previousIndex].Prefix <= quota.Prefix; previousIndex++ {
			if l.quotas[previousIndex].Prefix == quota.Prefix {
				usages[index] = l.usages[previousIndex]
			}
		}
	}
	l.quotas, l.usages = quotas, usages
}

func (l *quotaLedger) isExact(usage *quotaUsage) bool { return usage.isExact && usage.epoch == l.epoch }

// hasRoom reports whether the bound of the quota at index leaves room for addedBytes.
func (l *quotaLedger) hasRoom(index int, addedBytes int64) bool {
	return addedBytes <= 0 || uint64(l.usages[index].boundBytes+addedBytes) <= l.quotas[index].Bytes
}

// addGrowth records a change in the size of key by the current commit.
func (l *quotaLedger) addGrowth(key string, growthBytes int64) {
	for index := range kv.FindEnclosing(l.quotas, key) {
		usage := &l.usages[index]
		if usage.growthBytes += growthBytes; !usage.isTouched {
			usage.isTouched, l.touchedIndexes = true, append(l.touchedIndexes, index)
		}
	}
}

// endCommit forgets the growth of the current commit, after adding it to the bounds if isApplied.
func (l *quotaLedger) endCommit(isApplied bool) {
	for _, index := range l.touchedIndexes {
		usage := &l.usages[index]
		if isApplied {
			usage.boundBytes += usage.growthBytes
		}
		usage.growthBytes, usage.isTouched = 0, false
	}
	l.touchedIndexes = l.touchedIndexes[:0]
}

// tryBlindWrites charges puts and deletions as if every key were new, and reports whether that fits.
func (l *quotaLedger) tryBlindWrites(operations []kv.Operation) bool {
	if len(l.quotas) == 0 {
		return true
	}
	for index := range operations {
		if operation := &operations[index]; operation.Kind == kv.OperationPut {
			l.addGrowth(operation.Key, int64(len(operation.Key)+len(operation.Value)))
		} else {
			l.addGrowth(operation.Key, 0)
		}
	}
	needsPlan := slices.ContainsFunc(l.touchedIndexes, func(index int) bool {
		usage := &l.usages[index]
		return !l.hasRoom(index, usage.growthBytes) || l.isExact(usage) && !l.hasRoom(index, minBlindHeadroomBytes)
	})
	if !needsPlan {
		for _, index := range l.touchedIndexes {
			l.usages[index].isExact = false
		}
	}
	l.endCommit(!needsPlan)
	return !needsPlan
}

// checkGrowth checks what a plan has passed to addGrowth.
func (l *quotaLedger) checkGrowth(editor *tree.Editor) error {
	for _, index := range l.touchedIndexes {
		usage, quota := &l.usages[index], l.quotas[index]
		if !l.hasRoom(index, usage.growthBytes) && !l.isExact(usage) {
			usage.boundBytes, usage.isExact, usage.epoch = int64(editor.MeasurePrefix(quota.Prefix)), true, l.epoch
		}
		if !l.hasRoom(index, usage.growthBytes) {
			return kv.Errorf(kv.CodeQuotaExceeded, "the commit adds %d bytes to the %d of prefix %.128q, and its quota is %d",
				usage.growthBytes, usage.boundBytes, quota.Prefix, quota.Bytes)
		}
	}
	return nil
}
