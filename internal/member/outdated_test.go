package member

import (
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/member/peernet"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

// earlierPeer records the answers to its status requests.
type earlierPeer struct {
	closeRecorder
	codec       peernet.Codec
	control     event.Conn
	answeredIDs []uint64
}

type earlierPeerInbound struct{ *earlierPeer }

func (p earlierPeerInbound) HandleClose(error) {}

func (p earlierPeerInbound) HandleFrame(frame []byte) {
	var message peernet.StatusMessage
	if peernet.FrameType(frame[0]) == peernet.FrameStatusReply && p.codec.Parse(frame[1:], &message) == nil {
		p.answeredIDs = append(p.answeredIDs, message.ID)
	}
}

func TestPeerIsAdmittedOnlyWithTheRevisionOfRelease9(t *testing.T) {
	for name, test := range map[string]struct {
		requests   []peernet.StatusMessage
		isAdmitted bool
	}{
		"0.8.0":      {[]peernet.StatusMessage{{ID: 1}, {ID: 2}}, false},
		"only pings": {nil, false},
		"0.9.0":      {[]peernet.StatusMessage{{Content: []byte{wire.RevisionCapacity}}, {ID: 1}, {ID: 2}}, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, 1, 3)
			c.requireConvergence()
			acceptor, replaced, peer := c.members[0], c.members[2], new(earlierPeer)
			var log strings.Builder
			acceptor.replica.env.Logger = slog.New(slog.NewTextHandler(&log, nil))
			hello := &peernet.Hello{Protocol: peernet.ProtocolVersion, Identity: replaced.replica.network.Known.Self}
			ping := slices.Clone(peer.codec.Encode(peernet.FramePing, replaced.replica.network.BuildAnnouncement()))
			replaced.kill(false)
			c.world.Run(time.Second)

			loop := c.world.NewProcess(event.Peer{Role: event.RoleMember, Name: replaced.name}).NewLoop()
			loop.Listen(event.ServicePeer, func(_ event.Conn, remote event.Peer) event.Handler {
				if remote.Name != acceptor.name {
					return new(closeRecorder)
				}
				return earlierPeerInbound{peer}
			})
			peer.control = loop.Dial(event.Endpoint{Name: acceptor.name, Address: acceptor.name, Service: event.ServicePeer}, peer)
			peer.control.Send(peer.codec.Encode(peernet.FrameHello, hello))
			peer.control.Send(ping)
			for _, request := range test.requests {
				peer.control.Send(peer.codec.Encode(peernet.FrameStatus, &request))
			}
			for step := 0; step < 25 && !peer.isClosed; step++ {
				peer.control.Send(ping)
				c.world.Run(200 * time.Millisecond)
			}

			var expectedIDs []uint64
			if test.isAdmitted {
				expectedIDs = []uint64{1, 2}
			}
			if peer.isClosed == test.isAdmitted || !slices.Equal(peer.answeredIDs, expectedIDs) {
				t.Errorf("isClosed is %t and the requests %v were answered, expected %t and %v", peer.isClosed, peer.answeredIDs, !test.isAdmitted, expectedIDs)
			}
			if strings.Contains(log.String(), wire.UpgradeStep) == test.isAdmitted {
				t.Errorf("the log is %q, expected the upgrade step only for a refusal", log.String())
			}
		})
	}
}

func TestPeersNegotiateTheNewestRevision(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	c.requireConvergence()
	for _, peer := range c.members[0].replica.network.Peers {
		if revision := peer.GetRevision(); revision != wire.Revision {
			t.Errorf("peer %s has revision %d, expected %d", peer.Name, revision, wire.Revision)
		}
	}
}
