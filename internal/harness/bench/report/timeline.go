package report

import (
	"cmp"
	"math/bits"
	"time"
)

// subBucketBits gives a Histogram 16 buckets for each power of two, so a bucket's middle is within about 3% of its values.
const subBucketBits = 4

// Histogram is a Latency that is coarse enough to keep for each second. The zero value is empty.
type Histogram struct {
	Counts      []uint32
	FailedCount int64
}

// Record adds the duration of a successful request.
func (h *Histogram) Record(duration time.Duration) {
	microseconds := uint64(max(duration, 0).Microseconds())
	shift := max(0, bits.Len64(microseconds)-subBucketBits-1)
	index := shift<<subBucketBits + int(microseconds>>shift)
	h.growCounts(index + 1)
	h.Counts[index]++
}

func (h *Histogram) growCounts(length int) {
	if length > len(h.Counts) {
		h.Counts = append(h.Counts, make([]uint32, length-len(h.Counts))...)
	}
}

func (h *Histogram) add(other *Histogram) {
	h.FailedCount += other.FailedCount
	h.growCounts(len(other.Counts))
	for index, count := range other.Counts {
		h.Counts[index] += count
	}
}

// computeQuantile is Latency.ComputeQuantile in milliseconds.
func (h *Histogram) computeQuantile(quantile float64) float64 {
	total := h.FailedCount
	for _, count := range h.Counts {
		total += int64(count)
	}
	if total == 0 {
		return 0
	}
	rank := computeRank(quantile, total)
	for index, count := range h.Counts {
		rank -= int64(count)
		if rank <= 0 {
			shift := max(0, index>>subBucketBits-1)
			return float64((index-shift<<subBucketBits)<<shift+(1<<shift)/2) / 1000
		}
	}
	return Infinity
}

// Second holds the calls that were due in one second.
type Second struct {
	Phase       string
	Latencies   [metricCount]Histogram
	FailedCount int64
	// StealSeconds is the mean over the cores of the generator's machine.
	StealSeconds float64
}

// Add adds other's samples and counts.
func (s *Second) Add(other *Second) {
	for metric := range s.Latencies {
		s.Latencies[metric].add(&other.Latencies[metric])
	}
	s.Phase = cmp.Or(s.Phase, other.Phase)
	s.FailedCount += other.FailedCount
	s.StealSeconds += other.StealSeconds
}

// Timeline is keyed by the seconds since the start of the warm-up. The setup is second -1, which no summary shows.
type Timeline map[int]*Second

// GetSecond returns the second at index, which it adds if necessary.
func (t *Timeline) GetSecond(index int) *Second {
	second := (*t)[index]
	if second == nil {
		if *t == nil {
			*t = Timeline{}
		}
		second = &Second{}
		(*t)[index] = second
	}
	return second
}
