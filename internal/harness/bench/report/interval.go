package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

const maxWorstHistogramCount = 4

// IntervalFigures describes the calls that were due in an interval. The JSON names are stable.
type IntervalFigures struct {
	HandoffP50 float64 `json:"handoff_p50_ms"`
	HandoffP99 float64 `json:"handoff_p99_ms"`
	CommitP50  float64 `json:"commit_p50_ms"`
	CommitP99  float64 `json:"commit_p99_ms"`
	ReadP50    float64 `json:"read_p50_ms"`
	ReadP99    float64 `json:"read_p99_ms"`
	// LatenessP99 is the greater of that of the handoffs and that of the other requests.
	LatenessP99 float64 `json:"lateness_p99_ms"`
	FailedCount int64   `json:"failed_count"`
	// StealPercent is the greatest of any generator's machine.
	StealPercent float64 `json:"steal_percent"`
}

// GeneratorFigures describes one generator in an interval.
type GeneratorFigures struct {
	Index int `json:"index"`
	IntervalFigures
}

// WorstHistogram names the node that had the highest p99 in a series of durations.
type WorstHistogram struct {
	Node   string  `json:"node"`
	Series string  `json:"series"`
	Mean   float64 `json:"mean_ms"`
	P99    float64 `json:"p99_ms"`
}

// HistogramFigures describes a NodeHistogram, in the unit of its series.
type HistogramFigures struct {
	Count uint64  `json:"count"`
	Mean  float64 `json:"mean"`
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
}

// NodeFigures describes all series of one node in an interval.
type NodeFigures struct {
	*NodeSample
	HistogramFigures map[string]HistogramFigures `json:"histograms"`
}

// Interval is one row of a run's timeline.
type Interval struct {
	StartSecond int `json:"start_s"`
	// Phase is that of the middle second.
	Phase string `json:"phase"`
	IntervalFigures
	// WorstGenerator has the highest handoff p99. It is nil if there is only one.
	WorstGenerator *GeneratorFigures `json:"worst_generator,omitempty"`
	// Leader is the last one that a scrape has shown.
	Leader          string                 `json:"leader,omitempty"`
	Changes         []string               `json:"changes,omitempty"`
	WorstHistograms []WorstHistogram       `json:"worst_histograms,omitempty"`
	Nodes           map[string]NodeFigures `json:"nodes,omitempty"`
}

// SummarizeTimeline returns a row for each secondCount seconds. includesNodes sets Interval.Nodes.
func (r *Report) SummarizeTimeline(secondCount int, includesNodes bool) (intervals []Interval) {
	var end int
	for _, timeline := range r.Timelines {
		for index := range timeline {
			end = max(end, index+1)
		}
	}
	samples := slices.SortedStableFunc(slices.Values(r.NodeSamples), func(left, right NodeSample) int { return cmp.Compare(left.Second, right.Second) })
	tree := topology{parents: map[string]string{}}
	for start := 0; start < end; start += secondCount {
		interval, nodes := r.summarizeSeconds(start, min(start+secondCount, end)), map[string]*NodeSample{}
		for ; len(samples) > 0 && samples[0].Second < start+secondCount; samples = samples[1:] {
			sample := &samples[0]
			if nodes[sample.Node] == nil {
				nodes[sample.Node] = NewNodeSample(sample.Node)
			}
			nodes[sample.Node].add(sample)
			interval.Changes = append(interval.Changes, tree.applySample(sample)...)
		}
		interval.Leader, interval.WorstHistograms = tree.leader, findWorstHistograms(nodes)
		if includesNodes {
			interval.Nodes = summarizeNodes(nodes)
		}
		intervals = append(intervals, interval)
	}
	return intervals
}

