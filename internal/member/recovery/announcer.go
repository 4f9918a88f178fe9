package recovery

import (
	"slices"
	"strings"

	"holloway.example/rootcast/internal/member/apply"
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/datadir"
	"holloway.example/rootcast/internal/member/membership"
	"holloway.example/rootcast/internal/member/peernet"
	"holloway.example/rootcast/internal/member/recovery/rejoin"
	"holloway.example/rootcast/internal/model/kv"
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
	// onCurrentStore follows each pong in which a confirmed voter announces another store as current.
	onCurrentStore func(voter string, other storeHint)
	// onRunningStore follows each announcement of a voter whose store has this member as a voter, and is current or has other members.
	onRunningStore func(voter string, other storeHint)
	// onListingStore follows each announcement while most voters of another store list this member.
	onListingStore   func(other storeHint)
	getMinGeneration func() uint64

	known peernet.View
	hints storeHints
	// hintStore is the store that an unconfirmed known.Set was announced for. It is 0 for the cluster file's.
	hintStore kv.StoreID
	// servedStore is the last store that this process has served while it knew a leader.
	servedStore kv.StoreID
	// memberNames holds the names of the last confirmed known.Set, separated by spaces.
	memberNames string
	// epoch is the highest recovery epoch that any member of this store is known to have reserved.
	epoch uint64
	// ownAddresses holds the addresses at which a peer has reached this process. Its cluster file may spell them differently.
	ownAddresses map[string]bool
}

// holdsCurrentStore tells a store that is in use from the disk of a trial, or of an interrupted restore or forced recovery.
// No command can check which machines a bootstrap omits, so this is what stops them. But a bootstrapped sole voter is one machine's mistake, and stops none.
func (a *announcer) holdsCurrentStore() bool {
	durable := &a.disk.Durable
	hasReplacedOthers := durable.Store == a.servedStore && (durable.OriginTerm > 0 || a.known.CountVoters() > 1)
	return durable.HasLog() && (durable.Generation == a.Config.StoreGeneration || hasReplacedOthers)
}

func (a *announcer) buildAnnouncement() *peernet.Announcement {
	message := &peernet.Announcement{Store: a.known.Self.Store, Epoch: a.epoch}
	if a.disk.Durable.Store == message.Store {
		message.Generation, message.IsCurrent = a.disk.Durable.Generation, a.holdsCurrentStore()
	}
	if a.known.IsConfirmed {
		message.Members = a.known.Encode()
	}
	if a.applied.Snapshot.Store == a.known.Self.Store {
		message.AppliedIndex = a.applied.Snapshot.Index
	}
	return message
}

// handleAnnouncement handles the body of a ping or a pong. It may remove any peer, the sender included.
func (a *announcer) handleAnnouncement(sender string, kind peernet.FrameType, body []byte) (message peernet.Announcement, err error) {
	if a.Phase >= base.PhaseClosing {
		return message, nil
	}
	var members membership.Set
	err = a.network.Codec.Parse(body, &message)
	if err == nil && len(message.Members) > 0 {
		members, err = membership.Decode(message.Members)
	}
	if err == nil && kind == peernet.FramePing {
		a.learnOwnAddress(members.FindName(a.Config.Name).Address)
	}
	delete(a.hints, sender)
	switch {
	case err != nil || message.Store == 0:
	case message.Store == a.known.Self.Store:
		a.learnEpoch(message.Epoch)
		a.onEpoch()
		a.learnMembership(members)
	default:
		other := storeHint{store: message.Store, generation: message.Generation, members: members, tick: a.TickCount}
		a.hints.removeExpired(a.TickCount)
		a.hints[sender] = other
		// Any machine can dial, and a learner is added whatever it holds.
		if message.IsCurrent && kind == peernet.FramePong && a.known.IsConfirmed && a.known.FindName(sender).IsVoter {
			a.onCurrentStore(sender, other)
		}
		if members.FindName(sender).IsVoter && members.FindName(a.Config.Name).IsVoter && (message.IsCurrent || a.Config.FindPeer(sender).Name == "") {
			a.onRunningStore(sender, other)
		}
		a.followBestHint()
	}
	return message, err
}

