package server

import (
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// maxCountedCode is above every kv.Code. A code from a newer parent is counted there.
const maxCountedCode = 31

// Counters holds totals since the server started.
type Counters struct {
	// Reads counts the answered point reads.
	Reads         uint64
	Announcements uint64
	// Refusals counts the errors that were sent, by kv.Code.
	Refusals [maxCountedCode + 1]uint64
	// Requests is indexed by RequestKind. It omits the reads that the cache answered at once.
	Requests [kindUntimed]RequestDurations
}

// countMessage counts a message that is being sent.
func (c *Counters) countMessage(message wire.Message) {
	switch message := message.(type) {
	case *wire.ReadReply:
		// A pull has no keys.
		c.Reads += uint64(min(len(message.Items), 1))
	case *wire.Announce:
		c.Announcements++
	case *wire.Error:
		c.Refusals[min(message.Cause.Code, maxCountedCode)]++
	}
}

// Stats is a copy of a server's counters and current state.
type Stats struct {
	Counters
	HasStore    bool
	Version     uint64
	QuorumAge   time.Duration
	UsageByUser map[string]Usage

	ClientCount, ChildCount                         int
	PendingRequestCount, PendingBytes               int
	VersionWaiterCount, AwaitedKeyCount, WatchCount int
}

// GetStats takes time in proportion to the number of connections.
func (s *Server) GetStats() Stats {
	stats := Stats{
		Counters: s.counters, HasStore: s.Store() != 0, Version: s.Version(), UsageByUser: s.usage.copyTotals(),
		PendingRequestCount: len(s.requests.deadlines.entries) + s.arrivalSets.arrivalCount, PendingBytes: s.memory.pendingBytes,
		VersionWaiterCount: len(s.Waiters.lowest.entries), AwaitedKeyCount: len(s.keyWaits.byKey), WatchCount: len(s.watches.feeds),
	}
	stats.QuorumAge, _ = s.backend.DescribeQuorum()
	for _, c := range s.connections.open {
		if c.isSubscribed {
			stats.ChildCount++
		} else if !c.isBroker() {
			stats.ClientCount++
		}
	}
	return stats
}

// Lag is the result of asking the leader for the latest version.
type Lag struct {
	// VersionCount is the latest version, less the server's when it asked.
	VersionCount uint64
	RoundTrip    time.Duration
}

// MeasureLag confirms the latest version as a Latest read does. A server cannot otherwise know of the
// versions that have not reached it.
func (s *Server) MeasureLag(timeout time.Duration, done func(Lag, error)) {
	if s.Store() == 0 {
		done(Lag{}, kv.ErrUnavailable)
		return
	}
	version, startTime := s.Version(), s.loop.Now()
	s.confirmer.confirmations.join(readIndexKey{}, startTime+timeout, func(reply *wire.ReadIndexReply, err error) {
		if err != nil {
			done(Lag{}, err)
			return
		}
		done(Lag{VersionCount: reply.Version - min(version, reply.Version), RoundTrip: s.loop.Now() - startTime}, nil)
	})
}
