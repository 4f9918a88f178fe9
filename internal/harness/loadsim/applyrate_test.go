//go:build !race

package loadsim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
)

// The values are large, so that the followers' backlog reaches its limit at a rate that simulates quickly.
func TestCommitsDoNotOutrunTheApplyOfAMajority(t *testing.T) {
	const valueBytes, valuesPerSecond, addedKeyTime = 8 << 10, 4000, 250 * time.Microsecond
	const capacity, maxMajorityLag, stepDuration = float64(time.Second / addedKeyTime), 750 * time.Millisecond, 100 * time.Millisecond
	r := startScaledRun(t, *firstSeed, Small)
	r.CallTimeout = 3 * time.Second
	followers, isOverloaded := r.ListFollowers(), true
	for _, n := range followers {
		n.AddedKeyTime = addedKeyTime
	}
	var commitValue func(index int)
	commitValue = func(index int) {
		if isOverloaded {
			r.Commit(index%len(r.Leaves), []kv.Operation{{Kind: kv.OperationPut, Key: fmt.Sprint("values/", index%1000), Value: r.DrawValue(valueBytes)}}, func() {})
			r.Schedule(time.Second/valuesPerSecond, func() { commitValue(index + 1) })
		}
	}
	listVersions := func() (versions []uint64) {
		for _, n := range r.Members {
			versions = append(versions, n.Version)
		}
		return slices.Sorted(slices.Values(versions))
	}
	commitValue(0)
	startTime, startVersion := r.Now(), listVersions()[0]
	var lag time.Duration
	for range 6 * time.Second / stepDuration {
		r.Run(stepDuration)
		versions := listVersions()
		lag = max(lag, time.Duration(versions[len(versions)-1]-versions[len(versions)/2])*addedKeyTime)
	}
	rate := float64(listVersions()[len(r.Members)/2]-startVersion) / (r.Now() - startTime).Seconds()
	t.Logf("a majority applied %.0f commits a second, and lagged by up to %v", rate, lag)
	if lag > maxMajorityLag || rate < 0.8*capacity {
		t.Errorf("expected a lag of at most %v, and at least 0.8 of %.0f commits a second", maxMajorityLag, capacity)
	}
	r.expectNoElection()
	isOverloaded = false
	for _, n := range followers {
		n.AddedKeyTime = 0
	}
	r.Run(reactionTime)
	r.expectLatency("recovered", 1.5)
}
