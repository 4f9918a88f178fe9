//go:build !race

package loadsim

import (
	"flag"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"holloway.example/rootcast/internal/client/retry"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event/simulated"
)

const peersPerRank, addressBytes = 16, 256

var roundTrip = flag.Duration("round-trip", 0, "time that BenchmarkExchange adds to the round trip from each broker to its parents")

var jitter = flag.Duration("jitter", 0, "the most that BenchmarkExchange adds to -round-trip, drawn for each parent at this interval")

var followerLinkShare = flag.Float64("follower-link", 1, "share of its bandwidth that one follower has in BenchmarkExchange")

// exchangeSize is that of the exchange workload. The relays get the share of the members' links that as many of fullRelayCount have.
type exchangeSize struct{ rankCount, ranksPerBroker, ranksPerRelay, fullRelayCount int }

var exascaleSubtree = Scale{MemberCount: 3, RelayCount: 1, LeavesPerRelay: 109, CommitsPerSecond: 400, ReadsPerSecond: 1000}

// Each case has one level of a cluster of 4,000 or 12,000 brokers at its full size.
var exchangeCases = map[string]struct {
	size  exchangeSize
	scale Scale
}{
	"leaves":       {exchangeSize{200_000, 50, 3100, 64}, Scale{MemberCount: 3, RelayCount: 4, LeavesPerRelay: 62, CommitsPerSecond: 1000, ReadsPerSecond: 15_000}},
	"relays":       {exchangeSize{200_000, 50, 3100, 64}, Scale{MemberCount: 5, RelayCount: 64, LeavesPerRelay: 4, CommitsPerSecond: 1000, ReadsPerSecond: 5000}},
	"half":         {exchangeSize{100_000, 50, 3100, 64}, Scale{MemberCount: 5, RelayCount: 32, LeavesPerRelay: 2, CommitsPerSecond: 500, ReadsPerSecond: 2500}},
	"exascale":     {exchangeSize{1_000_000, 83, 9100, 110}, exascaleSubtree},
	"idle-members": {exchangeSize{1_000_000, 83, 9100, 4}, exascaleSubtree},
	"fast-members": {exchangeSize{1_000_000, 83, 9100, 50}, exascaleSubtree},
}

func formatAddressKey(rank int) []byte {
	return fmt.Appendf(nil, "job/large-exchange/%d/address", rank)
}

func (c *Cluster) publishAddresses(rankCount int) (version uint64) {
	const batchKeyCount = 2000
	for firstRank := 0; firstRank < rankCount; firstRank += batchKeyCount {
		puts := make([]kv.Operation, batchKeyCount)
		for index := range puts {
			puts[index] = kv.Operation{Kind: kv.OperationPut, Key: string(formatAddressKey(firstRank + index)), Value: make([]byte, addressBytes)}
		}
		version = 0
		c.load.drawClient().commit(puts, func(committed uint64) { version = committed })
		c.RunUntil(startupTimeout, func() bool { return version != 0 })
	}
	return version
}

// readAddresses runs the reads that follow the barrier's release, and returns when the last one is answered.
// wideDurations holds the time of each leaf's wide reads.
func (c *Cluster) readAddresses(size exchangeSize, version uint64) (wideDurations []time.Duration) {
	openCount := 0
	readKeys := func(reader *client, keys [][]byte, done func()) {
		openCount++
		request := &wire.Read{Timeout: retry.FirstAttemptTimeout, Freshness: wire.Freshness{Version: version}, Keys: keys}
		reader.call(request, new(wire.ReadReply), func() {
			openCount--
			done()
		})
	}
	var readChunks func(reader *client, keys [][]byte, startTime time.Duration)
	readChunks = func(reader *client, keys [][]byte, startTime time.Duration) {
		if count := min(len(keys), kv.MaxReadKeys); count > 0 {
			readKeys(reader, keys[:count], func() { readChunks(reader, keys[count:], startTime) })
		} else {
			wideDurations = append(wideDurations, c.Now()-startTime)
		}
	}
	var wideKeys [][]byte
	for rank := 0; rank < size.rankCount; rank += size.ranksPerBroker {
		wideKeys = append(wideKeys, formatAddressKey(rank))
	}
	for _, reader := range c.load.clients {
		for index := range size.ranksPerRelay / c.scale.LeavesPerRelay {
			keys := make([][]byte, peersPerRank)
			for keyIndex := range keys {
				keys[keyIndex] = formatAddressKey(c.Random.IntN(size.rankCount))
			}
			c.Schedule(c.DrawDuration(0, 100*time.Millisecond), func() {
				readKeys(reader, keys, func() {
					if index == 0 {
						readChunks(reader, wideKeys, c.Now())
					}
				})
			})
		}
	}
	c.Run(100 * time.Millisecond)
	c.RunUntil(time.Minute, func() bool { return openCount == 0 })
	return wideDurations
}

