package broker_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker"
	"holloway.example/rootcast/internal/broker/role"
	"holloway.example/rootcast/internal/model/wire"
)

// wideReplyFixture is a leaf below the relays "first" and "second", and a read whose reply has 4 MB.
type wideReplyFixture struct {
	*testWorld
	leaf    *broker.Broker
	request *wire.Read
	values  []string
}

func newWideReplyFixture(t *testing.T) *wideReplyFixture {
	f := &wideReplyFixture{testWorld: newTestWorld(t), request: &wire.Read{Timeout: time.Minute}}
	f.limitBandwidth(1e9, "first", "second", "leaf")
	var pairs []string
	for index := range 2000 {
		key, value := fmt.Sprint("key/", index), strings.Repeat("v", 2000)
		f.request.Keys, f.values, pairs = append(f.request.Keys, []byte(key)), append(f.values, value), append(pairs, key, value)
	}
	f.startMember("member", 1).write(pairs...)
	f.startBroker("first", broker.Config{Role: role.TopRelay}, "member")
	f.startBroker("second", broker.Config{Role: role.TopRelay}, "member")
	f.leaf = f.startBroker("leaf", buildLeafConfig("first", "second"))
	return f
}

func TestQuietLeafLeavesRelayThatSendsAWideReplySlowly(t *testing.T) {
	f := newWideReplyFixture(t)
	f.Machines["first"].BytesPerSecond = 100e3
	c := f.connect("leaf")
	id := c.send(f.request)
	f.Run(5 * time.Second)
	f.expectParentState(f.leaf, "second", 2)
	c.expectValues(id, f.values...)
}

func TestLeafLeavesRelayWhoseIncompleteFrameBlocksOtherCalls(t *testing.T) {
	f := newWideReplyFixture(t)
	// The limit applies only to the open connection, so the probes on standby links are fast.
	f.Machines["first"].BytesPerSecond = 100e3
	f.limitBandwidth(1e9, "first")
	c := f.connect("leaf")
	c.send(f.request)
	f.Run(time.Second)
	f.expectParentState(f.leaf, "first", 1)
	c.send(&wire.ReadIndex{Timeout: testTimeout})
	f.Run(4 * time.Second)
	f.expectParentState(f.leaf, "second", 2)
}

func TestWideReplyArrivesWhileEveryRelaySendsSlowly(t *testing.T) {
	f := newWideReplyFixture(t)
	f.Machines["first"].BytesPerSecond = 400e3
	c, busy := f.connect("leaf"), f.connect("leaf")
	id := c.send(f.request)
	for index := range 3000 {
		f.limitBandwidth(400e3, "first", "second") // Each new connection has a limit of its own.
		busy.sendRead(atLeast(0), fmt.Sprint("absent/", index))
		f.Run(10 * time.Millisecond)
	}
	if moveCount := f.leaf.GetStats().SlowParentMoves; c.frames[id] == nil || moveCount > 2 {
		t.Fatalf("the reply has %d bytes after %d moves, expected the complete reply after at most 2", len(c.frames[id]), moveCount)
	}
	c.expectValues(id, f.values...)
}

func TestLeafStaysWhileAnIdleRelayHasAnEquallySlowParentLink(t *testing.T) {
	for _, delay := range []time.Duration{510 * time.Millisecond, 600 * time.Millisecond, 700 * time.Millisecond, 1500 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			f := newRelayPairFixture(t)
			f.delayRelayInput(delay, "first", "second")
			for index := range 100 {
				f.client.send(makeCommit(index))
				f.client.send(&wire.ReadIndex{Timeout: testTimeout})
				f.Run(time.Duration(f.Random.Int64N(int64(2 * time.Second))))
			}
			f.expectParentState(f.leaf, "first", 1)
		})
	}
}

