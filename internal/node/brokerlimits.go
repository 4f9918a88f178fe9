package node

import (
	"cmp"
	"os"
	"runtime"
	"runtime/debug"

	"holloway.example/rootcast/internal/node/config"
	"holloway.example/rootcast/internal/platform/budget"
	"holloway.example/rootcast/internal/platform/transport"
)

const (
	// A dedicated relay has a loop for every childrenPerLoop children, and at most one for every cpusPerRelayLoop CPUs.
	// Fewer loops have fewer cache misses and send fewer packets to the members. See journal/relay-cost.md.
	childrenPerLoop, cpusPerRelayLoop = 128, 2
	maxDefaultLoopCount               = 8
	maxRelayLoopCount                 = 64
	// Besides one for each loop, a relay needs processors for handshakes and garbage collection.
	relaySpareProcCount = 3
)

// brokerResources is the part of its machine that a broker uses.
type brokerResources struct {
	isRelay, isDedicated bool
	loopCount            int
	// cacheBytes is the size of each loop's caches, if the operator chose it.
	cacheBytes int
}

func (o *BrokerOptions) planResources(self *config.Broker, cpuCount int) brokerResources {
	r := brokerResources{isRelay: self.IsRelay, isDedicated: self.IsDedicated, loopCount: 1, cacheBytes: o.Broker.CacheBytes}
	if self.IsDedicated {
		r.loopCount = max(1, min((self.CountChildren()+childrenPerLoop-1)/childrenPerLoop, cpuCount/cpusPerRelayLoop, maxDefaultLoopCount))
	}
	if self.IsRelay {
		r.loopCount = cmp.Or(o.LoopCount, r.loopCount)
	}
	return r
}

// limitRuntime restricts the Go runtime. The standard environment variables take precedence.
// See journal/wakeups.md and journal/broker-memory.md.
func (r brokerResources) limitRuntime() {
	procCount := 1
	if r.isRelay {
		procCount = r.loopCount + relaySpareProcCount
	}
	if os.Getenv("GOMAXPROCS") == "" {
		// The default respects a CPU quota.
		runtime.GOMAXPROCS(min(procCount, defaultProcCount))
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(r.loopCount * (budget.BrokerLimits(r.isRelay).HeapBytes + r.cacheBytes)))
	}
}

// defaultProcCount is read before any change.
var defaultProcCount = runtime.GOMAXPROCS(0)

func (r brokerResources) getLoopLimits() transport.Limits {
	if r.isRelay {
		return transport.DefaultLimits()
	}
	return transport.LeafLimits()
}

// getWaitMode must follow limitRuntime. A loop that waits on its thread keeps its P, so at least two others must remain.
func (r brokerResources) getWaitMode() transport.WaitMode {
	if r.isRelay && r.isDedicated && r.loopCount+2 <= runtime.GOMAXPROCS(0) {
		return transport.WaitPoll
	}
	return transport.WaitPark
}
