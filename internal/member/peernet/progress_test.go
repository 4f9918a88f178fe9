package peernet

import (
	"errors"
	"testing"
	"time"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/event/simulated"
)

// progressConsensus only receives FrameProgress.
type progressConsensus struct{ Consensus }

func (progressConsensus) HandleFrame(inbound *Inbound, kind FrameType, body []byte) error {
	if kind != FrameProgress {
		return nil
	}
	return Deliver(inbound, body, (*Inbound).HandleProgress)
}

type discardingConn struct{ event.Conn }

func (discardingConn) Send([]byte)              {}
func (discardingConn) SendParts(_, _, _ []byte) {}

func TestBusyLinkThatLosesOnlyPongsTimesOut(t *testing.T) {
	world := simulated.NewWorld(1)
	dialer, acceptor := newTestNetwork(world, "a", 1), newTestNetwork(world, "b", 1)
	connectNetworks(world, dialer, acceptor)
	dialer.Consensus, acceptor.Consensus = progressConsensus{}, progressConsensus{}
	inbound, link := acceptor.FindName("a").Inbound[ChannelBulk], &dialer.FindName("b").Bulk
	inbound.Conn, inbound.Peer.Inbound[ChannelBulk] = discardingConn{inbound.Conn}, nil
	var closeErr error
	link.onClose = func(err error) { closeErr = err }
	for range silenceTicks {
		for _, n := range []*Network{dialer, acceptor} {
			n.Loop.Post(func() {
				n.TickCount++
				n.Tick()
				link.Send([]byte{byte(FramePadding)})
			})
		}
		world.Run(base.DefaultTickInterval)
	}
	if !errors.Is(closeErr, errPingTimeout) {
		t.Errorf("the link's error after %s is %v, expected %v", time.Duration(silenceTicks)*base.DefaultTickInterval, closeErr, errPingTimeout)
	}
}
