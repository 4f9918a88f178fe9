package peernet

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/event/simulated"
)

// fastAppendCount appends in a tick exceed minTickBytes.
const fastAppendCount = minTickBytes/minStripedBytes + 3

// stripeFixture sends numbered appends from "a" to "b", over connections whose frames have random delays.
type stripeFixture struct {
	Consensus
	t                *testing.T
	world            *simulated.World
	dialer, acceptor *Network
	sentCount        uint64
	receivedIndexes  []uint64
	bulkLossCount    int
}

func newStripeFixture(t *testing.T, seed uint64) *stripeFixture {
	f := &stripeFixture{t: t, world: simulated.NewWorld(seed)}
	f.world.NetworkLatency = func(_, _ string) time.Duration { return time.Duration(1+f.world.Random.IntN(30)) * time.Millisecond }
	f.dialer, f.acceptor = newTestNetwork(f.world, "a", 1), newTestNetwork(f.world, "b", 1)
	f.dialer.Config.TickInterval = base.DefaultTickInterval
	connectNetworks(f.world, f.dialer, f.acceptor)
	f.dialer.Consensus, f.acceptor.Consensus = f, f
	return f
}

// buildAppendData makes every third append too small for a stripe.
func buildAppendData(index uint64) []byte {
	return bytes.Repeat([]byte{byte(index)}, 1+minStripedBytes*int(index%3))
}

func (f *stripeFixture) HandleFrame(inbound *Inbound, kind FrameType, body []byte) error {
	switch kind {
	case FramePadding:
		return nil
	case FrameProgress:
		return Deliver(inbound, body, (*Inbound).HandleProgress)
	}
	message, _, err := new(Codec).DecodeRaft(body)
	if err != nil || inbound.Hello.Channel != ChannelBulk || !bytes.Equal(message.Entries[0].GetData(), buildAppendData(message.GetIndex())) {
		f.t.Fatalf("append %d on channel %d has other data than were sent, with error %v", message.GetIndex(), inbound.Hello.Channel, err)
	}
	f.receivedIndexes = append(f.receivedIndexes, message.GetIndex())
	return nil
}

func (f *stripeFixture) HandleBulkLoss(*Peer)       { f.bulkLossCount++ }
func (f *stripeFixture) HandleInboundLoss(*Inbound) {}
func (f *stripeFixture) HandleFragmentDelivery()    {}

// runTicks sends appendCount appends just before each tick, unless the bulk link is disconnected.
func (f *stripeFixture) runTicks(tickCount, appendCount int) {
	for range tickCount {
		f.dialer.Loop.Post(func() {
			for link, count := &f.dialer.Peers[0].Bulk, 0; count < appendCount && link.Conn != nil; count++ {
				f.sentCount++
				message := &raftpb.Message{Index: new(f.sentCount), Entries: []*raftpb.Entry{{Data: buildAppendData(f.sentCount)}}}
				link.SendRaft(FramePackedAppend, message, Freshness{})
			}
		})
		for _, n := range []*Network{f.dialer, f.acceptor} {
			n.Loop.Post(func() {
				n.TickCount++
				n.Tick()
			})
		}
		f.world.Run(base.DefaultTickInterval)
	}
}

func (f *stripeFixture) requireStripeCount(expectedCount int) {
	f.t.Helper()
	count := 0
	for _, inbound := range f.acceptor.Peers[0].Inbound[channelFirstStripe:] {
		if inbound != nil {
			count++
		}
	}
	if count != expectedCount {
		f.t.Fatalf("the acceptor has %d stripes, expected %d", count, expectedCount)
	}
}

