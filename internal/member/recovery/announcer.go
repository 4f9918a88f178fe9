package recovery

import (
	"slices"

	"holloway.example/rootcast/internal/member/apply"
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/datadir"
	"holloway.example/rootcast/internal/member/membership"
	"holloway.example/rootcast/internal/member/peernet"
)

// announcer keeps known, the newest membership that the member knows to be committed. That decides who
// the peers are and whom a recovery polls. Raft uses raftnode.Node.Members, which the log has reached.
//
// Every ping and pong carries an announcement. A ping opens each connection, follows each change, and
// precedes each recovery message. So a member has handled its sender's membership and epoch before
// it handles any other message, which package rejoin requires.
type announcer struct {
	*base.Env
	network *peernet.Network
	disk    *datadir.Directory
	applied *apply.State
	// onEpoch follows each announcement of an epoch, and onMembers each change of known.Set.
	onEpoch, onMembers func()

	known peernet.View
	// hintRank orders the announcements that a member with an empty disk has used. It is zero for the cluster file.
	hintRank [2]uint64
	// epoch is the highest recovery epoch that any member of this store is known to have reserved.
	epoch uint64
}

func (a *announcer) buildAnnouncement() *peernet.Announcement {
	message := &peernet.Announcement{Store: a.known.Self.Store, Generation: a.disk.Durable.Generation, Epoch: a.epoch}
	if a.known.IsConfirmed {
		message.Members = a.known.Encode()
	}
	if a.applied.Snapshot.Store == a.known.Self.Store {
		message.AppliedIndex = a.applied.Snapshot.Index
	}
	return message
}

// handleAnnouncement handles the body of a ping or a pong. It may remove any peer, the sender included.
func (a *announcer) handleAnnouncement(body []byte) (message peernet.Announcement, err error) {
	if a.Phase >= base.PhaseClosing {
		return message, nil
	}
	var members membership.Set
	err = a.network.Codec.Parse(body, &message)
	if err == nil && len(message.Members) > 0 {
		members, err = membership.Decode(message.Members)
	}
	switch rank := [2]uint64{message.Generation + 1, members.Version}; {
	case err != nil || message.Store == 0:
	case message.Store == a.known.Self.Store:
		a.learnEpoch(message.Epoch)
		a.onEpoch()
		a.learnMembership(members)
	case a.acceptsHint(message) && members.List != nil && slices.Compare(rank[:], a.hintRank[:]) > 0:
		a.known.Set, a.hintRank = members, rank
		a.updateIdentity()
		a.onMembers()
	}
	return message, err
}

// acceptsHint reports whether the member has only a guess of its peers, which the sender of message can improve:
// its disk is empty or provisional, or its log is empty and a forced recovery has replaced its store.
func (a *announcer) acceptsHint(message peernet.Announcement) bool {
	return !a.disk.IsBusy && (a.known.Self.Store == 0 ||
		!a.known.IsConfirmed && (a.disk.Durable.IsProvisional() || message.Generation > a.disk.Durable.Generation))
}

func (a *announcer) learnEpoch(epoch uint64) {
	if epoch > a.epoch {
		a.epoch = epoch
		a.network.BroadcastAnnouncement()
	}
}

// learnMembership adopts a committed membership of this member's store, unless it is empty or not newer.
func (a *announcer) learnMembership(members membership.Set) {
	if members.List == nil || a.known.IsConfirmed && members.Version <= a.known.Version {
		return
	}
	a.known.Set, a.known.IsConfirmed = members, true
	a.Logger.Info("using a membership", "version", members.Version,
		"voters", members.ListNames(members.ListVoters()), "learners", members.ListNames(members.ListLearners()))
	if a.disk.Durable.IsProvisional() && !a.disk.IsBusy {
		a.updateIdentity()
	} else {
		a.network.UpdatePeers()
	}
	a.onMembers()
	a.network.BroadcastAnnouncement()
}

// updateIdentity follows a change of the store or of the Raft ID. An empty or provisional disk takes its ID
// from the known membership. Each connection carries both values, so a change closes them all.
func (a *announcer) updateIdentity() {
	next := peernet.Identity{Store: a.disk.Durable.Store, RaftID: a.known.Self.RaftID}
	if next.Store != a.known.Self.Store {
		a.known.IsConfirmed, a.hintRank, a.epoch = false, [2]uint64{}, 0
	}
	if next.Store == 0 || a.disk.Durable.IsProvisional() {
		self := a.known.FindName(a.Config.Name)
		next.RaftID = self.RaftID
		// A machine that was replaced under the same name must not take its successor's ID.
		if self.Address != "" && self.Address != a.Config.FindPeer(a.Config.Name).Address {
			next.RaftID = 0
		}
	} else if next.Store != a.known.Self.Store {
		next.RaftID = a.disk.Store.Identity().RaftID
	}
	if next != a.known.Self {
		a.known.Self = next
		a.network.CloseConnections()
	}
	a.epoch = max(a.epoch, a.disk.Durable.Epoch)
	a.network.UpdatePeers()
}
