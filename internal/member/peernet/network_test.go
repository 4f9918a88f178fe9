package peernet

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/membership"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/event/simulated"
)

// newTestNetwork returns the Network of the member called name, which serves store with the other one of "a" and "b".
func newTestNetwork(world *simulated.World, name string, store kv.StoreID) *Network {
	peers := []base.Peer{{Name: "a", Address: "a"}, {Name: "b", Address: "b"}}
	loop, members := world.NewProcess(event.Peer{Role: event.RoleMember, Name: name}).NewLoop(), membership.New(peers)
	return &Network{
		Env:               &base.Env{Config: base.Config{Name: name, Members: peers}, Loop: loop, Logger: slog.New(slog.DiscardHandler), Phase: base.PhaseRunning},
		Known:             &View{Set: members, Name: name, Self: Identity{Store: store, RaftID: members.FindName(name).RaftID}},
		BuildAnnouncement: func() *Announcement { return &Announcement{Store: store} },
		HandleAnnouncement: func(_ string, _ FrameType, body []byte) (message Announcement, err error) {
			err = new(Codec).Parse(body, &message)
			return message, err
		},
		IsServingWithLeader: func() bool { return true },
		OnPing:              func(*Inbound) {}, OnPong: func(string, Announcement) {}, OnDuplicate: func(DuplicateNotice) {},
	}
}

func connectNetworks(world *simulated.World, networks ...*Network) {
	for _, n := range networks {
		n.Loop.(*simulated.Loop).Listen(event.ServicePeer, n.Accept)
		n.Loop.Post(n.UpdatePeers)
	}
	world.Run(time.Second)
}

func TestHelloMustHaveMembersRaftIDButMayHaveAnyStore(t *testing.T) {
	for identity, expectsConnection := range map[Identity]bool{
		{Store: 1, RaftID: 1}: true, {Store: 0, RaftID: 1}: true, {Store: 2, RaftID: 1}: true, {Store: 1, RaftID: 3}: false,
	} {
		world := simulated.NewWorld(1)
		dialer, acceptor := newTestNetwork(world, "a", identity.Store), newTestNetwork(world, "b", 1)
		dialer.Known.Self = identity
		connectNetworks(world, dialer, acceptor)
		// The second hello arrives while the acceptor has a working link to the dialer.
		dialer.FindName("b").Control.Close()
		dialer.Loop.Post(dialer.UpdatePeers)
		world.Run(time.Second)
		if isConnected := acceptor.FindName("a").IsConnected(); isConnected != expectsConnection {
			t.Errorf("IsConnected is %t after a hello with %+v, expected %t", isConnected, identity, expectsConnection)
		}
	}
}

func TestNetworkRoutesFramesOnlyFromKnownMembers(t *testing.T) {
	world := simulated.NewWorld(1)
	var receivedIndexes []uint64
	startNetwork := func(name string) *Network {
		n := newTestNetwork(world, name, 0)
		n.Handlers[FrameReport] = NewHandler(func(_ *Inbound, message *Freshness) { receivedIndexes = append(receivedIndexes, message.CommitIndex) })
		n.Loop.(*simulated.Loop).Listen(event.ServicePeer, n.Accept)
		n.Loop.Post(n.UpdatePeers)
		return n
	}
	sender, receiver := startNetwork("a"), startNetwork("b")
	world.Run(time.Second)
	sender.FindName("b").Control.SendMessage(FrameReport, &Freshness{CommitIndex: 1})
	world.Run(time.Second)
	receiver.Known.Set = receiver.Known.RemoveMember("a")
	receiver.UpdatePeers()
	world.Run(time.Second)
	sender.UpdatePeers()
	sender.FindName("b").Control.SendMessage(FrameReport, &Freshness{CommitIndex: 2})
	world.Run(time.Second)
	if !slices.Equal(receivedIndexes, []uint64{1}) {
		t.Errorf("received the commit indexes %v, expected only 1, which preceded the removal", receivedIndexes)
	}
}
