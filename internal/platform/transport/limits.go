package transport

import (
	"encoding/binary"
	"math"
	"time"

	"holloway.example/rootcast/internal/platform/event"
)

// MaxUnbudgetedFrameBytes is the largest frame that an accepted connection receives without waiting for the input budget.
const MaxUnbudgetedFrameBytes = unbudgetedBytes - binary.MaxVarintLen32

// Limits are the bounds of one loop. Its budget.MemoryBudget also bounds input and output together.
type Limits struct {
	pauseBytes       int // output above which an accepted connection delivers no frames
	connOutputBytes  int // output above which a connection is closed
	loopOutputBytes  int // total output above which the slowest connection is closed
	connCount        int // connections above which accepted ones are refused
	pooledBytes      int // total output above which written chunks are not reused
	inputBudgetBytes int // see inputBudget
	// stallTimeout is how long a connection that holds input budget may take for each minProgressBytes.
	stallTimeout  time.Duration
	dialTimeout   time.Duration // includes the TLS handshake
	lingerTimeout time.Duration // how long a closed connection may take to write its output
}

// DefaultLimits returns the limits for a member or a relay.
func DefaultLimits() Limits {
	return Limits{
		pauseBytes:       1 << 20,
		connOutputBytes:  3 * event.MaxFrameBytes,
		loopOutputBytes:  256 << 20,
		connCount:        1 << 16,
		pooledBytes:      math.MaxInt,
		inputBudgetBytes: 64 << 20,
		stallTimeout:     10 * time.Second,
		dialTimeout:      10 * time.Second,
		lingerTimeout:    5 * time.Second,
	}
}

// LeafLimits returns the limits for a broker without children.
func LeafLimits() Limits {
	limits := DefaultLimits()
	limits.pauseBytes = 256 << 10
	// loopOutputBytes fits a largest commit beside a largest reply to a read.
	limits.loopOutputBytes, limits.pooledBytes = 54<<20, 2<<20
	limits.connCount, limits.inputBudgetBytes = 1<<14, 2<<20
	return limits
}

// WithInputBudget returns l with at most byteCount for partly received frames. One more frame of any size is always received.
func (l Limits) WithInputBudget(byteCount int) Limits {
	l.inputBudgetBytes = min(l.inputBudgetBytes, byteCount)
	return l
}

// SetLimits replaces the loop's limits. What exceeds a lower one stays until it next grows. Call it on the loop.
func (l *Loop) SetLimits(limits Limits) {
	l.limits, l.inputBudget.limitBytes = limits, limits.inputBudgetBytes
}