// summarizeSeconds returns the generators' figures for the seconds in [start, end).
func (r *Report) summarizeSeconds(start, end int) Interval {
	interval := Interval{StartSecond: start}
	var total Second
	var maxStealSeconds float64
	for _, generatorIndex := range slices.Sorted(maps.Keys(r.Timelines)) {
		var own Second
		for index := start; index < end; index++ {
			if second := r.Timelines[generatorIndex][index]; second != nil {
				own.Add(second)
				if index == (start+end)/2 {
					own.Phase = cmp.Or(second.Phase, own.Phase)
				}
			}
		}
		total.Add(&own)
		maxStealSeconds = max(maxStealSeconds, own.StealSeconds)
		figures := own.computeFigures(end - start)
		if len(r.Timelines) > 1 && (interval.WorstGenerator == nil || figures.HandoffP99 > interval.WorstGenerator.HandoffP99) {
			interval.WorstGenerator = &GeneratorFigures{generatorIndex, figures}
		}
	}
	total.StealSeconds = maxStealSeconds
	interval.Phase, interval.IntervalFigures = total.Phase, total.computeFigures(end-start)
	return interval
}

func (s *Second) computeFigures(secondCount int) IntervalFigures {
	handoff, commit, read := &s.Latencies[MetricHandoff], &s.Latencies[MetricCommit], &s.Latencies[MetricRead]
	return IntervalFigures{
		HandoffP50: handoff.computeQuantile(0.5), HandoffP99: handoff.computeQuantile(0.99),
		CommitP50: commit.computeQuantile(0.5), CommitP99: commit.computeQuantile(0.99),
		ReadP50: read.computeQuantile(0.5), ReadP99: read.computeQuantile(0.99),
		LatenessP99:  max(s.Latencies[MetricLateness].computeQuantile(0.99), s.Latencies[MetricHandoffLateness].computeQuantile(0.99)),
		FailedCount:  s.FailedCount,
		StealPercent: divide(100*s.StealSeconds, float64(secondCount)),
	}
}

// topology is the leader and the brokers' parents, as of the samples that were applied.
type topology struct {
	leader  string
	term    float64
	parents map[string]string
}

// applySample describes the changes that sample shows. A deposed leader's claim has an old term, and is ignored.
func (t *topology) applySample(sample *NodeSample) (changes []string) {
	if term := sample.Gauges[seriesTerm]; sample.IsLeader() && term > t.term {
		if t.leader != "" {
			changes = append(changes, fmt.Sprintf("leader %s->%s", t.leader, sample.Node))
		}
		t.leader, t.term = sample.Node, term
	}
	parent := cmp.Or(sample.Parent, "none")
	if previous := t.parents[sample.Node]; previous != "" && previous != parent {
		changes = append(changes, fmt.Sprintf("%s parent %s->%s", sample.Node, previous, parent))
	}
	t.parents[sample.Node] = parent
	return changes
}

// findWorstHistograms returns the slowest series of durations, each with its slowest node.
func findWorstHistograms(nodes map[string]*NodeSample) (worst []WorstHistogram) {
	var all []WorstHistogram
	for node, sample := range nodes {
		for series, histogram := range sample.Histograms {
			if strings.Contains(series, "_seconds") {
				all = append(all, WorstHistogram{node, series, divide(histogram.ComputeMean(), 1e-3), divide(histogram.computeQuantile(0.99), 1e-3)})
			}
		}
	}
	slices.SortFunc(all, func(left, right WorstHistogram) int {
		return cmp.Or(cmp.Compare(right.P99, left.P99), cmp.Compare(right.Mean, left.Mean), cmp.Compare(left.Node, right.Node), cmp.Compare(left.Series, right.Series))
	})
	for _, next := range all {
		if len(worst) < maxWorstHistogramCount && !slices.ContainsFunc(worst, func(other WorstHistogram) bool { return other.Series == next.Series }) {
			worst = append(worst, next)
		}
	}
	return worst
}

func summarizeNodes(nodes map[string]*NodeSample) map[string]NodeFigures {
	summaries := map[string]NodeFigures{}
	for node, sample := range nodes {
		figures := map[string]HistogramFigures{}
		for series, histogram := range sample.Histograms {
			figures[series] = HistogramFigures{histogram.countSamples(), histogram.ComputeMean(), histogram.computeQuantile(0.5), histogram.computeQuantile(0.99)}
		}
		summaries[node] = NodeFigures{sample, figures}
	}
	return summaries
}
