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
	// putKeys maps each key whose last write in writes[:indexedCount] is a put to the index of that write.
	putKeys      *btreemap.BTreeMap[string, int]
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
	puts, isRunning := putCursor{keys: e.scans.putKeys, end: end}, true
	puts.seek(btreemap.GE(start))
	visitPutsBelow := func(limit string) {
		for ; isRunning && puts.getKey() < limit; puts.advance() {
			put := puts.batch[puts.position]
			isRunning = visitKey(put.key, e.borrowItem(put.key, put.writeIndex))
		}
	}
	baseStart, isLeading := max(start, e.scans.baseStarts[start]), true
	e.base.scanBorrowed(borrowBytes(baseStart), func(borrowed []byte, item kv.Item) bool {
		key := borrowString(borrowed)
		if visitPutsBelow(min(key, end)); !isRunning || key >= end {
			return false
		}
		if key == puts.getKey() {
			return true // It is visited as a put.
		}
		if e.findWrite(key) == nil {
			isLeading = false
		} else if item = (kv.Item{}); isLeading {
			e.scans.baseStarts[start] = key + "\x00"
		}
		isRunning = visitKey(key, item)
		return isRunning
	})
	visitPutsBelow(end)
	return resumeKey, resumeKey == ""
}

// borrowItem is Item for a key whose last write is the put at writeIndex. The item aliases the buffer.
func (e *Editor) borrowItem(key string, writeIndex int) kv.Item {
	switch put := &e.writes[writeIndex]; {
	case isCanceled(&e.deletedPrefixes, key, writeIndex):
		return kv.Item{}
	case put.pending != nil:
		return put.pending.describeItem()
	default:
		return decodePayload(put.payload)
	}
}

func (e *Editor) indexPuts() {
	if e.scans.putKeys == nil {
		e.scans.putKeys = btreemap.New[string, int](putIndexDegree, strings.Compare)
		e.scans.baseStarts = map[string]string{}
	}
	for ; e.scans.indexedCount < len(e.writes); e.scans.indexedCount++ {
		if next := &e.writes[e.scans.indexedCount]; next.payload != nil || next.pending != nil {
			e.scans.putKeys.ReplaceOrInsert(borrowString(next.key), e.scans.indexedCount)
		} else {
			e.scans.putKeys.Delete(borrowString(next.key))
		}
	}
}

type indexedPut struct {
	key        string
	writeIndex int
}

// putCursor iterates over the buffered puts below end. Its batches double, so a short scan reads few keys, and a long one rarely seeks.
type putCursor struct {
	keys                      *btreemap.BTreeMap[string, int]
	end                       string
	batch                     [64]indexedPut
	position, count, maxCount int
}

func (c *putCursor) seek(start btreemap.LowerBound[string]) {
	c.position, c.count, c.maxCount = 0, 0, min(max(2*c.maxCount, 2), len(c.batch))
	for key, writeIndex := range c.keys.Ascend(start, btreemap.LT(c.end)) {
		c.batch[c.count] = indexedPut{key, writeIndex}
		if c.count++; c.count == c.maxCount {
			break
		}
	}
}

// getKey returns the current key, or end after the last.
func (c *putCursor) getKey() string {
	if c.position == c.count {
		return c.end
	}
	return c.batch[c.position].key
}

func (c *putCursor) advance() {
	if c.position++; c.position == c.maxCount {
		c.seek(btreemap.GT(c.batch[c.position-1].key))
	}
}
