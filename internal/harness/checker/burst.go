package checker

import (
	"fmt"
	"slices"
	"sync"

	"holloway.example/rootcast/internal/model/kv"
)

// minLargeValueBytes exceeds wire.MaxSmallCommitBytes.
const minLargeValueBytes = 36 << 10

// A broker queues and segments reads of more than 64 keys, and caches those of more than 512 differently.
var wideReadKeyCounts = []int{65, 65, 100, 100, 300, 600}

// DrawCommit returns a commit, for a burst.
func (w *Workload) DrawCommit() Request {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return Request{Kind: KindCommit, Txn: w.drawTxn()}
}

// MaxLargeValueBytes bounds the argument of DrawLargeCommit.
const MaxLargeValueBytes = 3 << 20

// getLargeValue returns the bytes that all large values share, which keeps a history small.
var getLargeValue = sync.OnceValue(func() (value []byte) {
	for len(value) < MaxLargeValueBytes {
		value = fmt.Appendf(value, "%d;", len(value))
	}
	return value
})

// DrawLargeCommit returns a commit that the leader stages, with a value below maxValueBytes.
// Most overwrite that value, which keeps the store small.
func (w *Workload) DrawLargeCommit(maxValueBytes int) Request {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	txn, key := w.drawTxn(), w.drawDataKey()
	value := slices.Clip(getLargeValue()[:minLargeValueBytes+w.random.IntN(maxValueBytes-minLargeValueBytes)])
	txn.Operations = append(txn.Operations, kv.Operation{Kind: kv.OperationPut, Key: key, Value: value})
	if len(value) > 3*minLargeValueBytes || !w.drawChance(8) {
		txn.Operations = append(txn.Operations, kv.Operation{Kind: kv.OperationPut, Key: key, Value: w.drawValue()})
	}
	return Request{Kind: KindCommit, Txn: txn}
}

// DrawWideRead returns a read of more than 64 keys, in any mode but ModeExact. It mixes keys that are written
// constantly with consecutive markers: either those around the newest, or absent ones that no broker has cached.
func (w *Workload) DrawWideRead() Request {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	request, keyCount := Request{Kind: KindRead}, wideReadKeyCounts[w.random.IntN(len(wideReadKeyCounts))]
	for range 3 {
		request.Keys = append(request.Keys, w.drawReadKeys()...)
	}
	number := max(w.commitCount-w.random.IntN(keyCount), 1)
	if w.drawChance(2) {
		number += w.random.IntN(1 << 30)
	}
	for ; len(request.Keys) < keyCount; number++ {
		request.Keys = append(request.Keys, w.formatMarker(number))
	}
	w.random.Shuffle(keyCount, func(left, right int) {
		request.Keys[left], request.Keys[right] = request.Keys[right], request.Keys[left]
	})
	if w.lastCommit != nil {
		if freshness := w.drawFreshness(); freshness.Mode != ModeExact {
			request.Freshness = freshness
		}
	}
	return request
}
