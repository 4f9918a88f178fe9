package tree

import (
	"strings"

	"github.com/RaduBerinde/btreemap"

	"holloway.example/rootcast/internal/model/kv"
)

const (
	putIndexDegree = 16
	// Scans may skip this many superseded keys for each buffered write, and minSkipBudget more. That costs about as much as a flush.
	skipsPerWrite = 16
	minSkipBudget = 1024
)

// scanState is what scans have derived from an Editor's buffered writes. Only scans extend it.
type scanState struct {
	// putKeys has the keys of the puts among writes[:indexedCount].
	putKeys      *btreemap.BTreeMap[string, struct{}]
	indexedCount int
	skippedCount int
	// baseStarts maps the start of a scan to a key, before which all of the tree's keys from start on are superseded.
	// So a scan at the head of a queue does not skip the batch's earlier deletions again.
	baseStarts map[string]string
}

// Scan visits the keys in [start, end) in order, buffered writes included, until visit returns false.
// A key and its item are valid only during their visit, which must not change the editor.
//
// Once scans have skipped many buffered deletions, Scan applies the buffered writes.
func (e *Editor) Scan(start, end string, visit func(key string, item kv.Item) bool) {
	for {
		resumeKey, isComplete := e.scanWithinBudget(start, end, visit)
		if isComplete {
			return
		}
		e.flush()
		start = resumeKey
	}
}

// scanWithinBudget merges the tree's keys with those of the buffered puts. It stops at resumeKey once a flush is cheaper.
func (e *Editor) scanWithinBudget(start, end string, visit func(string, kv.Item) bool) (resumeKey string, isComplete bool) {
	e.waitForBase()
	e.indexPuts()
	visitKey := func(key string, item kv.Item) bool {
		if item.Exists() {
			return visit(key, item)
		}
		if e.scans.skippedCount++; e.scans.skippedCount > minSkipBudget+skipsPerWrite*len(e.writes) {
			resumeKey = strings.Clone(key)
		}
		return resumeKey == ""
	}
	putKey, isRunning := e.findPutKey(btreemap.GE(start), end), true
	visitPutsBelow := func(limit string) {
		for ; isRunning && putKey < limit; putKey = e.findPutKey(btreemap.GT(putKey), end) {
			isRunning = visitKey(putKey, e.Item(putKey))
		}
	}
	baseStart, isLeading := max(start, e.scans.baseStarts[start]), true
	for borrowed, item := range e.base.All(borrowBytes(baseStart)) {
		key := borrowString(borrowed)
		if visitPutsBelow(min(key, end)); !isRunning || key >= end {
			break
		}
		if key == putKey {
			continue // It is visited as a put.
		}
		if e.findWrite(key) == nil {
			isLeading = false
		} else if item = (kv.Item{}); isLeading {
			e.scans.baseStarts[start] = key + "\x00"
		}
		if isRunning = visitKey(key, item); !isRunning {
			break
		}
	}
	visitPutsBelow(end)
	return resumeKey, resumeKey == ""
}

func (e *Editor) indexPuts() {
	if e.scans.putKeys == nil {
		e.scans.putKeys = btreemap.New[string, struct{}](putIndexDegree, strings.Compare)
		e.scans.baseStarts = map[string]string{}
	}
	for ; e.scans.indexedCount < len(e.writes); e.scans.indexedCount++ {
		if next := &e.writes[e.scans.indexedCount]; next.payload != nil || next.pending != nil {
			e.scans.putKeys.ReplaceOrInsert(borrowString(next.key), struct{}{})
		}
	}
}

// findPutKey returns the least key of a buffered put from start on, or end if there is none below it.
func (e *Editor) findPutKey(start btreemap.LowerBound[string], end string) string {
	for key := range e.scans.putKeys.Ascend(start, btreemap.LT(end)) {
		return key
	}
	return end
}
