// Package histogram counts durations in buckets that double, without locks or allocation.
package histogram

import (
	"math/bits"
	"time"
)

const (
	// BucketCount buckets end at FirstBucketLimit and its doublings, up to 16 s.
	BucketCount = 18
	// FirstBucketLimit is the largest duration in the first bucket of a Histogram.
	FirstBucketLimit = 125 * time.Microsecond
)

// Histogram counts durations. It has no lock, so one loop owns it and others get copies.
type Histogram struct {
	// Counts is not cumulative. Its last element counts the durations above every bucket.
	Counts [BucketCount + 1]uint64
	// SumSeconds is not a Duration, which the latencies of a busy store would overflow within months.
	SumSeconds float64
}

// Observe counts duration.
func (h *Histogram) Observe(duration time.Duration) {
	h.Counts[min(bits.Len64(uint64(max(duration-1, 0)/FirstBucketLimit)), BucketCount)]++
	h.SumSeconds += duration.Seconds()
}

// Merge adds the durations of other.
func (h *Histogram) Merge(other *Histogram) {
	for index, count := range other.Counts {
		h.Counts[index] += count
	}
	h.SumSeconds += other.SumSeconds
}
