//go:build !race

package loadsim

import (
	"flag"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event/simulated"
)

var (
	fenceRelayCount = flag.Int("relays", exascale.RelayCount, "relays of BenchmarkFence")
	fenceLeafCount  = flag.Int("leaves", exascale.LeavesPerRelay, "leaves of each relay in BenchmarkFence and BenchmarkExchange")
	fenceRankCount  = flag.Int("ranks", 84, "ranks on each leaf in BenchmarkFence")
	fenceSpread     = flag.Duration("spread", 100*time.Millisecond, "time over which the nodes of BenchmarkFence start")
	secondRankCount = flag.Int("second-ranks", 0, "ranks on each leaf of a second job, which starts later in BenchmarkFence")
	fenceLinkRate   = flag.Float64("link-rate", 1250e6, "bytes a second of each link in BenchmarkFence")
	hasStealTime    = flag.Bool("steal", false, "give every host steal time in BenchmarkFence")
)

const (
	// The ranks of one node start within nodeStartTime, in random order.
	nodeStartTime  = 2 * time.Millisecond
	secondJobDelay = 200 * time.Millisecond
	// A job of one rank starts beside the large one in each smallJobInterval.
	smallJobInterval = 2 * time.Millisecond
)

// fence publishes the address of rank, and calls done when the barrier releases it.
func (c *client) fence(job string, rank, size int, done func()) {
	cluster, name, key := c.load.cluster, fmt.Sprintf("job/%s/addresses", job), fmt.Sprintf("job/%s/%d/address", job, rank)
	body := wire.CommitBody{
		ID:          wire.NewPartID(wire.ComputeMergeGroup(c.mergerID, name), wire.CommitID{Sequence: uint64(rank)}),
		RecentIndex: c.logIndex,
		Txn:         kv.Txn{Operations: []kv.Operation{{Kind: kv.OperationPut, Key: key, Value: cluster.DrawValue(addressBytes)}}},
	}
	request := &wire.Fence{
		Commit: wire.Commit{Timeout: wire.MaxFenceTimeout, Body: c.load.codec.Append(nil, &body)},
		Name:   name, Rank: uint32(rank), Size: uint32(size), Ticket: cluster.Random.Uint64(),
	}
	var reply wire.FenceReply
	var finishArrival func()
	finishArrival = func() {
		if reply.Result != kv.CodeOK || reply.Arrival.Outcome != wire.BarrierReleased && reply.Arrival.Outcome != wire.BarrierTimedOut {
			panic(fmt.Sprintf("the fence of rank %d has result %s and outcome %d", rank, reply.Result, reply.Arrival.Outcome))
		}
		if reply.Arrival.Outcome == wire.BarrierReleased {
			done()
			return
		}
		arrival := &wire.Arrive{Timeout: time.Minute, Name: request.Name, Round: reply.Round, Size: request.Size, Ranks: []uint32{request.Rank}, Ticket: request.Ticket}
		c.call(arrival, &reply.Arrival, finishArrival)
	}
	c.call(request, &reply, finishArrival)
}

// startJob places ranksPerLeaf ranks on the leaves in turn, and calls done once all are released.
func startJob(c *Cluster, job string, ranksPerLeaf int, done func()) {
	size := len(c.Leaves) * ranksPerLeaf
	waitingCount := size
	for leafIndex := range c.Leaves {
		nodeDelay := c.DrawDuration(0, *fenceSpread+1)
		for rank := leafIndex; rank < size; rank += len(c.Leaves) {
			c.Schedule(nodeDelay+c.DrawDuration(0, nodeStartTime), func() {
				c.load.clients[leafIndex].fence(job, rank, size, func() {
					if waitingCount--; waitingCount == 0 {
						done()
					}
				})
			})
		}
	}
}

// BenchmarkFence reports the simulated time and traffic of a large job's fence. See journal/fence-at-scale.md.
func BenchmarkFence(b *testing.B) {
	scale := Scale{
		MemberCount: *memberCount, RelayCount: *fenceRelayCount, LeavesPerRelay: *fenceLeafCount,
		CommitsPerSecond: 20_000, ReadsPerSecond: 1000, HasJobCommits: true, LeafCacheBytes: 128 << 10,
	}
	for b.Loop() {
		c := Start(*firstSeed, scale, func(*simulated.World) *slog.Logger { return slog.New(slog.DiscardHandler) })
		for _, machine := range c.Machines {
			machine.BytesPerSecond, machine.PacketTime = *fenceLinkRate, 5*time.Microsecond
		}
		if *hasStealTime {
			c.StartStealTime()
		}
		c.Run(time.Second)
		startTime, leader, before := c.Now(), c.FindLeader(), c.SumCounters()
		sentBytes, isReleased := leader.Machine.SentBytes, false
		startJob(c, "large-exchange", *fenceRankCount, func() { isReleased = true })
		c.Schedule(secondJobDelay, func() {
			startJob(c, "second-exchange", *secondRankCount, func() { b.ReportMetric((c.Now() - startTime - secondJobDelay).Seconds(), "second-fence-s") })
		})
		var smallJobTimes []time.Duration
		var startSmallJob func()
		startSmallJob = func() {
			jobStartTime := c.Now()
			c.load.clients[c.Random.IntN(len(c.Leaves))].fence(fmt.Sprint(int64(jobStartTime)), 0, 1, func() {
				smallJobTimes = append(smallJobTimes, c.Now()-jobStartTime)
			})
			if !isReleased {
				c.Schedule(smallJobInterval, startSmallJob)
			}
		}
		startSmallJob()
		if !c.RunUntil(time.Minute, func() bool { return isReleased }) {
			b.Fatal("ranks still wait after a minute")
		}
		endTime, after := c.Now(), c.SumCounters()
		b.ReportMetric((endTime - startTime).Seconds(), "fence-s")
		b.ReportMetric(float64(leader.Machine.SentBytes-sentBytes)/1e6, "leader-MB")
		b.ReportMetric(float64(after.Hedges-before.Hedges), "hedges")
		b.ReportMetric(float64(after.ParentConnections-before.ParentConnections), "moves")
		b.ReportMetric(float64(after.Elections-before.Elections), "elections")
		c.Run(settleTime)
		slices.Sort(smallJobTimes)
		b.ReportMetric(smallJobTimes[len(smallJobTimes)/2].Seconds()*1000, "small-fence-p50-ms")
		b.ReportMetric(smallJobTimes[len(smallJobTimes)*99/100].Seconds()*1000, "small-fence-p99-ms")
		b.ReportMetric(c.Handoffs().MeasureQuantile(0.5, startTime, endTime).Seconds()*1000, "handoff-p50-ms")
		b.ReportMetric(min(c.Handoffs().MeasureQuantile(0.99, startTime, endTime), time.Hour).Seconds()*1000, "handoff-p99-ms")
	}
}
