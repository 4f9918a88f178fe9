//go:build !race

package loadsim

import (
	"fmt"
	"testing"
	"time"

	"holloway.example/rootcast/internal/client/retry"
	"holloway.example/rootcast/internal/model/wire"
)

// startJitter delays the members' packets to relay by an amount that drawDelay changes every few milliseconds.
func (r *run) startJitter(relay *Node, drawDelay func() time.Duration) {
	for _, n := range r.Members {
		r.PathDelays[[2]string{n.Name, relay.Name}] = drawDelay()
	}
	r.Schedule(5*time.Millisecond, func() { r.startJitter(relay, drawDelay) })
}

// A relay's usual latency and rate are those of the idle cluster when its share of the target load starts. See journal/window-jitter.md.
func TestLoadThatStartsOnASlowNetworkIsNotQueued(t *testing.T) {
	const keysPerSecond, keysPerRead, maxLatency = 45_000, 16, 300 * time.Millisecond
	for name, delays := range map[string][2]time.Duration{"jitter": {0, 30 * time.Millisecond}, "delay": {12 * time.Millisecond, 13 * time.Millisecond}} {
		t.Run(name, func(t *testing.T) {
			r := startRun(t, *firstSeed)
			r.startJitter(r.Relays[0], func() time.Duration { return r.DrawDuration(delays[0], delays[1]) })
			var reads Series
			startTime := r.Now()
			r.load.repeatCalls(keysPerSecond/keysPerRead, func() {
				request, finish := &wire.Read{Timeout: retry.FirstAttemptTimeout}, reads.startCall(r.Now())
				for range keysPerRead {
					request.Keys = append(request.Keys, fmt.Append(nil, "absent/", r.Random.Uint64()))
				}
				reader := r.load.clients[r.Random.IntN(r.scale.LeavesPerRelay)]
				reader.call(request, new(wire.ReadReply), func() { finish(r.Now()) })
			})
			r.Run(2*time.Second + maxLatency)
			median, p99 := reads.MeasureQuantile(0.5, startTime, r.Now()-maxLatency), reads.MeasureQuantile(0.99, startTime, r.Now()-maxLatency)
			t.Logf("reads %v / %v", median, p99)
			if median > 2*delays[1] || p99 > maxLatency {
				t.Errorf("read p50 and p99 are %v and %v, expected at most %v and %v", median, p99, 2*delays[1], maxLatency)
			}
		})
	}
}
