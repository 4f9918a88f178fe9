package broker

// Counters holds totals since the broker started.
type Counters struct {
	// Each missed key or node is either fetched from the parent, or coalesced with a fetch in flight.
	FetchedKeys, CoalescedKeys   uint64
	FetchedNodes, CoalescedNodes uint64
	// Hedges counts the requests that were repeated on a standby link, and WonHedges those that it answered first.
	Hedges, WonHedges uint64
	// WonCommitHedges counts the WonHedges of commits.
	WonCommitHedges uint64
	// SlowParentMoves counts the ParentConnections that replaced a slower parent.
	ParentConnections, SlowParentMoves uint64
	// ParentChanges divides ParentConnections by ParentChangeReason.
	ParentChanges [parentChangeReasonCount]uint64
}

// Stats is a copy of a broker's counters and current state.
type Stats struct {
	Counters
	// ParentName is empty without a parent.
	ParentName string
}

// GetStats runs on the loop.
func (b *Broker) GetStats() Stats {
	stats := Stats{Counters: b.counters}
	if parent := b.upstream.parent; parent != nil {
		stats.ParentName = parent.getParentName()
	}
	return stats
}
