package apply

import (
	"sort"
	"time"

	"holloway.example/rootcast/internal/state/txn"
)

const (
	// timePerWorkByte converts a cost to the size of a log of ordinary commits that takes as long to apply.
	// So the limits on the log, which are in bytes, bound the work of any commands.
	timePerWorkByte = 64 * time.Nanosecond
	// A WorkLog has a sample for each workStepBytes, and covers more than the log that is kept for an absent member.
	workStepBytes  = 1 << 20
	maxWorkSamples = 4096
	// recentWorkBytes is about the span over which WorkLog.ScaleToLogBytes averages.
	recentWorkBytes = 8 << 20
	// maxAmplification keeps one costly entry from stopping the replication of the small ones after it.
	maxAmplification = 1024
)

func convertToWorkBytes(cost txn.Cost) int64 { return int64(cost.EstimateTime() / timePerWorkByte) }

// WorkLog records the cost of the entries that this process has executed, in bytes of an ordinary log.
// Samples are only appended, so a copy is immutable. The zero value is empty.
type WorkLog struct {
	totalBytes int64
	samples    []workSample // oldest first
	// recentBytes is the larger of work and size for each recent entry, and recentLogBytes is their size.
	recentBytes, recentLogBytes int64
}

// workSample is WorkLog.totalBytes after the entry at index.
type workSample struct {
	index      uint64
	totalBytes int64
}

func (l *WorkLog) addEntry(index uint64, logBytes int, cost txn.Cost) {
	if len(l.samples) == 0 {
		l.samples = []workSample{{index: index - 1}}
	}
	workBytes := convertToWorkBytes(cost)
	if l.totalBytes += workBytes; l.totalBytes-l.samples[len(l.samples)-1].totalBytes >= workStepBytes {
		l.samples = append(l.samples[len(l.samples)/maxWorkSamples:], workSample{index, l.totalBytes})
	}
	for l.recentBytes > recentWorkBytes {
		l.recentBytes, l.recentLogBytes = l.recentBytes/2, l.recentLogBytes/2
	}
	l.recentBytes += max(workBytes, int64(logBytes))
	l.recentLogBytes += int64(logBytes)
}

// MeasureSince returns a lower bound on the work of the entries after index.
func (l *WorkLog) MeasureSince(index uint64) int64 {
	if len(l.samples) == 0 {
		return 0
	}
	position := sort.Search(len(l.samples), func(position int) bool { return l.samples[position].index > index })
	return max(l.totalBytes-l.samples[max(position-1, 0)].totalBytes-workStepBytes, 0)
}

// FindTailStart returns the last sampled index after which the entries have at least tailBytes of work, or zero.
func (l *WorkLog) FindTailStart(tailBytes int64) uint64 {
	position := sort.Search(len(l.samples), func(position int) bool { return l.totalBytes-l.samples[position].totalBytes < tailBytes })
	if position == 0 {
		return 0
	}
	return l.samples[position-1].index
}

// ScaleToLogBytes returns the size of a log that has workBytes, if it is like the recent entries. That is at most workBytes.
func (l *WorkLog) ScaleToLogBytes(workBytes int) int {
	if l.recentBytes == 0 {
		return workBytes
	}
	return max(int(int64(workBytes)*l.recentLogBytes/l.recentBytes), workBytes/maxAmplification, 1)
}
