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

// earlierPeer is a member of a release up to 0.8.0: it declares no revision, and answers each FrameStatus on its own control link.
type earlierPeer struct {
	closeRecorder
	codec   peernet.Codec
	control event.Conn
	// statusJSON is empty for a peer that never answers.
	statusJSON  string
	answeredIDs []uint64
}

type earlierPeerInbound struct{ *earlierPeer }

func (p earlierPeerInbound) HandleClose(error) {}

func (p earlierPeerInbound) HandleFrame(frame []byte) {
	var message peernet.StatusMessage
	switch kind := peernet.FrameType(frame[0]); {
	case p.codec.Parse(frame[1:], &message) != nil:
	case kind == peernet.FrameStatusReply:
		p.answeredIDs = append(p.answeredIDs, message.ID)
	case kind == peernet.FrameStatus && p.statusJSON != "" && !p.isClosed:
		message.Content = []byte(p.statusJSON)
		p.control.Send(p.codec.Encode(peernet.FrameStatusReply, &message))
	}
}

func TestPeerWithoutRevisionIsAdmittedOnlyWithTheStatusOfRelease8(t *testing.T) {
	for name, test := range map[string]struct {
		statusJSON string
		isAdmitted bool
	}{
		"0.3.0":     {`{"name":"m3","supported_feature_level":2}`, false},
		"0.7.0":     {`{"name":"m3","supported_feature_level":6}`, false},
		"0.8.0":     {`{"name":"m3","supported_feature_level":6,"supports_forced_upgrade":true}`, true},
		"no status": {"", false},
	} {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, 1, 3)
			c.requireConvergence()
			acceptor, replaced, peer := c.members[0], c.members[2], &earlierPeer{statusJSON: test.statusJSON}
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
			for id := range uint64(2) {
				peer.control.Send(peer.codec.Encode(peernet.FrameStatus, &peernet.StatusMessage{ID: id + 1}))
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
