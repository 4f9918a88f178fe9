//go:build !race

package loadsim

import (
	"log/slog"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/event/simulated"
)

// addJitter gives round trips a median of about 3 ms and a p99 of about 15 ms, and stalls the leader for a fifth of the time.
func (r *run) addJitter() {
	drawDelay := func(mean time.Duration) time.Duration { return time.Duration(r.Random.ExpFloat64() * float64(mean)) }
	r.NetworkLatency = func(from, to string) time.Duration {
		latency, meanDelay := r.drawNetworkLatency(from, to), 300*time.Microsecond
		if from == clientName || to == clientName {
			return latency
		} else if r.Random.IntN(25) == 0 {
			meanDelay = 6 * time.Millisecond
		}
		return latency + drawDelay(meanDelay)
	}
	leader := r.FindLeader()
	var stallLeader func()
	stallLeader = func() {
		duration := drawDelay(5 * time.Millisecond)
		r.Schedule(duration, Pause(r.Cluster, leader))
		r.Schedule(duration+drawDelay(20*time.Millisecond), stallLeader)
	}
	stallLeader()
}

// measureLargeValues returns the values that writerCount writers commit in a second, and the other jobs' handoff p99 if there are any.
func measureLargeValues(hasJobs, hasJitter bool, linkRate float64, writerCount int) (valueRate, handoffP99 float64) {
	scale := Small
	if !hasJobs {
		scale.CommitsPerSecond, scale.ReadsPerSecond = 1e-6, 1e-6
	}
	r := &run{Cluster: Start(*firstSeed, scale, func(*simulated.World) *slog.Logger { return slog.New(slog.DiscardHandler) })}
	for _, machine := range r.Machines {
		machine.BytesPerSecond = linkRate
	}
	if hasJitter {
		r.addJitter()
	}
	commitCount := r.startHeavyUser(writerCount, []kv.Operation{{Kind: kv.OperationPut, Key: "heavy/value", Value: r.DrawValue(kv.MaxValueBytes)}})
	r.Run(time.Second)
	startTime, startCount := r.Now(), *commitCount
	r.Run(measuredTime + settleTime)
	if hasJobs {
		handoffP99 = r.Handoffs().MeasureQuantile(0.99, startTime, startTime+measuredTime).Seconds()
	}
	return float64(*commitCount-startCount) / (r.Now() - startTime).Seconds(), handoffP99
}

// BenchmarkLargeValues reports the two ratios of the noisy workload, in simulated time.
func BenchmarkLargeValues(b *testing.B) {
	for _, network := range []struct {
		name      string
		hasJitter bool
		linkRate  float64
	}{{"steady", false, bytesPerSecond}, {"jitter", true, bytesPerSecond}, {"jitter-fast-links", true, 1e9}} {
		b.Run(network.name, func(b *testing.B) {
			for b.Loop() {
				_, healthyP99 := measureLargeValues(true, network.hasJitter, network.linkRate, 0)
				aloneRate, _ := measureLargeValues(false, network.hasJitter, network.linkRate, 4)
				noisyRate, noisyP99 := measureLargeValues(true, network.hasJitter, network.linkRate, 4)
				b.ReportMetric(noisyP99/healthyP99, "p99-ratio")
				b.ReportMetric(noisyRate/aloneRate, "rate-ratio")
			}
		})
	}
}
