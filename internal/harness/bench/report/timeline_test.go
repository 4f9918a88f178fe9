package report

import (
	"math"
	"slices"
	"testing"
	"time"
)

func TestWarmupFailureCountsAsAFailure(t *testing.T) {
	result := Report{Unmeasured: Traffic{FailedCount: 2}, Phases: []*Phase{{Traffic: Traffic{FailedCount: 1}, SlowedTraffic: &Traffic{FailedCount: 4}}}}
	if summary := result.Summarize(); summary.FailedCount != 7 || summary.WarmupFailedCount != 2 {
		t.Errorf("failed_count is %d and warmup_failed_count is %d, expected 7 and 2", summary.FailedCount, summary.WarmupFailedCount)
	}
}

func TestHistogramIsAccurateAndRanksFailuresLast(t *testing.T) {
	for duration := 100 * time.Microsecond; duration < time.Minute; duration += duration / 7 {
		histogram := Histogram{FailedCount: 1}
		histogram.Record(duration)
		p50, p99 := histogram.computeQuantile(0.5), histogram.computeQuantile(0.99)
		if math.Abs(p50/(1000*duration.Seconds())-1) > 0.04 || p99 != Infinity {
			t.Errorf("%s and a failure have p50 %v ms and p99 %v ms", duration, p50, p99)
		}
	}
}

func TestTimelineNamesTheWorstGeneratorAndTheChanges(t *testing.T) {
	var fast, slow Timeline
	fast.GetSecond(0).Latencies[MetricHandoff].Record(time.Millisecond)
	slow.GetSecond(2).Latencies[MetricHandoff].Record(time.Second)
	claimLeadership := func(second int, node string, term float64) NodeSample {
		return NodeSample{Second: second, Node: node, Gauges: map[string]float64{seriesIsLeader: 1, seriesTerm: term}}
	}
	earlier := NodeSample{Node: "relay", Parent: "a", Histograms: map[string]NodeHistogram{"stage_seconds": {9, map[float64]uint64{1: 10}}}}
	later := NodeSample{Second: 2, Node: "relay", Parent: "b", Histograms: map[string]NodeHistogram{"stage_seconds": {9.25, map[float64]uint64{0.5: 1, 1: 10}}}}
	result := Report{Timelines: map[int]Timeline{0: fast, 1: slow}, NodeSamples: []NodeSample{
		claimLeadership(0, "a", 1), claimLeadership(2, "b", 2), claimLeadership(2, "a", 1), earlier, later.Subtract(&earlier),
	}}
	intervals := result.SummarizeTimeline(2, false)
	if len(intervals) != 2 || intervals[0].Leader != "a" || intervals[1].Leader != "b" || intervals[1].WorstGenerator.Index != 1 ||
		!slices.Equal(intervals[1].Changes, []string{"leader a->b", "relay parent a->b"}) ||
		!slices.Equal(intervals[1].WorstHistograms, []WorstHistogram{{"relay", "stage_seconds", 250, 500}}) {
		t.Errorf("the intervals are %+v", intervals)
	}
}
