//go:build !race

package loadsim

import (
	"flag"
	"log/slog"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker/survey"
	"holloway.example/rootcast/internal/model/usage"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/event/simulated"
)

var loadPercent = flag.Float64("load-percent", 100, "share of its rates at which BenchmarkExascale runs")

// exascale has 11,990 brokers. Its reads are the requests that miss in the leaves at 8M keys a second.
var exascale = Scale{
	MemberCount: 5, RelayCount: 110, LeavesPerRelay: 108, CommitsPerSecond: 160_000, ReadsPerSecond: 560_000,
	HasJobCommits: true, LeafCacheBytes: 128 << 10,
}

// BenchmarkExascale reports simulated latencies on links of 10 Gbit/s, and then across the death of the leader.
// See journal/relay-cost.md.
func BenchmarkExascale(b *testing.B) {
	const periodDuration, recoveryTimeout = 500 * time.Millisecond, 10 * time.Second
	for b.Loop() {
		c := startExascale()
		c.Run(periodDuration)
		startTime, leader, before := c.Now(), c.FindLeader(), c.SumCounters()
		sentBytes := leader.Machine.SentBytes
		c.Run(periodDuration + settleTime)
		measureHandoffs := func(quantile float64, startTime, duration time.Duration) time.Duration {
			return min(c.Handoffs().MeasureQuantile(quantile, startTime, startTime+duration), time.Hour)
		}
		p99 := measureHandoffs(0.99, startTime, periodDuration)
		if p99 > settleTime {
			b.Fatalf("handoff p99 is %v without a fault, expected at most %v", p99, settleTime)
		}
		b.ReportMetric(measureHandoffs(0.5, startTime, periodDuration).Seconds()*1000, "p50-ms")
		b.ReportMetric(p99.Seconds()*1000, "p99-ms")
		b.ReportMetric(float64(leader.Machine.SentBytes-sentBytes)/(c.Now()-startTime).Seconds()/1e6, "leader-MB/s")
		b.ReportMetric(float64(c.SumCounters().ParentConnections-before.ParentConnections), "moves")

		faultTime := c.Now()
		Pause(c, leader)
		c.Run(settleTime)
		for isRecovered := false; !isRecovered; {
			if c.Run(settleTime); c.Now()-faultTime > recoveryTimeout {
				b.Fatalf("handoff p99 is still above %v, %v after the leader stopped", settleTime, recoveryTimeout)
			}
			isRecovered = measureHandoffs(0.99, c.Now()-2*settleTime, settleTime) <= settleTime
		}
		b.ReportMetric((c.Now() - faultTime - 2*settleTime).Seconds(), "recovery-s")
	}
}

// BenchmarkExascaleTop reports the simulated time of `rootcast top`, and its error in the rate of requests. See journal/top.md.
func BenchmarkExascaleTop(b *testing.B) {
	for b.Loop() {
		c := startExascale()
		var members []event.Endpoint
		for _, member := range c.Members {
			members = append(members, event.Endpoint{Name: member.Name, Address: member.Name, Service: event.ServiceStore})
		}
		var result *survey.UsageResult
		loop, query := c.newNode(event.RoleAdmin, "admin").Process.NewLoop(), usage.Query{Window: time.Second, Depth: 2, User: usage.SeveralUsers}
		startTime, startCount := c.Now(), c.load.requestCount
		survey.CollectUsage(loop, members, 1, query, 2*query.Window, func(collected *survey.UsageResult) { result = collected })
		c.RunUntil(3*query.Window, func() bool { return result != nil })
		if expected := len(c.Relays) + len(c.Leaves); len(result.AnsweredBrokers) != expected {
			b.Fatalf("%d brokers answered, expected %d", len(result.AnsweredBrokers), expected)
		}
		seconds := (c.Now() - startTime).Seconds()
		b.ReportMetric(seconds, "top-s")
		b.ReportMetric(100*(float64(result.Users.Total[usage.Requests])*seconds/float64(c.load.requestCount-startCount)-1), "error-percent")
	}
}

func startExascale() *Cluster {
	scale := exascale
	scale.CommitsPerSecond, scale.ReadsPerSecond = scale.CommitsPerSecond**loadPercent/100, scale.ReadsPerSecond**loadPercent/100
	c := Start(*firstSeed, scale, func(*simulated.World) *slog.Logger { return slog.New(slog.DiscardHandler) })
	for _, machine := range c.Machines {
		machine.BytesPerSecond, machine.PacketTime = 1250e6, 5*time.Microsecond
	}
	return c
}
