package member

import (
	"slices"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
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
	membership
	// isConfirmed means that membership is of this member's store. Otherwise it only says whom to ask.
	isConfirmed bool
	// hintRank orders the announcements that a member with an empty disk has used. It is zero for the cluster file.
	hintRank [2]uint64
	// epoch is the highest recovery epoch that any member of this store is known to have reserved.
	epoch uint64
}

type announcement struct {
	store             kv.StoreID
	generation, epoch uint64
	members           []byte // empty unless confirmed
	appliedIndex      uint64
}

// Code implements wire.Layout.
func (m *announcement) Code(c *wire.Codec) {
	wire.Uint(c, &m.store)
	c.Uint64(&m.generation)
	c.Uint64(&m.epoch)
	c.Bytes(&m.members)
	c.Uint64(&m.appliedIndex)
}

// encodeAnnouncement returns a ping or a pong, which is valid until the next use of the codec.
func (r *Replica) encodeAnnouncement(kind frameType) []byte {
	message := announcement{store: r.identity.store, generation: r.durable.Generation, epoch: r.known.epoch}
	if r.known.isConfirmed {
		message.members = r.known.encode()
	}
	if r.applied.snapshot.Store == r.identity.store {
		message.appliedIndex = r.applied.snapshot.Index
	}
	return r.codec.encode(kind, &message)
}

func (r *Replica) broadcastAnnouncement() {
	frame := r.encodeAnnouncement(framePing)
	for _, peer := range r.peers {
		peer.control.send(frame)
		peer.bulk.send(frame)
	}
}

// handleAnnouncement handles the body of a ping or a pong. It may remove any peer, the sender included.
func (r *Replica) handleAnnouncement(body []byte) (message announcement, err error) {
	if len(body) == 0 || r.phase >= phaseClosing {
		return message, nil
	}
	var members membership
	err = r.codec.Parse(body, &message)
	if err == nil && len(message.members) > 0 {
		members, err = decodeMembership(message.members)
	}
	switch rank := [2]uint64{message.generation + 1, members.version}; {
	case err != nil || message.store == 0:
	case message.store == r.identity.store:
		r.learnEpoch(message.epoch)
		r.reserveKnownEpoch()
		r.learnMembership(members)
	case r.acceptsHint(message) && members.list != nil && slices.Compare(rank[:], r.known.hintRank[:]) > 0:
		r.known.membership, r.known.hintRank = members, rank
		r.updateIdentity()
		r.updateRecoveryMembers()
	}
	return message, err
}

// acceptsHint reports whether the member has only a guess of its peers, which the sender of message can improve:
// its disk is empty or provisional, or its log is empty and a forced recovery has replaced its store.
func (r *Replica) acceptsHint(message announcement) bool {
	return !r.isDiskBusy && (r.identity.store == 0 ||
		!r.known.isConfirmed && (r.durable.IsProvisional() || message.generation > r.durable.Generation))
}

func (r *Replica) learnEpoch(epoch uint64) {
	if epoch > r.known.epoch {
		r.known.epoch = epoch
		r.broadcastAnnouncement()
	}
}

// reserveKnownEpoch queues the write of the known epoch, ahead of any later write of Raft's.
func (r *Replica) reserveKnownEpoch() {
	if r.known.epoch > r.durable.Epoch && r.canCallRecovery() {
		r.performOutput(r.recovery.ObserveEpoch(r.known.epoch), nil)
	}
}

// learnMembership adopts a committed membership of this member's store, unless it is empty or not newer.
func (r *Replica) learnMembership(members membership) {
	if members.list == nil || r.known.isConfirmed && members.version <= r.known.version {
		return
	}
	r.known.membership, r.known.isConfirmed = members, true
	r.logger.Info("using a membership", "version", members.version,
		"voters", members.listNames(members.listVoters()), "learners", members.listNames(members.listLearners()))
	if r.durable.IsProvisional() && !r.isDiskBusy {
		r.updateIdentity()
	} else {
		r.updatePeers()
	}
	r.updateRecoveryMembers()
	r.broadcastAnnouncement()
}

func (r *Replica) updateRecoveryMembers() {
	if r.recovery != nil {
		r.recovery.SetMembers(r.identity.raftID, r.known.listVoters(), r.known.listLearners())
	}
}

// updateIdentity follows a change of the store or of the Raft ID. An empty or provisional disk takes its ID
// from the known membership. Each connection carries both values, so a change closes them all.
func (r *Replica) updateIdentity() {
	next := identity{store: r.durable.Store, raftID: r.identity.raftID}
	if next.store != r.identity.store {
		r.known = knownMembership{membership: r.known.membership}
	}
	if next.store == 0 || r.durable.IsProvisional() {
		self := r.known.findName(r.config.Name)
		// A machine that was replaced under the same name must not take its successor's ID.
		if next.raftID = self.raftID; self.address != "" && self.address != r.config.findPeer(r.config.Name).Address {
			next.raftID = 0
		}
	} else if next.store != r.identity.store {
		next.raftID = r.store.Identity().RaftID
	}
	if next != r.identity {
		r.identity = next
		for _, peer := range r.peers {
			peer.close()
		}
	}
	r.known.epoch = max(r.known.epoch, r.durable.Epoch)
	r.updatePeers()
}

func (r *Replica) isMember() bool { return r.known.findID(r.identity.raftID).name == r.config.Name }

// isRemoved reports whether the data directory belongs to a former member.
func (r *Replica) isRemoved() bool {
	return r.known.isConfirmed && r.identity.raftID < r.known.nextID && !r.isMember()
}

// tickMembership takes a removed member out of service. It still answers pings, because a
// remaining member may have to learn from it that the removal was committed.
func (r *Replica) tickMembership() {
	if r.isMember() {
		return
	}
	shouldLog := r.tickCount%nonMemberLogTicks == retryTicks
	if r.isRemoved() && r.recovery != nil {
		shouldLog = true
		r.releaseStore()
	}
	switch self := r.known.findName(r.config.Name); {
	case !shouldLog:
	case r.isRemoved():
		r.logger.Error("this member was removed, and serves nothing; stop it, and empty its data directory before it is added again")
	case self.raftID != 0 && r.identity.store == 0:
		r.logger.Warn("the commit group has a member of this name at another address; remove that member, and add this one",
			"member_address", self.address, "own_address", r.config.findPeer(r.config.Name).Address)
	default:
		r.logger.Warn(`this node is not a member yet; run "rootcast member add"`)
	}
}
