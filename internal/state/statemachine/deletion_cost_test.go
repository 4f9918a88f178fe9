package statemachine

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/state/txn"
)

// repeatWithSuffix is repeatOperation with suffix after each index.
func repeatWithSuffix(operation kv.Operation, count int, suffix string) []kv.Operation {
	operations := repeatOperation(operation, count)
	for index := range operations {
		operations[index].Key += suffix
	}
	return operations
}

func TestDeletionsCountTheirDirectoryRecords(t *testing.T) {
	const keyCount, depth, scansPerRecord = 100, 8, 15
	measureScans := func(level FeatureLevel, kind, suffix string) int {
		d := newCostDriver(level)
		d.commitOperations(repeatWithSuffix(kv.Operation{Kind: kv.OperationPut, Key: "1/", TTL: time.Minute}, keyCount, suffix+"k")...)
		operations, isCommit := map[string][]kv.Operation{
			"prefixes": repeatWithSuffix(buildPrefixDeletion("1/"), keyCount, suffix),
			"keys":     repeatWithSuffix(kv.Operation{Kind: kv.OperationDelete, Key: "1/"}, keyCount, suffix+"k"),
			"move":     {{Kind: kv.OperationMove, Key: "1/", Value: []byte("2/"), Delta: kv.AllKeys}},
			"range":    {{Kind: kv.OperationDeleteRange, Key: "1/7/", Value: []byte("1/70")}},
		}[kind]
		if !isCommit {
			return d.applyBatch(2*time.Minute, nil).Cost.ScannedCount
		}
		update := d.applyBatch(0, AppendCommit(nil, 1, d.buildBody(operations...)))
		requireEqual(t, "result of "+kind, update.Commits[0].Reply.Result, kv.CodeOK)
		return update.Cost.ScannedCount
	}
	for _, level := range []FeatureLevel{LevelCapacity, NewestLevel} {
		for kind, deletionCount := range map[string]int{"prefixes": keyCount, "keys": keyCount, "move": keyCount, "range": 1, "expiry": keyCount} {
			addedCount := measureScans(level, kind, strings.Repeat("/a", depth)+"/") - measureScans(level, kind, "/")
			requireEqual(t, fmt.Sprintf("added visits of %s at level %d", kind, level), addedCount, deletionCount*depth*scansPerRecord)
		}
	}
}

// Each commit is estimated at 4.8 ms before it executes, and at 11.4 ms with its records. One user's limit in that class is 250 ms.
func TestDirectoryRecordsCountInTheBacklog(t *testing.T) {
	deletions := repeatWithSuffix(buildPrefixDeletion("1/"), 800, strings.Repeat("/a", txn.MaxDirectoryDepth)+"/")
	for _, variant := range []struct {
		level         FeatureLevel
		restarts      bool
		expectedCount int
	}{{NewestLevel, false, 22}, {NewestLevel, true, 22}, {LevelCapacity, false, 30}} {
		d := newCostDriver(variant.level)
		publishedIndex, count := d.index, 0
		for ; count < 30 && d.commitUnpublished(publishedIndex, 1, deletions...) == kv.CodeOK; count++ {
			if variant.restarts && count%8 == 0 {
				d.Machine = restoreState(t, d.State())
			}
		}
		requireEqual(t, fmt.Sprintf("accepted commits of %+v", variant), count, variant.expectedCount)
	}
}

func TestQuotaCreditCountsMeasuredPrefixes(t *testing.T) {
	const prefixCount, scansPerSeek = 100, 60
	operations := append(repeatWithSuffix(buildPrefixDeletion(""), prefixCount, "/"), buildPut("k", "value"))
	for quotaBytes, expectedCount := range map[uint64]int{1 << 20: prefixCount * scansPerSeek, 1: 2 * prefixCount * scansPerSeek} {
		d := newCostDriver(NewestLevel)
		d.keys.QuotaBytes = quotaBytes
		cost := d.applyBatch(0, AppendCommit(nil, 1, d.buildBody(operations...))).Cost
		requireEqual(t, fmt.Sprintf("visits with a quota of %d bytes", quotaBytes), cost.ScannedCount, expectedCount)
	}
}

// The leader paces large commits by that measure.
func TestMeasureRequestBoundsTheCostOfDeletions(t *testing.T) {
	for _, operation := range []kv.Operation{buildPrefixDeletion("1/"), {Kind: kv.OperationDeleteRawPrefix, Key: "1/"}, {Kind: kv.OperationDelete, Key: "1/"}} {
		for _, suffix := range []string{"/", strings.Repeat("/a", txn.MaxDirectoryDepth) + "/"} {
			d := newCostDriver(NewestLevel)
			body := d.buildBody(repeatWithSuffix(operation, 100, suffix)...)
			measured, counted := txn.MeasureRequest(body).EstimateTime(), d.applyBatch(0, AppendCommit(nil, 1, body)).Cost.EstimateTime()
			if measured < counted || measured > counted*3/2 {
				t.Errorf("deletions of kind %d with suffix %q measure %s, and cost %s", operation.Kind, suffix, measured, counted)
			}
		}
	}
}
