package checker

// A broker queues and segments reads of more than 64 keys, and caches those of more than 512 differently.
var wideReadKeyCounts = []int{65, 65, 100, 100, 300, 600}

// DrawCommit returns a commit, for a burst.
func (w *Workload) DrawCommit() Request {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return Request{Kind: KindCommit, Txn: w.drawTxn()}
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
