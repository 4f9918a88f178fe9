package report

import (
	"maps"
	"slices"
)

// Names of the nodes' series that the benchmark interprets.
const (
	SeriesChildCount   = "child_brokers"
	SeriesSyncDuration = "member_log_sync_duration_seconds"
	seriesIsLeader     = "member_is_leader"
	seriesTerm         = "member_raft_term"
)

// NodeSample holds one node's metrics, keyed by name and labels: their totals, or their change in an interval.
// An absent series is 0.
type NodeSample struct {
	// Second is the last second of the interval.
	Second     int                      `json:"-"`
	Node       string                   `json:"-"`
	Parent     string                   `json:"parent,omitempty"`
	Counters   map[string]float64       `json:"counters"`
	Gauges     map[string]float64       `json:"gauges"`
	Histograms map[string]NodeHistogram `json:"-"`
}

// NodeHistogram is one of a node's histograms.
type NodeHistogram struct {
	Sum float64
	// Counts is keyed by the upper bound of a bucket, and is not cumulative.
	Counts map[float64]uint64
}

// NewNodeSample returns a sample without series.
func NewNodeSample(node string) *NodeSample {
	return &NodeSample{Node: node, Counters: map[string]float64{}, Gauges: map[string]float64{}, Histograms: map[string]NodeHistogram{}}
}

// IsLeader reports whether the node took itself for the leader.
func (s *NodeSample) IsLeader() bool { return s.Gauges[seriesIsLeader] == 1 }

// Subtract returns the gauges of s, and the increase of its other series since earlier.
// A series that decreased was reset by a restart, and counts from 0.
func (s *NodeSample) Subtract(earlier *NodeSample) NodeSample {
	change := NewNodeSample(s.Node)
	change.Second, change.Parent = s.Second, s.Parent
	maps.Copy(change.Gauges, s.Gauges)
	maps.DeleteFunc(change.Gauges, func(_ string, value float64) bool { return value == 0 })
	for name, value := range s.Counters {
		if value >= earlier.Counters[name] {
			value -= earlier.Counters[name]
		}
		if value != 0 {
			change.Counters[name] = value
		}
	}
	for name, histogram := range s.Histograms {
		if increase := histogram.subtract(earlier.Histograms[name]); len(increase.Counts) > 0 {
			change.Histograms[name] = increase
		}
	}
	return *change
}

func (h NodeHistogram) subtract(earlier NodeHistogram) NodeHistogram {
	increase := NodeHistogram{h.Sum - earlier.Sum, map[float64]uint64{}}
	for bound, count := range h.Counts {
		if count < earlier.Counts[bound] {
			return h.subtract(NodeHistogram{})
		}
		if count > earlier.Counts[bound] {
			increase.Counts[bound] = count - earlier.Counts[bound]
		}
	}
	return increase
}

// add extends the interval of s by that of later.
func (s *NodeSample) add(later *NodeSample) {
	s.Parent, s.Gauges = later.Parent, later.Gauges
	for name, increase := range later.Counters {
		s.Counters[name] += increase
	}
	for name, increase := range later.Histograms {
		total := NodeHistogram{s.Histograms[name].Sum + increase.Sum, maps.Clone(increase.Counts)}
		for bound, count := range s.Histograms[name].Counts {
			total.Counts[bound] += count
		}
		s.Histograms[name] = total
	}
}

func (h NodeHistogram) countSamples() (total uint64) {
	for _, count := range h.Counts {
		total += count
	}
	return total
}

// ComputeMean returns 0 if there are no samples.
func (h NodeHistogram) ComputeMean() float64 { return h.Sum / float64(max(1, h.countSamples())) }

// computeQuantile returns the upper bound of the quantile's bucket.
func (h NodeHistogram) computeQuantile(quantile float64) float64 {
	rank := computeRank(quantile, int64(h.countSamples()))
	for _, bound := range slices.Sorted(maps.Keys(h.Counts)) {
		rank -= int64(h.Counts[bound])
		if rank <= 0 {
			return bound
		}
	}
	return 0
}
