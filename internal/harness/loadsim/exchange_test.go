//go:build !race

package loadsim

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	"holloway.example/rootcast/internal/client/retry"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event/simulated"
)

// The sizes of the exchange workload with 4,000 brokers.
const (
	exchangeRankCount = 200_000
	ranksPerBroker    = 50
	ranksPerRelay     = 3100
	peersPerRank      = 16
	addressBytes      = 256
)

// Each scale has one level of that cluster at its full size. A relay always serves ranksPerRelay.
var exchangeScales = map[string]Scale{
	"leaves": {MemberCount: 3, RelayCount: 4, LeavesPerRelay: 62, CommitsPerSecond: 1000, ReadsPerSecond: 15_000},
	"relays": {MemberCount: 5, RelayCount: 64, LeavesPerRelay: 4, CommitsPerSecond: 1000, ReadsPerSecond: 5000},
}

func formatAddressKey(rank int) []byte {
	return fmt.Appendf(nil, "job/large-exchange/%d/address", rank)
}

func (c *Cluster) publishAddresses() (version uint64) {
	const batchKeyCount = 2000
	for firstRank := 0; firstRank < exchangeRankCount; firstRank += batchKeyCount {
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
func (c *Cluster) readAddresses(version uint64) {
	openCount := 0
	readKeys := func(reader *client, keys [][]byte, done func()) {
		openCount++
		request := &wire.Read{Timeout: retry.FirstAttemptTimeout, Freshness: wire.Freshness{Version: version}, Keys: keys}
		reader.call(request, new(wire.ReadReply), func() {
			openCount--
			done()
		})
	}
	var wideKeys [][]byte
	for rank := 0; rank < exchangeRankCount; rank += ranksPerBroker {
		wideKeys = append(wideKeys, formatAddressKey(rank))
	}
	for _, reader := range c.load.clients {
		for index := range ranksPerRelay / c.scale.LeavesPerRelay {
			keys := make([][]byte, peersPerRank)
			for keyIndex := range keys {
				keys[keyIndex] = formatAddressKey(c.Random.IntN(exchangeRankCount))
			}
			c.Schedule(c.DrawDuration(0, 100*time.Millisecond), func() {
				readKeys(reader, keys, func() {
					if index == 0 {
						readKeys(reader, wideKeys, func() {})
					}
				})
			})
		}
	}
	c.Run(100 * time.Millisecond)
	c.RunUntil(time.Minute, func() bool { return openCount == 0 })
}

func (c *Cluster) sampleExchangeCounters() map[string]float64 {
	counters := map[string]float64{"read-s": c.Now().Seconds()}
	for role, nodes := range map[string][]*Node{"follower": c.ListFollowers(), "relay": c.Relays, "leaf": c.Leaves} {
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
	for name, scale := range exchangeScales {
		scale.RelayCacheBytes, scale.LeafCacheBytes = 32<<20, 8<<20
		b.Run(name, func(b *testing.B) { measureExchange(b, scale) })
	}
}

func measureExchange(b *testing.B, scale Scale) {
	for b.Loop() {
		c := Start(*firstSeed, scale, func(*simulated.World) *slog.Logger { return slog.New(slog.DiscardHandler) })
		version := c.publishAddresses()
		for _, n := range c.ListFollowers() {
			n.Machine.BytesPerSecond *= float64(scale.RelayCount*(Peak.MemberCount-1)) / float64(Peak.RelayCount*(scale.MemberCount-1))
		}
		// The hedge budgets fill meanwhile.
		c.Run(6 * time.Second)
		startTime, before := c.Now(), c.sampleExchangeCounters()
		c.readAddresses(version)
		endTime := c.Now()
		for unit, total := range c.sampleExchangeCounters() {
			b.ReportMetric(total-before[unit], unit)
		}
		c.Run(time.Second)
		b.ReportMetric(c.Handoffs().MeasureQuantile(0.5, startTime, endTime).Seconds()*1000, "handoff-p50-ms")
		b.ReportMetric(c.Handoffs().MeasureQuantile(0.99, startTime, endTime).Seconds()*1000, "handoff-p99-ms")
	}
}
