package memory

import (
	"testing"

	"holloway.example/rootcast/internal/model/tree"
)

func TestBudgetFitsEveryLimit(t *testing.T) {
	var previousQuotaBytes uint64
	for limitBytes := uint64(0); limitBytes < 4096*gibibyte; limitBytes += limitBytes/16 + 1<<20 {
		b := divideLimit(limitBytes)
		quotaBytes := b.computeQuota(0)
		if b.heapBytes+b.nodeBytes+abortSteps*b.stepBytes > limitBytes || b.nodeBytes > limitBytes || quotaBytes < previousQuotaBytes {
			t.Errorf("a limit of %d bytes has budget %+v, and a smaller one has a quota of %d bytes", limitBytes, b, previousQuotaBytes)
		}
		previousQuotaBytes = quotaBytes
	}
}

func TestDeletionFreesQuotaEvenIfItsMemoryIsStranded(t *testing.T) {
	b := divideLimit(8 * gibibyte)
	fullBytes := b.computeQuota(0)
	for deletedBytes := uint64(1); deletedBytes <= fullBytes; deletedBytes *= 2 {
		if quotaBytes := b.computeQuota(deletedBytes); quotaBytes+1 < fullBytes-deletedBytes*3/4 || quotaBytes*4/3+deletedBytes > b.nodeBytes+4*b.stepBytes {
			t.Errorf("%d stranded bytes lower the quota from %d to %d, expected by three quarters as much", deletedBytes, fullBytes, quotaBytes)
		}
	}
	if quotaBytes := b.computeQuota(2 * b.nodeBytes); quotaBytes != 0 {
		t.Errorf("the quota is %d bytes without free memory", quotaBytes)
	}
}

func TestMachineOf64GiBHoldsTheTargetKeys(t *testing.T) {
	const keyCount, ramBytes = 200_000_000, 64 * gibibyte
	if quotaBytes, neededBytes := divideLimit(ramBytes-ramBytes/systemDivisor).computeQuota(0), keyCount*tree.ComputeFootprint(40, 110); quotaBytes < neededBytes {
		t.Errorf("the quota is %d bytes, expected at least %d", quotaBytes, neededBytes)
	}
}
