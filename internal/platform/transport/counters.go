package transport

import "sync/atomic"

var refusedConnCount, slowConnCount atomic.Uint64

// CountDroppedConns returns the connections that the process's listeners have refused, and those that its loops have closed at a memory bound.
func CountDroppedConns() (refusedCount, slowCount uint64) {
	return refusedConnCount.Load(), slowConnCount.Load()
}