func (a *announcer) followBestHint() {
	switch best := a.hints.findBest(a.Config.Members, a.getMinGeneration()); {
	case best.store == 0:
	case a.acceptsHint(best) && (best.store != a.hintStore || best.members.Version > a.known.Version):
		a.known.Set, a.hintStore = best.members, best.store
		a.updateIdentity()
		a.onMembers()
	case a.findOwnID(best.members) != 0 && a.hints.isHeldByMajority(best):
		a.onListingStore(best)
	}
}

// learnOwnAddress records the address that the membership in a ping lists for this member, and that its sender has therefore dialed.
func (a *announcer) learnOwnAddress(address string) {
	a.ownAddresses[address] = true
	hasNoIdentity := a.known.Self.RaftID == 0 && (a.known.Self.Store == 0 || a.disk.Durable.IsProvisional())
	if hasNoIdentity && !a.disk.IsBusy && a.findOwnID(a.known.Set) != 0 {
		a.updateIdentity()
		a.onMembers()
	}
}

// findOwnID returns this member's Raft ID in members, or 0.
// A machine that was replaced under the same name must not take its successor's ID.
func (a *announcer) findOwnID(members membership.Set) uint64 {
	self := members.FindName(a.Config.Name)
	if self.Address != "" && self.Address != a.Config.FindPeer(a.Config.Name).Address && !a.ownAddresses[self.Address] {
		return 0
	}
	return self.RaftID
}

// acceptsHint reports whether the member has only a guess of its peers, which hint can improve:
// its disk is empty or provisional, or its log is empty and hint has a higher generation.
func (a *announcer) acceptsHint(hint storeHint) bool {
	return !a.disk.IsBusy && (a.known.Self.Store == 0 ||
		!a.known.IsConfirmed && (a.disk.Durable.IsProvisional() || hint.generation > a.disk.Durable.Generation))
}

func (a *announcer) learnEpoch(epoch uint64) {
	if epoch > a.epoch {
		a.epoch = epoch
		a.network.BroadcastAnnouncement()
	}
}

func (a *announcer) learnRecoveries(recoveries rejoin.RecoveryEpochs) {
	merged := a.known.Recoveries.MergeEpochs(recoveries, func(raftID uint64) bool {
		return !a.known.IsConfirmed || a.known.FindID(raftID).RaftID != 0
	})
	if merged != a.known.Recoveries {
		a.known.Recoveries = merged
		a.network.BroadcastRecoveries()
	}
}

// learnMembership adopts a committed membership of this member's store, unless it is empty or not newer.
func (a *announcer) learnMembership(members membership.Set) {
	if members.List == nil || a.known.IsConfirmed && members.Version <= a.known.Version {
		return
	}
	members.Denials = nil // They can be too large for pings, so they travel only in the log.
	a.known.Set, a.known.IsConfirmed = members, true
	a.memberNames = strings.Join(members.ListNames(slices.Concat(members.ListVoters(), members.ListLearners())), " ")
	a.Logger.Info("using a membership", "version", members.Version,
		"voters", members.ListNames(members.ListVoters()), "learners", members.ListNames(members.ListLearners()),
		"spares", members.ListNames(members.ListSpares()))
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
		a.known.IsConfirmed, a.hintStore, a.epoch, a.known.Recoveries = false, 0, 0, rejoin.RecoveryEpochs{}
		clear(a.hints)
	}
	if next.Store == 0 || a.disk.Durable.IsProvisional() {
		next.RaftID = a.findOwnID(a.known.Set)
	} else if next.Store != a.known.Self.Store {
		next.RaftID = a.disk.Store.Identity().RaftID
	}
	if next != a.known.Self {
		a.known.Self = next
		a.network.CloseConnections()
	}
	a.epoch = max(a.epoch, a.disk.Durable.Epoch)
	a.learnRecoveries(a.disk.Durable.Recoveries)
	a.network.UpdatePeers()
}
