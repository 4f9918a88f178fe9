package transport

import (
	"math"
	"time"

	"holloway.example/rootcast/internal/event"
)

// Limits are the bounds of one loop.
type Limits struct {
	pauseBytes       int // output above which an accepted connection delivers no frames
	connOutputBytes  int // output above which a connection is closed
	loopOutputBytes  int // total output above which the slowest connection is closed
	connCount        int // connections above which accepted ones are refused
	bufferBytes      int // total input and output above which accepted connections are closed
	forwardBytes     int // see postponeLargeInput
	overloadBytes    int // see YieldBuffers
	pooledBytes      int // total output above which written chunks are not reused
	inputBudgetBytes int // see inputBudget
	// collectsGarbage runs a collection before each input buffer above event.MaxCopiedFrameBytes is
	// allocated. The runtime collects only afterwards, so the previous large frame would still be resident.
	// It takes a few milliseconds on a small heap, and is off for large ones (journal/wakeups.md).
	collectsGarbage bool
	// stallTimeout is how long a connection that holds input budget may take for each minProgressBytes.
	stallTimeout  time.Duration
	dialTimeout   time.Duration // includes the TLS handshake
	lingerTimeout time.Duration // how long a closed connection may take to write its output
}

// DefaultLimits returns the limits for a member.
func DefaultLimits() Limits {
	return Limits{
		pauseBytes:       1 << 20,
		connOutputBytes:  3 * event.MaxFrameBytes,
		loopOutputBytes:  256 << 20,
		connCount:        1 << 16,
		bufferBytes:      math.MaxInt, // the separate bounds suffice
		forwardBytes:     math.MaxInt,
		overloadBytes:    math.MaxInt,
		pooledBytes:      math.MaxInt,
		inputBudgetBytes: 64 << 20,
		stallTimeout:     10 * time.Second,
		dialTimeout:      10 * time.Second,
		lingerTimeout:    5 * time.Second,
	}
}

// RelayLimits returns the limits for a broker with children.
func RelayLimits() Limits {
	limits := DefaultLimits()
	limits.bufferBytes, limits.forwardBytes = 320<<20, 128<<20
	return limits
}

// LeafLimits returns the limits for a broker without children, which leave room for one largest frame in each direction.
func LeafLimits() Limits {
	limits := DefaultLimits()
	limits.pauseBytes = 256 << 10
	// This fits a largest commit beside a largest reply to a read.
	limits.bufferBytes, limits.pooledBytes = 54<<20, 2<<20
	limits.loopOutputBytes, limits.forwardBytes = limits.bufferBytes, event.MaxFrameBytes+2<<20
	limits.connCount, limits.overloadBytes = 1<<14, 44<<20
	limits.inputBudgetBytes, limits.collectsGarbage = 2<<20, true
	return limits
}

// SetLimits replaces the loop's limits. What exceeds a lower one stays until it next grows. Call it on the loop.
func (l *Loop) SetLimits(limits Limits) {
	l.limits, l.inputBudget.limitBytes = limits, limits.inputBudgetBytes
}