// The reply needs 10 s on every connection, while the probes are fast. It blocks another call from callTime on.
func TestSlowLeafLinkRestartsAWideReplyAtMostOnceAndOnlyEarly(t *testing.T) {
	for callTime, timeout := range map[time.Duration]time.Duration{
		time.Second: 14 * time.Second, 4 * time.Second: 16 * time.Second, 7 * time.Second: 11 * time.Second,
	} {
		t.Run(callTime.String(), func(t *testing.T) {
			f := newWideReplyFixture(t)
			f.Machines["first"].BytesPerSecond = 400e3
			c, startTime := f.connect("leaf"), f.Now()
			id := c.send(f.request)
			for ; c.frames[id] == nil && f.Now()-startTime < timeout; f.Run(10 * time.Millisecond) {
				f.limitBandwidth(400e3, "first", "second")
				if f.Now()-startTime >= callTime {
					c.send(&wire.ReadIndex{Timeout: testTimeout})
				}
			}
			if moveCount := f.leaf.GetStats().SlowParentMoves; c.frames[id] == nil || moveCount > 1 {
				t.Errorf("the reply has %d bytes after %v and %d moves, expected the complete reply after at most 1", len(c.frames[id]), timeout, moveCount)
			}
		})
	}
}

// The limit applies only to the open connection. The last fifth of the frame needs 16 s beside another call, and 40 s alone.
func TestLeafLeavesConnectionThatSlowsDownLateInAFrame(t *testing.T) {
	for hasOtherCall, bytesPerSecond := range map[bool]float64{true: 50e3, false: 20e3} {
		f := newWideReplyFixture(t)
		machine := f.Machines["first"]
		machine.BytesPerSecond = 4e6
		f.limitBandwidth(1e9, "first")
		c := f.connect("leaf")
		c.send(f.request)
		f.Run(800 * time.Millisecond)
		machine.BytesPerSecond = bytesPerSecond
		if hasOtherCall {
			c.send(&wire.ReadIndex{Timeout: testTimeout})
		}
		f.Run(4 * time.Second)
		f.expectParentState(f.leaf, "second", 2)
	}
}

// runWithRelayInputDelay delays each frame from the member to a relay by drawDelay(relay), while the client sends two requests a second.
// The delay takes 10 s to reach that value, so that no link is silent.
func (f *relayPairFixture) runWithRelayInputDelay(duration time.Duration, drawDelay func(relay string) time.Duration) {
	startTime, drawLatency := f.Now(), f.NetworkLatency
	f.NetworkLatency = func(from, to string) time.Duration {
		if from == "member" && to != "leaf" {
			return time.Duration(min((f.Now()-startTime).Seconds()/10, 1)*float64(drawDelay(to))) + drawLatency(from, to)
		}
		return drawLatency(from, to)
	}
	for index := 0; f.Now()-startTime < duration; index++ {
		f.client.send(makeCommit(index))
		f.client.send(&wire.ReadIndex{Timeout: testTimeout})
		f.Run(f.DrawDuration(0, 2*time.Second))
	}
}

func TestLeafStaysWhileAllRelaysHaveEqualJitter(t *testing.T) {
	for _, bounds := range [][2]int{{80, 720}, {200, 560}, {0, 600}, {100, 1200}} {
		low, high := time.Duration(bounds[0])*time.Millisecond, time.Duration(bounds[1])*time.Millisecond
		t.Run(fmt.Sprint(low, "-", high), func(t *testing.T) {
			f := newRelayPairFixture(t)
			f.runWithRelayInputDelay(10*time.Minute, func(string) time.Duration { return f.DrawDuration(low, high) })
			if moveCount := f.leaf.GetStats().SlowParentMoves; moveCount > 0 {
				t.Errorf("the leaf moved %d times, expected 0", moveCount)
			}
		})
	}
}

func TestLeafMovesToARelayWithAQuarterOfTheLinkLatency(t *testing.T) {
	for _, delay := range []time.Duration{150 * time.Millisecond, 300 * time.Millisecond, 450 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			f, delays := newRelayPairFixture(t), map[string]time.Duration{"first": 4 * delay, "second": delay}
			f.runWithRelayInputDelay(30*time.Second, func(relay string) time.Duration { return delays[relay] })
			f.expectParentState(f.leaf, "second", 2)
		})
	}
}
