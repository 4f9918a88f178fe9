package kv

import "time"

// ComputeNextGeneration returns the generation of a store that is created at now, and replaces one of generation previous.
// The clock keeps the order if the cluster file is an old copy, and previous keeps it if the clock is behind.
func ComputeNextGeneration(previous uint64, now time.Time) uint64 {
	return max(previous+1, uint64(max(now.UnixMilli(), 0)))
}
