package peernet

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/event/simulated"
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/membership"
)

func TestNetworkRoutesFramesOnlyFromKnownMembers(t *testing.T) {
	world, peers := simulated.NewWorld(1), []base.Peer{{Name: "a", Address: "a"}, {Name: "b", Address: "b"}}
	var receivedIndexes []uint64
	startNetwork := func(name string) *Network {
		loop, members := world.NewProcess(event.Peer{Role: event.RoleMember, Name: name}).NewLoop(), membership.New(peers)
		n := &Network{
			Env:                &base.Env{Config: base.Config{Name: name, Members: peers}, Loop: loop, Logger: slog.New(slog.DiscardHandler), Phase: base.PhaseRunning},
			Known:              &View{Set: members, Name: name, Self: Identity{RaftID: members.FindName(name).RaftID}},
			BuildAnnouncement:  func() *Announcement { return new(Announcement) },
			HandleAnnouncement: func(string, FrameType, []byte) (Announcement, error) { return Announcement{}, nil },
			SupportsDuplicates: func() bool { return true },
			OnPing:             func(*Inbound) {}, OnPong: func(string, Announcement) {},
		}
		n.Handlers[FrameReport] = NewHandler(func(_ *Inbound, message *Freshness) { receivedIndexes = append(receivedIndexes, message.CommitIndex) })
		loop.Listen(event.ServicePeer, n.Accept)
		loop.Post(n.UpdatePeers)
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