func (c *Cluster) sampleExchangeCounters() map[string]float64 {
	counters := map[string]float64{"read-s": c.Now().Seconds()}
	for role, nodes := range map[string][]*Node{"leader": {c.FindLeader()}, "follower": c.ListFollowers(), "relay": c.Relays, "leaf": c.Leaves} {
		for _, n := range nodes {
			counters[role+"-MB"] += float64(n.Machine.SentBytes) / 1e6
			if n.Broker != nil {
				stats := n.Broker.GetStats()
				counters[role+"-keys"] += float64(stats.FetchedKeys)
				counters[role+"-hedges"] += float64(stats.Hedges)
				counters[role+"-moves"] += float64(stats.ParentConnections)
			}
		}
	}
	return counters
}

// BenchmarkExchange reports the simulated time and traffic of the exchange's reads. See journal/exchange.md.
func BenchmarkExchange(b *testing.B) {
	for name, test := range exchangeCases {
		test.scale.RelayCacheBytes, test.scale.LeafCacheBytes = 160*test.size.rankCount, 16<<20
		b.Run(name, func(b *testing.B) { measureExchange(b, test.size, test.scale) })
	}
}

func measureExchange(b *testing.B, size exchangeSize, scale Scale) {
	for b.Loop() {
		c := Start(*firstSeed, scale, func(*simulated.World) *slog.Logger { return slog.New(slog.DiscardHandler) })
		version := c.publishAddresses(size.rankCount)
		for _, n := range c.Members {
			n.Machine.BytesPerSecond *= float64(scale.RelayCount*(Peak.MemberCount-1)) / float64(size.fullRelayCount*(scale.MemberCount-1))
		}
		c.ListFollowers()[0].Machine.BytesPerSecond *= *followerLinkShare
		for _, parent := range slices.Concat(c.Members, c.Relays) {
			for _, child := range slices.Concat(c.Relays, c.Leaves) {
				c.PathDelays[[2]string{parent.Name, child.Name}] = *roundTrip
			}
		}
		if *hasStealTime {
			c.StartStealTime()
		}
		var drawJitter func()
		drawJitter = func() {
			for _, parent := range slices.Concat(c.Members, c.Relays) {
				delay := *roundTrip + c.DrawDuration(0, *jitter)
				for _, child := range slices.Concat(c.Relays, c.Leaves) {
					c.PathDelays[[2]string{parent.Name, child.Name}] = delay
				}
			}
			c.Schedule(*jitter, drawJitter)
		}
		if *jitter > 0 {
			drawJitter()
		}
		// The hedge budgets fill meanwhile.
		c.Run(6 * time.Second)
		startTime, before := c.Now(), c.sampleExchangeCounters()
		wideDurations := c.readAddresses(size, version)
		slices.Sort(wideDurations)
		b.ReportMetric(wideDurations[len(wideDurations)/2].Seconds(), "wide-p50-s")
		endTime := c.Now()
		for unit, total := range c.sampleExchangeCounters() {
			b.ReportMetric(total-before[unit], unit)
		}
		c.Run(time.Second)
		b.ReportMetric(c.Handoffs().MeasureQuantile(0.5, startTime, endTime).Seconds()*1000, "handoff-p50-ms")
		b.ReportMetric(c.Handoffs().MeasureQuantile(0.99, startTime, endTime).Seconds()*1000, "handoff-p99-ms")
		b.ReportMetric(c.Reads().MeasureQuantile(0.99, startTime, endTime).Seconds()*1000, "other-read-p99-ms")
	}
}
