//go:build !race

package loadsim

import (
	"testing"
	"time"

	"holloway.example/rootcast/internal/client/retry"
	"holloway.example/rootcast/internal/model/wire"
)

// startAddressReads makes the leaves read the peers of random ranks, which no cache holds.
func (r *run) startAddressReads(readsPerSecond float64) {
	const rankCount = 20_000
	version := r.publishAddresses(rankCount)
	r.load.repeatCalls(readsPerSecond, func() {
		keys, finish := make([][]byte, peersPerRank), r.load.reads.startCall(r.Now())
		for index := range keys {
			keys[index] = formatAddressKey(r.Random.IntN(rankCount))
		}
		request := &wire.Read{Timeout: retry.FirstAttemptTimeout, Freshness: wire.Freshness{Version: version}, Keys: keys}
		r.load.drawClient().call(request, new(wire.ReadReply), func() { finish(r.Now()) })
	})
}

// limitFollowerOutput gives each follower a link for factor times the followers' mean output.
func (r *run) limitFollowerOutput(factor float64) {
	followers, sentBytes := r.ListFollowers(), 0
	for _, n := range followers {
		sentBytes -= n.Machine.SentBytes
	}
	r.Run(time.Second)
	for _, n := range followers {
		sentBytes += n.Machine.SentBytes
	}
	for _, n := range followers {
		n.Machine.BytesPerSecond = factor * float64(sentBytes) / float64(len(followers))
	}
}

// The other followers have little spare capacity. Relays that leave together overload one, whose relays then do the same.
func TestRelaysSettleAfterASlowdownOfABusyFollower(t *testing.T) {
	const duration, maxMedianLatency = 15 * time.Second, 100 * time.Millisecond
	r := startScaledRun(t, *firstSeed, Scale{
		MemberCount: 5, RelayCount: 32, LeavesPerRelay: 1, CommitsPerSecond: 400, ReadsPerSecond: 100,
		MinCommitWindow: 4, RelayCacheBytes: 64 << 10, LeafCacheBytes: 64 << 10,
	})
	r.startAddressReads(1500)
	r.Run(time.Second)
	r.limitFollowerOutput(1.5)
	r.StartStealTime()
	r.Schedule(2*time.Second, Slowdowns["delay"](r.Cluster, r.ListFollowers()[0]))
	r.Run(reactionTime)
	previousCount := r.SumCounters().ParentConnections
	measured := r.measurePeriod("busy", duration)
	if moveCount := r.SumCounters().ParentConnections - previousCount; measured.handoffP50 > maxMedianLatency || moveCount > 2*len(r.Relays) {
		t.Errorf("handoff p50 is %v after %d moves, expected at most %v and %d", measured.handoffP50, moveCount, maxMedianLatency, 2*len(r.Relays))
	}
}

// Two followers have all relays when a job starts.
func TestMembersShareABurstOfReadsWithoutMoves(t *testing.T) {
	size := exchangeSize{rankCount: 20_000, ranksPerBroker: 2000, ranksPerRelay: 1000}
	r := startScaledRun(t, *firstSeed, Scale{
		MemberCount: 5, RelayCount: 8, LeavesPerRelay: 2, CommitsPerSecond: 400, ReadsPerSecond: 400, RelayCacheBytes: 256 << 10,
	})
	version := r.publishAddresses(size.rankCount)
	for _, n := range r.listMinority() {
		r.Schedule(reactionTime, Slowdowns["delay"](r.Cluster, n))
	}
	r.Run(reactionTime + time.Second)
	for _, n := range r.Members {
		n.Machine.BytesPerSecond, n.Machine.SentBytes = bytesPerSecond/20, 0
	}
	r.totals = r.SumCounters()
	r.readAddresses(size, version)
	r.expectNoChange()
	totalBytes := 0
	for _, n := range r.Members {
		totalBytes += n.Machine.SentBytes
	}
	for _, n := range r.Members {
		minShare, share := 0.17, float64(n.Machine.SentBytes)/float64(totalBytes)
		if n.Health.IsLeader {
			minShare = 0.05
		}
		if t.Logf("%s sent %.2f of the bytes, with the relays %s", n.Name, share, r.DescribeMembers()); share < minShare {
			t.Errorf("expected at least %.2f", minShare)
		}
	}
}

// varyDelay sets delay to a new value of up to maxDelay about once in each interval.
func (r *run) varyDelay(delay *time.Duration, maxDelay, interval time.Duration) {
	*delay = time.Duration(r.Random.Float64() * float64(maxDelay))
	r.Schedule(r.DrawDuration(interval/2, interval*3/2), func() { r.varyDelay(delay, maxDelay, interval) })
}

// The fastest parent of one moment is not that of the next, so a move gains nothing.
func TestFewBrokersMoveBetweenParentsThatVaryAlike(t *testing.T) {
	const onsetTime, duration = 2 * time.Second, 8 * time.Second
	for name, test := range map[string]struct {
		maxBuildTime, maxRelayDelay, interval time.Duration
		maxMoveCount                          int
	}{
		"followers":                 {150 * time.Millisecond, 0, time.Second, 6},
		"followers that report lag": {400 * time.Millisecond, 0, 200 * time.Millisecond, 16},
		"relays":                    {0, 100 * time.Millisecond, time.Second, 16},
	} {
		t.Run(name, func(t *testing.T) {
			r := startScaledRun(t, *firstSeed, Scale{MemberCount: 5, RelayCount: 8, LeavesPerRelay: 2, CommitsPerSecond: 400, ReadsPerSecond: 2000})
			for _, n := range r.ListFollowers() {
				r.varyDelay(&n.AddedBuildTime, test.maxBuildTime, test.interval)
			}
			for _, n := range r.Relays {
				r.varyDelay(&n.Machine.SendDelay, test.maxRelayDelay, test.interval)
			}
			r.Run(onsetTime)
			previousCount := r.SumCounters().ParentConnections
			r.measurePeriod("varying", duration)
			if moveCount := r.SumCounters().ParentConnections - previousCount; moveCount > test.maxMoveCount {
				t.Errorf("the brokers made %d moves, expected at most %d", moveCount, test.maxMoveCount)
			}
		})
	}
}
