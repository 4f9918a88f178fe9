package report

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"
)

// Stage is where a failed call spent its time.
type Stage string

// The stages.
const (
	// StageUnsent is a call that the generator dropped, because it had too many in flight.
	StageUnsent Stage = "unsent"
	// StageLate is a call whose request the generator started after half of its timeout.
	StageLate Stage = "late"
	// StageCalled is any other call. Its error names the node or the queue in which it ended.
	StageCalled Stage = "called"
)

const (
	// maxFailureGroupCount bounds the groups of distinct errors. Further errors count as overflowError.
	maxFailureGroupCount = 200
	overflowError        = "(other errors)"
	// maxPrintedCount bounds the groups, and the brokers of each, in the text summary.
	maxPrintedCount = 12
)

var metricNames = [metricCount]string{
	MetricHandoff: "handoff", MetricCommit: "commit", MetricRead: "read", MetricBarrier: "barrier", MetricWatch: "watch",
	MetricRenewal: "renewal", MetricJobStart: "job start", MetricOperation: "operation",
}

// errorVariablePattern matches the parts of a message that differ between calls: quoted strings, durations, and numbers or lists of them.
var errorVariablePattern = regexp.MustCompile(`"(?:[^"\\]|\\.)*"|[0-9][0-9.]*(?:[nµm]?s\b|(?:, [0-9]+)*)`)

// Failure is one failed call.
type Failure struct {
	FailureKey
	Message string
	// Broker is "GENERATOR/ENDPOINT", or "GENERATOR" if the call had no session.
	Broker string
	// Time is when the call failed, and Latency the time since its request's scheduled start.
	Time    time.Time
	Latency time.Duration
}

// FailureKey identifies a FailureGroup.
type FailureKey struct {
	Call  string `json:"call"`
	Stage Stage  `json:"stage"`
	// Error is the message, with "*" for each match of errorVariablePattern.
	Error string `json:"error"`
}

// NewFailure returns a failure of the current time.
func NewFailure(metric Metric, stage Stage, broker string, scheduled time.Time, err error) Failure {
	now, message := time.Now(), err.Error()
	return Failure{
		FailureKey: FailureKey{Call: metricNames[metric], Stage: stage, Error: errorVariablePattern.ReplaceAllLiteralString(message, "*")},
		Message:    message, Broker: broker, Time: now, Latency: now.Sub(scheduled),
	}
}

// FailureGroup counts the failed calls with one key.
type FailureGroup struct {
	FailureKey
	Count             int64   `json:"count"`
	Example           string  `json:"example"`
	MinLatencySeconds float64 `json:"min_latency_s"`
	MaxLatencySeconds float64 `json:"max_latency_s"`
	// CountsByBroker is keyed by Failure.Broker, and CountsByTime by the Unix time in seconds.
	CountsByBroker map[string]int64 `json:"counts_by_broker"`
	CountsByTime   map[int64]int64  `json:"counts_by_unix_time"`
}

// Failures counts every failed call. The zero value is empty.
type Failures struct {
	Groups map[FailureKey]*FailureGroup
}

// Record adds one failed call.
func (f *Failures) Record(failure Failure) {
	group := f.addToGroup(FailureGroup{
		FailureKey: failure.FailureKey, Count: 1, Example: failure.Message,
		MinLatencySeconds: round(failure.Latency.Seconds()), MaxLatencySeconds: round(failure.Latency.Seconds()),
	})
	group.CountsByBroker[failure.Broker]++
	group.CountsByTime[failure.Time.Unix()]++
}

// Add adds other's calls.
func (f *Failures) Add(other Failures) {
	for _, added := range other.ListGroups() {
		group := f.addToGroup(*added)
		for broker, count := range added.CountsByBroker {
			group.CountsByBroker[broker] += count
		}
		for second, count := range added.CountsByTime {
			group.CountsByTime[second] += count
		}
	}
}

// addToGroup adds all fields of added except its maps, and returns the group.
func (f *Failures) addToGroup(added FailureGroup) *FailureGroup {
	if f.Groups == nil {
		f.Groups = map[FailureKey]*FailureGroup{}
	}
	if f.Groups[added.FailureKey] == nil && len(f.Groups) >= maxFailureGroupCount {
		added.Error = overflowError
	}
	group := f.Groups[added.FailureKey]
	if group == nil {
		group = new(added)
		group.Count, group.CountsByBroker, group.CountsByTime = 0, map[string]int64{}, map[int64]int64{}
		f.Groups[added.FailureKey] = group
	}
	group.Count += added.Count
	group.MinLatencySeconds = min(group.MinLatencySeconds, added.MinLatencySeconds)
	group.MaxLatencySeconds = max(group.MaxLatencySeconds, added.MaxLatencySeconds)
	return group
}

// ListGroups returns the groups, the largest first.
func (f *Failures) ListGroups() []*FailureGroup {
	return slices.SortedFunc(maps.Values(f.Groups), func(left, right *FailureGroup) int {
		return cmp.Or(cmp.Compare(right.Count, left.Count), cmp.Compare(left.Example, right.Example))
	})
}

// ListExamples returns a message of each of the MaxExampleCount largest groups.
func (f *Failures) ListExamples() (examples []string) {
	groups := f.ListGroups()
	for _, group := range groups[:min(len(groups), MaxExampleCount)] {
		examples = append(examples, group.Example)
	}
	return examples
}

// String returns the group's line of the text summary. Times are in UTC.
func (g *FailureGroup) String() string {
	brokers := slices.SortedFunc(maps.Keys(g.CountsByBroker), func(left, right string) int {
		return cmp.Or(cmp.Compare(g.CountsByBroker[right], g.CountsByBroker[left]), cmp.Compare(left, right))
	})
	var counts []string
	for _, broker := range brokers[:min(len(brokers), maxPrintedCount)] {
		counts = append(counts, fmt.Sprint(broker, ": ", g.CountsByBroker[broker]))
	}
	seconds := slices.Sorted(maps.Keys(g.CountsByTime))
	formatTime := func(second int64) string { return time.Unix(second, 0).UTC().Format(time.TimeOnly) }
	return fmt.Sprintf("%d x %s (%s) after %.2f to %.2f s, from %s to %s, on %d brokers (%s): %s", g.Count, g.Call, g.Stage, g.MinLatencySeconds, g.MaxLatencySeconds,
		formatTime(seconds[0]), formatTime(seconds[len(seconds)-1]), len(brokers), strings.Join(counts, ", "), g.Example)
}
