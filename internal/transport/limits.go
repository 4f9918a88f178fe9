package transport

import (
	"time"

	"holloway.example/rootcast/internal/event"
)

// Limits are the bounds of one loop.
type Limits struct {
	pauseBytes       int // output above which an accepted connection delivers no frames
	connOutputBytes  int // output above which a connection is closed
	loopOutputBytes  int // total output above which the connection with the most is closed
	connCount        int // connections above which accepted ones are refused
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
		inputBudgetBytes: 64 << 20,
		stallTimeout:     10 * time.Second,
		dialTimeout:      10 * time.Second,
		lingerTimeout:    5 * time.Second,
	}
}
