package node

import (
	"os"
	"runtime"
	"runtime/debug"

	"holloway.example/rootcast/internal/platform/budget"
	"holloway.example/rootcast/internal/platform/transport"
)

// applyBrokerLimits restricts the runtime of a broker, which shares its machine with jobs, and returns the limits for its loop.
// The standard environment variables take precedence. cacheBytes, a cache size that the operator chose, is added
// to the memory limit. See journal/wakeups.md and journal/broker-memory.md.
func applyBrokerLimits(isRelay bool, cacheBytes int) transport.Limits {
	procCount, loopLimits := 1, transport.LeafLimits()
	if isRelay {
		// Besides its one loop, a relay needs processors for handshakes and garbage collection.
		procCount, loopLimits = 4, transport.DefaultLimits()
	}
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(min(procCount, runtime.NumCPU()))
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(budget.BrokerLimits(isRelay).HeapBytes + cacheBytes))
	}
	return loopLimits
}
