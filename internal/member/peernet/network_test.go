package peernet

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/event/simulated"
	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/membership"
)

// newTestNetwork returns the Network of the member called name, which serves store with the other one of "a" and "b".
func newTestNetwork(world *simulated.World, name string, store kv.StoreID) *Network {
	peers := []base.Peer{{Name: "a", Address: "a"}, {Name: "b", Address: "b"}}
	loop, members := world.NewProcess(event.Peer{Role: event.RoleMember, Name: name}).NewLoop(), membership.New(peers)
	return &Network{
		Env:               &base.Env{Config: base.Config{Name: name, Members: peers}, Loop: loop, Logger: slog.New(slog.DiscardHandler), Phase: base.PhaseRunning},
		Known:             &View{Set: members, Name: name, Self: Identity{Store: store, RaftID: members.FindName(name).RaftID}},
		BuildAnnouncement: func() *Announcement { return &Announcement{Store: store} },
		BuildPong:         func(kv.StoreID) *Announcement { return &Announcement{Store: store} },
		HandleAnnouncement: func(_ string, _ FrameType, body []byte) (message Announcement, err error) {
			err = new(Codec).Parse(body, &message)
			return message, err
		},
		SupportsDuplicates:  func() bool { return true },
		IsServingWithLeader: func() bool { return true },
		ShouldReportServing: func(Announcement) bool { return true },
		OnPing:              func(*Inbound) {}, OnPong: func(string, Announcement) {}, OnDuplicate: func(DuplicateNotice) {}, OnServing: func(string) {},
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

// oldReleaseInbound rejects a hello with IsUndialed, like release 0.5.0.
type oldReleaseInbound struct{ *Inbound }

func (p oldReleaseInbound) HandleFrame(frame []byte) {
	var hello Hello
	if FrameType(frame[0]) == FrameHello && p.network.Codec.Parse(frame[1:], &hello) == nil && hello.IsUndialed {
		p.HandleClose(nil)
	} else {
		p.Inbound.HandleFrame(frame)
	}
}

func TestUndialedMemberGetsPongFromOldRelease(t *testing.T) {
	world, pongCount := simulated.NewWorld(1), 0
	dialer, acceptor := newTestNetwork(world, "a", 1), newTestNetwork(world, "b", 1)
	dialer.OnPong = func(string, Announcement) { pongCount++ }
	acceptor.Loop.(*simulated.Loop).Listen(event.ServicePeer, func(conn event.Conn, remote event.Peer) event.Handler {
		return oldReleaseInbound{&Inbound{network: acceptor, Conn: conn, name: remote.Name}}
	})
	for range 2 {
		dialer.Loop.Post(dialer.UpdatePeers)
		world.Run(time.Second)
	}
	if pongCount == 0 {
		t.Error("two dials received no pong")
	}
}

func TestMachineOfOtherStoreWithMembersNameIsToldOfServing(t *testing.T) {
	for _, isUndialed := range []bool{false, true} {
		world, servingCount := simulated.NewWorld(1), 0
		connectNetworks(world, newTestNetwork(world, "a", 2), newTestNetwork(world, "b", 2))
		replaced := newTestNetwork(world, "a", 1)
		replaced.SupportsDuplicates = func() bool { return isUndialed }
		replaced.OnServing = func(string) { servingCount++ }
		replaced.Loop.Post(replaced.UpdatePeers)
		world.Run(time.Second)
		if servingCount == 0 {
			t.Errorf("isUndialed=%t: the replaced machine received no FrameServing", isUndialed)
		}
	}
}

func TestAcceptedPeerWithForcedStoreIsNotToldOfServing(t *testing.T) {
	for generation, expected := range []bool{true, false} {
		world, isTold := simulated.NewWorld(1), false
		peer := newTestNetwork(world, "a", 1)
		peer.BuildAnnouncement = func() *Announcement { return &Announcement{Store: 1, Generation: uint64(generation)} }
		peer.OnServing = func(string) { isTold = true }
		connectNetworks(world, peer, newTestNetwork(world, "b", 2))
		if isTold != expected {
			t.Errorf("the receipt of FrameServing at generation %d is %t, expected %t", generation, isTold, expected)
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
