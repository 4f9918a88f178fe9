package txn

import (
	"math"
	"slices"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
)

const (
	// MinBlindHeadroomBytes is the free quota below which an exact usage is kept exact, at a lookup for
	// each write. A prefix that is almost full would otherwise be measured again for each commit.
	MinBlindHeadroomBytes = 1 << 20
	unmeasuredBytes       = math.MaxInt64 / 2
)

// quotaLedger enforces the quotas of prefixes. See journal/users-and-quotas.md.
//
// A commit is refused exactly if its write set grows a prefix past its quota. The ledger is not replicated:
// its bounds depend on when the member started, so they only ever accept a commit, or skip a measurement.
type quotaLedger struct {
	policy *kv.Policy
	usages map[string]*quotaUsage // by prefix, from the first write under its quota
	// epoch increases with each deletion of unknown size.
	epoch uint64
	// touched lists the quotas that enclose a key of the current commit.
	touched []*quotaUsage
}

type quotaUsage struct {
	quota kv.Quota
	// boundBytes is at least the prefix's size. It is the size itself if isExact is set and epoch is the ledger's.
	boundBytes int64
	isExact    bool
	epoch      uint64
	// total is the current commit's, if isTouched.
	total     growthTotal
	isTouched bool
}

// growthTotal sums the growth of a commit's writes.
type growthTotal struct {
	net growth
	// peak, if hasPeak, is the highest net after any write that adds bytes. It is negative if earlier writes freed more.
	peak    growth
	hasPeak bool
}

func (t *growthTotal) addStep(step growth) {
	t.net = t.net.add(step)
	if step.dataBytes > 0 && (!t.hasPeak || t.net.dataBytes > t.peak.dataBytes) {
		t.peak, t.hasPeak = t.net, true
	}
}

// selectDataBytes returns the growth that must fit a quota. isStepwise is kv.Txn.ChecksQuotasStepwise.
func (t *growthTotal) selectDataBytes(isStepwise bool) (growthBytes int64, needsCheck bool) {
	if isStepwise {
		return t.peak.dataBytes, t.hasPeak
	}
	return t.net.dataBytes, t.net.dataBytes > 0
}

// setPolicy keeps what is known about the prefixes whose quota has not changed.
func (l *quotaLedger) setPolicy(policy *kv.Policy, removed []kv.Quota) {
	l.policy = policy
	for _, quota := range removed {
		delete(l.usages, quota.Prefix)
	}
}

func (l *quotaLedger) isExact(usage *quotaUsage) bool { return usage.isExact && usage.epoch == l.epoch }

// fitsQuota reports whether boundBytes plus addedBytes is within the quota.
func (u *quotaUsage) fitsQuota(addedBytes int64) bool {
	return addedBytes <= 0 || !u.exceedsQuota(addedBytes)
}

func (u *quotaUsage) exceedsQuota(growthBytes int64) bool {
	return uint64(u.boundBytes+growthBytes) > u.quota.Bytes
}

// addGrowth records a change in the size of key by the current commit.
func (l *quotaLedger) addGrowth(key string, step growth) {
	for quota := range l.policy.FindEnclosingQuotas(key) {
		usage := l.usages[quota.Prefix]
		if usage == nil {
			usage = &quotaUsage{quota: quota, boundBytes: unmeasuredBytes}
			l.usages[quota.Prefix] = usage
		}
		usage.total.addStep(step)
		if !usage.isTouched {
			usage.isTouched, l.touched = true, append(l.touched, usage)
		}
	}
}

// resetGrowth sets the growth of each quota that the current commit has touched to computeGrowth of its prefix.
func (l *quotaLedger) resetGrowth(computeGrowth func(prefix string) growth) {
	for _, usage := range l.touched {
		usage.total.net = computeGrowth(usage.quota.Prefix)
	}
}

// endCommit resets the growth of the current commit, after adding it to the bounds if isApplied.
func (l *quotaLedger) endCommit(isApplied bool) {
	for _, usage := range l.touched {
		if isApplied {
			usage.boundBytes += usage.total.net.dataBytes
		}
		usage.total, usage.isTouched = growthTotal{}, false
	}
	l.touched = l.touched[:0]
}

// tryBlindWrites charges unmeasured writes as if every key were new, and reports whether that fits.
func (l *quotaLedger) tryBlindWrites(writes []Write) bool {
	if !l.policy.HasQuotas() {
		return true
	}
	for index := range writes {
		l.addGrowth(writes[index].Key, writes[index].growth)
	}
	needsMeasurement := slices.ContainsFunc(l.touched, func(usage *quotaUsage) bool {
		return !usage.fitsQuota(usage.total.net.dataBytes) || l.isExact(usage) && !usage.fitsQuota(MinBlindHeadroomBytes)
	})
	if !needsMeasurement {
		for _, usage := range l.touched {
			usage.isExact = false
		}
	}
	l.endCommit(!needsMeasurement)
	return !needsMeasurement
}

// checkGrowth checks what the current commit has passed to addGrowth. Its error omits the size of a prefix that user may not read.
func (l *quotaLedger) checkGrowth(editor *tree.Editor, user uint32, isStepwise bool) error {
	for _, usage := range l.touched {
		quota := usage.quota
		growthBytes, needsCheck := usage.total.selectDataBytes(isStepwise)
		if needsCheck && usage.exceedsQuota(growthBytes) && !l.isExact(usage) {
			usage.boundBytes, usage.isExact, usage.epoch = int64(editor.MeasurePrefix(quota.Prefix)), true, l.epoch
		}
		switch {
		case !needsCheck || !usage.exceedsQuota(growthBytes):
		case user != 0 && l.policy.GetAccess(user).CheckRead(quota.Prefix) != nil:
			return kv.Errorf(kv.CodeQuotaExceeded, "the commit adds %d bytes to prefix %.128q, which would exceed its quota of %d", growthBytes, quota.Prefix, quota.Bytes)
		default:
			return kv.Errorf(kv.CodeQuotaExceeded, "the commit adds %d bytes to the %d of prefix %.128q, and its quota is %d",
				growthBytes, usage.boundBytes, quota.Prefix, quota.Bytes)
		}
	}
	return nil
}
