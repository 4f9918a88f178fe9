package report

import (
	"math"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Infinity is the figure of a failed request. JSON has no infinity, so it is the greatest float64.
const Infinity = math.MaxFloat64

// MaxLatency is the greatest latency that a Latency distinguishes.
const MaxLatency = 10 * time.Minute

// Latency is a distribution of durations, to within 1%, in which failures rank
// above every duration. The zero value is empty. It is not safe for concurrent use.
type Latency struct {
	microseconds *hdrhistogram.Histogram // nil until the first duration
	failedCount  int64
}

func (l *Latency) getHistogram() *hdrhistogram.Histogram {
	if l.microseconds == nil {
		l.microseconds = hdrhistogram.New(1, MaxLatency.Microseconds(), 2)
	}
	return l.microseconds
}

// Record adds the duration of a successful request.
func (l *Latency) Record(duration time.Duration) {
	// RecordValue fails only for a value outside the histogram's range.
	_ = l.getHistogram().RecordValue(min(max(duration, 0), MaxLatency).Microseconds())
}

// RecordFailure adds an infinite duration.
func (l *Latency) RecordFailure() { l.failedCount++ }

// Add adds all of other's samples.
func (l *Latency) Add(other *Latency) {
	l.failedCount += other.failedCount
	if other.microseconds != nil {
		l.getHistogram().Merge(other.microseconds)
	}
}

// Count returns the number of samples, failures included.
func (l *Latency) Count() int64 {
	if l.microseconds == nil {
		return l.failedCount
	}
	return l.failedCount + l.microseconds.TotalCount()
}

// ComputeQuantile returns a quantile in (0, 1] as a multiple of unit, or
// Infinity if it falls on a failure, or 0 if there are no samples.
func (l *Latency) ComputeQuantile(quantile float64, unit time.Duration) float64 {
	rank := computeRank(quantile, l.Count())
	successCount := l.Count() - l.failedCount
	switch {
	case rank > successCount:
		return Infinity
	case successCount == 0:
		return 0
	}
	value := l.microseconds.ValueAtPercentile(100 * float64(rank) / float64(successCount))
	return float64(value) / float64(unit.Microseconds())
}

// computeRank returns the rank, from 1, of a quantile of count samples.
func computeRank(quantile float64, count int64) int64 {
	// The tolerance keeps a product such as 0.99 * 100 from rounding up to the next rank.
	return int64(math.Ceil(quantile*float64(count) - 1e-6))
}
