package member

import (
	"slices"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/membership"
	"holloway.example/rootcast/internal/member/peernet"
)

// This file keeps Replica.known, the newest membership that the member knows to be committed. It decides
// who the peers are and whom a recovery polls. Raft uses consensus.members, which the log has reached.
//
// Every ping and pong carries an announcement. A ping opens each connection, follows each change, and
// precedes each recovery message. So a member has handled its sender's membership and epoch before
// it handles any other message, which package rejoin requires. The first release ignores announcements.

// nonMemberLogTicks separates the log messages of a process that is not a member.
const nonMemberLogTicks = 200

// knownMembership belongs to the loop.
type knownMembership struct {
	peernet.View
	// hintRank orders the announcements that a member with an empty disk has used. It is zero for the cluster file.
	hintRank [2]uint64
	// epoch is the highest recovery epoch that any member of this store is known to have reserved.
	epoch uint64
}

func (r *Replica) buildAnnouncement() *peernet.Announcement {
	message := &peernet.Announcement{Store: r.known.Self.Store, Generation: r.disk.Durable.Generation, Epoch: r.known.epoch}
	if r.known.IsConfirmed {
		message.Members = r.known.Encode()
	}
	if r.applied.Snapshot.Store == r.known.Self.Store {
		message.AppliedIndex = r.applied.Snapshot.Index
	}
	return message
}

// handleAnnouncement handles the body of a ping or a pong. It may remove any peer, the sender included.
func (r *Replica) handleAnnouncement(body []byte) (message peernet.Announcement, err error) {
	if r.env.Phase >= base.PhaseClosing {
		return message, nil
	}
	var members membership.Set
	err = r.network.Codec.Parse(body, &message)
	if err == nil && len(message.Members) > 0 {
		members, err = membership.Decode(message.Members)
	}
	switch rank := [2]uint64{message.Generation + 1, members.Version}; {
	case err != nil || message.Store == 0:
	case message.Store == r.known.Self.Store:
		r.learnEpoch(message.Epoch)
		r.reserveKnownEpoch()
		r.learnMembership(members)
	case r.acceptsHint(message) && members.List != nil && slices.Compare(rank[:], r.known.hintRank[:]) > 0:
		r.known.Set, r.known.hintRank = members, rank
		r.updateIdentity()
		r.updateRecoveryMembers()
	}
	return message, err
}

// acceptsHint reports whether the member has only a guess of its peers, which the sender of message can improve:
// its disk is empty or provisional, or its log is empty and a forced recovery has replaced its store.
func (r *Replica) acceptsHint(message peernet.Announcement) bool {
	return !r.disk.IsBusy && (r.known.Self.Store == 0 ||
		!r.known.IsConfirmed && (r.disk.Durable.IsProvisional() || message.Generation > r.disk.Durable.Generation))
}

func (r *Replica) learnEpoch(epoch uint64) {
	if epoch > r.known.epoch {
		r.known.epoch = epoch
		r.network.BroadcastAnnouncement()
	}
}

// reserveKnownEpoch queues the write of the known epoch, ahead of any later write of Raft's.
func (r *Replica) reserveKnownEpoch() {
	if r.known.epoch > r.disk.Durable.Epoch && r.canCallRecovery() {
		r.performOutput(r.recovery.ObserveEpoch(r.known.epoch), nil)
	}
}

// learnMembership adopts a committed membership of this member's store, unless it is empty or not newer.
func (r *Replica) learnMembership(members membership.Set) {
	if members.List == nil || r.known.IsConfirmed && members.Version <= r.known.Version {
		return
	}
	r.known.Set, r.known.IsConfirmed = members, true
	r.env.Logger.Info("using a membership", "version", members.Version,
		"voters", members.ListNames(members.ListVoters()), "learners", members.ListNames(members.ListLearners()))
	if r.disk.Durable.IsProvisional() && !r.disk.IsBusy {
		r.updateIdentity()
	} else {
		r.network.UpdatePeers()
	}
	r.updateRecoveryMembers()
	r.network.BroadcastAnnouncement()
}

func (r *Replica) updateRecoveryMembers() {
	if r.recovery != nil {
		r.recovery.SetMembers(r.known.Self.RaftID, r.known.ListVoters(), r.known.ListLearners())
	}
}

// updateIdentity follows a change of the store or of the Raft ID. An empty or provisional disk takes its ID
// from the known membership. Each connection carries both values, so a change closes them all.
func (r *Replica) updateIdentity() {
	next := peernet.Identity{Store: r.disk.Durable.Store, RaftID: r.known.Self.RaftID}
	if next.Store != r.known.Self.Store {
		r.known = knownMembership{View: peernet.View{Set: r.known.Set, Name: r.known.Name, Self: r.known.Self}}
	}
	if next.Store == 0 || r.disk.Durable.IsProvisional() {
		self := r.known.FindName(r.env.Config.Name)
		// A machine that was replaced under the same name must not take its successor's ID.
		if next.RaftID = self.RaftID; self.Address != "" && self.Address != r.env.Config.FindPeer(r.env.Config.Name).Address {
			next.RaftID = 0
		}
	} else if next.Store != r.known.Self.Store {
		next.RaftID = r.disk.Store.Identity().RaftID
	}
	if next != r.known.Self {
		r.known.Self = next
		r.network.CloseConnections()
	}
	r.known.epoch = max(r.known.epoch, r.disk.Durable.Epoch)
	r.network.UpdatePeers()
}

// tickMembership takes a removed member out of service. It still answers pings, because a
// remaining member may have to learn from it that the removal was committed.
func (r *Replica) tickMembership() {
	if r.known.IsMember() {
		return
	}
	shouldLog := r.env.TickCount%nonMemberLogTicks == base.RetryTicks
	if r.known.IsRemoved() && r.recovery != nil {
		shouldLog = true
		r.releaseStore()
	}
	switch self := r.known.FindName(r.env.Config.Name); {
	case !shouldLog:
	case r.known.IsRemoved():
		r.env.Logger.Error("this member was removed, and serves nothing; stop it, and empty its data directory before it is added again")
	case self.RaftID != 0 && r.known.Self.Store == 0:
		r.env.Logger.Warn("the commit group has a member of this name at another address; remove that member, and add this one",
			"member_address", self.Address, "own_address", r.env.Config.FindPeer(r.env.Config.Name).Address)
	default:
		r.env.Logger.Warn(`this node is not a member yet; run "rootcast member add"`)
	}
}
