package upstream

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"holloway.example/rootcast/internal/broker/role"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/event/simulated"
	"holloway.example/rootcast/internal/server"
)

// welcomeHandler answers a Hello with a Welcome that names the leader.
type welcomeHandler struct{ conn event.Conn }

func (h welcomeHandler) HandleFrame(frame []byte) {
	if wire.Type(frame[0]) != wire.TypeHello {
		return
	}
	h.conn.Send(new(wire.Codec).AppendFrame(nil, 0, &wire.Welcome{Revision: wire.Revision, Store: 1, Head: wire.Head{Leader: "leader"}}))
}

func (welcomeHandler) HandleClose(error) {}

func TestOnlyATopRelayLeavesTheLeader(t *testing.T) {
	for brokerRole, expected := range map[role.Role][]string{role.TopLeaf: {"leader"}, role.TopRelay: {"leader", "follower"}} {
		world, head := simulated.NewWorld(1), new(server.Head)
		config := Config{Role: brokerRole, Random: world.Random, Logger: slog.New(slog.DiscardHandler)}
		for _, name := range []string{"leader", "follower"} {
			config.Parents = append(config.Parents, event.Endpoint{Name: name, Address: name, Service: event.ServiceStore})
			world.NewProcess(event.Peer{Name: name}).NewLoop().Listen(event.ServiceStore,
				func(conn event.Conn, _ event.Peer) event.Handler { return welcomeHandler{conn} })
		}
		loop := world.NewProcess(event.Peer{Name: "broker"}).NewLoop()
		var adopted []string
		var u *Upstream
		u = New(loop, config, head, nil, Callbacks{
			AdoptParent: func(welcome *wire.Welcome, _ HeadDetails, _ bool) {
				head.Store, adopted = welcome.Store, append(adopted, u.Parent().GetParentName())
			},
			SetCommitsPaused: func(bool) {},
		})
		loop.Post(u.Start)
		world.Run(100 * time.Millisecond)
		if !slices.Equal(adopted, expected) {
			t.Errorf("role %d adopted the parents %q, expected %q", brokerRole, adopted, expected)
		}
	}
}
