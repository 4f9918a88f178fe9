package histogram

import (
	"testing"
	"time"
)

func TestHistogramBucketsIncludeTheirLimit(t *testing.T) {
	lastLimit := FirstBucketLimit << (BucketCount - 1)
	for duration, expectedIndex := range map[time.Duration]int{
		0: 0, FirstBucketLimit: 0, FirstBucketLimit + 1: 1, 4 * FirstBucketLimit: 2, 4*FirstBucketLimit + 1: 3,
		lastLimit: BucketCount - 1, lastLimit + 1: BucketCount, time.Hour: BucketCount,
	} {
		var histogram Histogram
		histogram.Observe(duration)
		if histogram.Counts[expectedIndex] != 1 {
			t.Errorf("duration %s gave the counts %v, expected 1 at index %d", duration, histogram.Counts, expectedIndex)
		}
	}
}
