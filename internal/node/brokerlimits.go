package node

import (
	"os"
	"runtime"
	"runtime/debug"

	"holloway.example/rootcast/internal/budget"
	"holloway.example/rootcast/internal/transport"
)

// brokerLimits restricts a broker, which shares its machine with jobs. See journal/wakeups.md and journal/broker-memory.md.
type brokerLimits struct {
	// procCount covers the one loop, and on a relay also handshakes and garbage collection.
	procCount int
	heapBytes int
	loop      transport.Limits
}

var (
	leafLimits  = brokerLimits{procCount: 1, heapBytes: budget.BrokerLimits(false).HeapBytes, loop: transport.LeafLimits()}
	relayLimits = brokerLimits{procCount: 4, heapBytes: budget.BrokerLimits(true).HeapBytes, loop: transport.DefaultLimits()}
)

// limitRuntime sets the limits that the standard environment variables do not.
// cacheBytes, a cache size that the operator chose, is added to the memory limit.
func (l brokerLimits) limitRuntime(cacheBytes int) {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(l.procCount, runtime.NumCPU()))
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(l.heapBytes + cacheBytes))
	}
}