// requireDelivery checks that each further append arrives once, and in order.
func (f *stripeFixture) requireDelivery() {
	f.t.Helper()
	f.runTicks(3, 0)
	firstIndex, lossCount := f.sentCount+1, f.bulkLossCount
	f.receivedIndexes = nil
	f.runTicks(10, fastAppendCount)
	f.runTicks(3, 0)
	var expected []uint64
	for offset := range uint64(10 * fastAppendCount) {
		expected = append(expected, firstIndex+offset)
	}
	if !slices.Equal(f.receivedIndexes, expected) || f.bulkLossCount != lossCount {
		f.t.Fatalf("received appends %v with %d losses, expected %d from %d on", f.receivedIndexes, f.bulkLossCount-lossCount, len(expected), firstIndex)
	}
}

func TestStripesServeOnlyFastLinkAndKeepOrder(t *testing.T) {
	for seed := range uint64(2) {
		f := newStripeFixture(t, seed)
		f.runTicks(10, fastAppendCount/2)
		f.requireStripeCount(0)
		f.requireDelivery()
		f.requireStripeCount(stripeCount)
		// A stripe that loses all appends is harmless once the link is slow again.
		stripe := &f.dialer.Peers[0].stripes.links[0]
		stripe.Conn = discardingConn{stripe.Conn}
		f.runTicks(5, fastAppendCount/2)
		if f.runTicks(3, 0); len(f.receivedIndexes) != 10*fastAppendCount+5*(fastAppendCount/2) {
			t.Fatalf("the last append received is %d, expected %d", slices.Max(f.receivedIndexes), f.sentCount)
		}
	}
}

func TestEarlierRevisionGetsNoStripes(t *testing.T) {
	f := newStripeFixture(t, 1)
	f.dialer.Peers[0].Inbound[ChannelControl].Revision = wire.RevisionCapacity
	f.requireDelivery()
	f.requireStripeCount(0)
}

// slowConn passes five frames a second, and holds the others as a socket's buffer would.
type slowConn struct {
	event.Conn
	loop     event.Loop
	freeTime time.Duration
}

func (c *slowConn) Send(frame []byte) { c.SendParts(frame, nil, nil) }

func (c *slowConn) SendParts(head, shared, tail []byte) {
	frame := slices.Concat(head, shared, tail)
	c.freeTime = max(c.freeTime, c.loop.Now()) + 200*time.Millisecond
	c.loop.NewTimer(func() { c.Conn.Send(frame) }).Reset(c.freeTime - c.loop.Now())
}

func TestFaultOfAnyConnectionIsLossOfBulkLink(t *testing.T) {
	for name, injectFault := range map[string]func(dialed, accepted *Peer){
		"acceptor closes a stripe":      func(_, accepted *Peer) { accepted.Inbound[channelFirstStripe].HandleClose(nil) },
		"acceptor closes the bulk link": func(_, accepted *Peer) { accepted.Inbound[ChannelBulk].HandleClose(nil) },
		"stripe is silent":              func(dialed, _ *Peer) { dialed.stripes.links[1].Conn = discardingConn{dialed.stripes.links[1].Conn} },
		"stripe is slow": func(dialed, _ *Peer) {
			dialed.stripes.links[1].Conn = &slowConn{Conn: dialed.stripes.links[1].Conn, loop: dialed.Bulk.network.Loop}
		},
		"marker names no stripe": func(dialed, _ *Peer) { dialed.Bulk.Send([]byte{byte(FrameStripeMarker), byte(channelCount)}) },
		"marker is empty":        func(dialed, _ *Peer) { dialed.Bulk.Send([]byte{byte(FrameStripeMarker)}) },
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(2) {
				f := newStripeFixture(t, seed)
				f.requireDelivery()
				f.dialer.Loop.Post(func() { injectFault(f.dialer.Peers[0], f.acceptor.Peers[0]) })
				f.runTicks(2*silenceTicks, fastAppendCount)
				if f.bulkLossCount != 1 || !slices.IsSorted(f.receivedIndexes) {
					t.Fatalf("received appends %v with %d losses, expected increasing ones and 1", f.receivedIndexes, f.bulkLossCount)
				}
				f.requireDelivery()
				f.requireStripeCount(stripeCount)
			}
		})
	}
}
