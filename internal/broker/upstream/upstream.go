// Package upstream holds a broker's links: to the parent that it chooses, to the leader, and to the
// alternatives on which it hedges late requests. It knows no cache and no client.
package upstream

import (
	"cmp"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"holloway.example/rootcast/internal/broker/role"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/flow"
	"holloway.example/rootcast/internal/platform/transport"
	"holloway.example/rootcast/internal/server"
)

// Config holds the fields of broker.Config that have the same names.
type Config struct {
	Parents                  []event.Endpoint
	StoreGeneration          uint64
	Name                     string
	DialAddresses            map[string]string
	Roster                   *wire.Roster
	Role                     role.Role
	MemberChildCount         int
	SiblingCount             int
	AnnounceDelay, LinkDelay transport.Delay
	FilterAnnouncements      bool
	FilterGrants             bool
	Random                   *rand.Rand
	Logger                   *slog.Logger

	// formerMemberCount elements at the end of Parents are not in the roster. Only applyRoster sets it.
	formerMemberCount int
}

// Callbacks receives what the parent sends without a request.
type Callbacks struct {
	// AdoptParent is called when a link has become the parent. isFaster is set if it was dialed for its latency.
	AdoptParent func(welcome *wire.Welcome, details HeadDetails, isFaster bool)
	// ApplyAnnouncement must not retain announce.
	ApplyAnnouncement func(announce *wire.Announce, details HeadDetails)
	// AdoptRoster receives all that the broker has learned, whenever that changes.
	AdoptRoster func(*wire.Roster)
	// SetCommitsPaused reports whether an electionPause is in effect.
	SetCommitsPaused func(isPaused bool)
	AnswerQuery      QueryHandler
}

// LinkCounters holds totals since the broker started.
type LinkCounters struct {
	// Hedges counts the requests that were repeated on a standby link, and WonHedges those that it answered first.
	Hedges, WonHedges uint64
	// SlowParentMoves counts the ParentConnections that replaced a slower parent.
	ParentConnections, SlowParentMoves uint64
	// ParentChanges divides ParentConnections by ParentChangeReason.
	ParentChanges [parentChangeReasonCount]uint64
}

// ParentChangeReason is why a broker adopted a parent.
type ParentChangeReason uint8

const (
	reasonStart ParentChangeReason = iota
	reasonDisconnected
	reasonSilent
	reasonNoQuorum
	reasonSlow
	reasonParentIsLeader
	reasonPreferred
	reasonStoreChanged
	reasonReconfigured
	parentChangeReasonCount
)

func (r ParentChangeReason) String() string {
	return [parentChangeReasonCount]string{
		"start", "disconnected", "silent", "no_quorum", "slow", "parent_is_leader", "preferred", "store_changed", "reconfigured",
	}[r]
}

// classifyParentLoss takes the error with which the link to the parent closed.
func classifyParentLoss(err error) ParentChangeReason {
	switch {
	case errors.Is(err, errSilent):
		return reasonSilent
	case errors.Is(err, errReconfigured):
		return reasonReconfigured
	default:
		return reasonDisconnected
	}
}

// Upstream chooses the broker's parent.
//
// It dials a candidate when the parent is unhealthy, is slower than an alternative, or is not
// the preferred one, and switches only if the candidate turns out better. A broker
// therefore keeps serving eventual reads while no parent has a majority.
type Upstream struct {
	// A fetch for a newer version takes longer than another, so each has its own Hedger.
	FetchHedger, PullHedger, CommitHedger *Hedger
	Burst                                 BurstDetector

	*dialer
	callbacks     Callbacks
	background    *event.BackgroundQueue
	standbys      *standbySet
	announcements announcementQueue
	counters      LinkCounters
	// fileConfig is dialer.config before roster was applied. roster may be nil.
	fileConfig Config
	roster     *wire.Roster
	// acknowledged is of the store of head.
	acknowledged wire.AssignedVersion
	// isFileNewer means that the cluster file's members have changed since the roster's did.
	isFileNewer bool
	// refusedStore is the last store whose refusal was logged.
	refusedStore kv.StoreID

	// parent carries announcements and small requests. To the same server, bulk carries nodes,
	// and upload carries large commits, which would delay the requests for nodes. Each may be nil.
	parent, bulk, upload *Link
	candidates           []*Link // oldest first
	// overdueCandidate, which may be nil, has timed out and stays open until heartbeatTimeout, while the pass continues.
	// Without it, handshakes that all take longer than dialTimeout would all be abandoned for several passes.
	// Beside a healthy parent, it is the link of probeFileMember.
	overdueCandidate *Link
	// faster is the last element of candidates that was dialed for its latency.
	faster *Link
	// leader carries small commits if the parent is a follower. It is dialed no sooner than nextLeaderDial.
	leader         *Link
	nextLeaderDial time.Duration
	// rootless is a link to a server without a root, kept for Status while there is no parent.
	rootless *Link

	// dialCount counts the candidates since the parent was last healthy.
	dialCount    int
	nextDialTime time.Duration
	// nextRebalance is when to dial the preferred parent, if the parent is another.
	nextRebalance time.Duration
	// nextProbeTime and probeCount belong to probeFileMember.
	nextProbeTime time.Duration
	probeCount    int
	// rebalanceCount counts those dials since the parent changed.
	rebalanceCount int
	// returnBackoff delays them after a move to a faster parent.
	returnBackoff flow.Backoff
	outage        outageSearch
	paths         pathMonitor
	// quorumTime is the branch's last known contact with a majority.
	quorumTime time.Duration
	// lastLeaderName is the last leader that a parent named, and formerLeaderName the one before.
	lastLeaderName, formerLeaderName string

	timer         event.Timer
	updateTime    time.Duration // of the last updateLinks
	electionPause electionPause
	lossReason    ParentChangeReason // of the last parent
}

// New returns an Upstream without links. head is the broker's, and background paces the input of the bulk link.
func New(loop event.Loop, config Config, head *server.Head, background *event.BackgroundQueue, callbacks Callbacks) *Upstream {
	u := &Upstream{callbacks: callbacks, background: background, fileConfig: config, roster: config.Roster}
	// A saved roster has no members if those of the cluster file have changed since.
	u.isFileNewer = u.roster != nil && len(u.roster.Members) == 0
	u.dialer = &dialer{loop: loop, config: config.applyRoster(u.roster), head: head, observer: u, answerQuery: callbacks.AnswerQuery}
	u.timer = loop.NewTimer(u.updateLinks)
	u.paths.timer = loop.NewTimer(u.advancePathChecks)
	u.announcements.init(loop, callbacks.ApplyAnnouncement)
	u.standbys = newStandbySet(u.dialer, u.Parent, u.dialFasterParent)
	u.FetchHedger = newHedger(u.standbys, &u.Burst, &u.counters)
	u.FetchHedger.skipsBursts = true
	u.PullHedger = newHedger(u.standbys, &u.Burst, &u.counters)
	u.PullHedger.getPreferredLink = func() *Link {
		if u.config.Role != role.TopRelay {
			return nil
		}
		return u.GetLeaderLink() // The leader has the version of every commit that it has answered.
	}
	u.CommitHedger = newHedger(u.standbys, &u.Burst, &u.counters)
	return u
}

// Start connects to a parent.
func (u *Upstream) Start() { u.updateLinks() }

// Parent returns the link to the parent, or nil.
func (u *Upstream) Parent() *Link { return u.parent }

// ListMembers returns the store's members, as far as the broker knows them.
func (u *Upstream) ListMembers() []event.Endpoint {
	current := u.config.Parents[:len(u.config.Parents)-u.config.formerMemberCount]
	return slices.DeleteFunc(slices.Clone(current), func(parent event.Endpoint) bool { return parent.IsRelay })
}

// GetStatusLink may return nil. Without a parent it returns a server that has no root, since that is when an operator most needs a status.
func (u *Upstream) GetStatusLink() *Link { return cmp.Or(u.parent, u.rootless) }

// HasBulkLink reports whether the result of GetBulkLink has completed its handshake.
func (u *Upstream) HasBulkLink() bool { return u.bulk != nil && u.bulk.isWelcomed }

// GetBulkLink returns the link for large replies, or nil without a parent.
func (u *Upstream) GetBulkLink() *Link {
	if u.bulk == nil && u.parent != nil {
		u.bulk = u.dial(u.parent.parentIndex, bulkLink)
		if paced, isPaced := u.bulk.conn.(event.PacedConn); isPaced {
			paced.PaceLargeInput(u.background)
		}
	}
	return u.bulk
}

// GetUploadLink returns the link for large commits, or nil without a parent.
func (u *Upstream) GetUploadLink() *Link {
	if u.upload == nil && u.parent != nil {
		u.upload = u.dial(u.parent.parentIndex, bulkLink)
	}
	return u.upload
}

// GetLeaderLink returns the link to the leader if it works. Otherwise it returns nil, and may dial.
func (u *Upstream) GetLeaderLink() *Link {
	parent := u.parent
	if u.leader != nil && u.leader.isWelcomed && u.leader.getHealth() <= lagging {
		return u.leader
	}
	if u.leader == nil && parent != nil && parent.leaderName != "" && parent.leaderName != parent.GetParentName() &&
		u.loop.Now() >= u.nextLeaderDial {
		u.nextLeaderDial = u.loop.Now() + dialTimeout
		isLeader := func(endpoint event.Endpoint) bool { return endpoint.Name == parent.leaderName }
		if index := slices.IndexFunc(u.config.Parents, isLeader); index >= 0 {
			u.leader = u.dial(index, leaderLink)
		}
	}
	return nil
}

// GetQuorumAge returns the time since this branch of the tree had contact with a majority.
func (u *Upstream) GetQuorumAge() time.Duration {
	if u.parent.getHealth() <= withoutQuorum {
		return u.parent.quorumAge
	}
	return u.loop.Now() - u.quorumTime
}

// GetFallbackRoot returns the root of the branch's member, if that is behind this broker and has no majority from which to catch up.
func (u *Upstream) GetFallbackRoot() (root wire.Root, exists bool) {
	if l := u.parent; l != nil && l.quorumAge > MaxQuorumAge && l.memberRoot.Version != 0 && l.memberRoot.Version < u.head.Version() {
		return l.memberRoot, true
	}
	return wire.Root{}, false
}

// IsParentLinkSlowerThan implements server.BrokerBackend.
func (u *Upstream) IsParentLinkSlowerThan(limit time.Duration) bool {
	return u.parent != nil && u.parent.isSlowerThan(limit)
}

// GetCounters returns a copy of the counters.
func (u *Upstream) GetCounters() LinkCounters { return u.counters }

// observeVersion takes a version that a commit has returned or the leader has reported, for which the probes of members then ask.
func (u *Upstream) observeVersion(version uint64) {
	u.standbys.newestVersion = max(u.standbys.newestVersion, version)
}

// GetNewestVersion returns the highest version that the broker has heard of.
func (u *Upstream) GetNewestVersion() uint64 { return u.standbys.getNewestVersion() }

// Reconfigure adopts config, except its Roster, and keeps the links to the parents that are still listed.
func (u *Upstream) Reconfigure(config Config) {
	u.isFileNewer = u.isFileNewer || !slices.Equal(config.listMemberNames(), u.fileConfig.listMemberNames())
	u.fileConfig, config = config, config.applyRoster(u.roster)
	u.CloseLinksExcept(config.Parents)
	if !slices.Equal(config.Parents, u.config.Parents) {
		u.standbys.reset(len(config.Parents), errReconfigured)
	}
	for _, l := range u.listLinks() {
		l.parentIndex = slices.Index(config.Parents, u.config.Parents[l.parentIndex])
	}
	u.config = config
	u.dialCount, u.nextDialTime, u.nextRebalance, u.nextProbeTime, u.probeCount = 0, 0, 0, 0, 0
	u.updateLinks()
}

func (u *Upstream) listLinks() []*Link {
	return slices.DeleteFunc(append([]*Link{u.parent, u.bulk, u.upload, u.leader, u.rootless, u.overdueCandidate}, u.candidates...), func(l *Link) bool { return l == nil })
}

// CloseLinksExcept closes the links to other endpoints. The callbacks of their calls can open links, so it repeats.
func (u *Upstream) CloseLinksExcept(endpoints []event.Endpoint) {
	for {
		links := u.listLinks()
		index := slices.IndexFunc(links, func(l *Link) bool { return !slices.Contains(endpoints, u.config.Parents[l.parentIndex]) })
		if index < 0 {
			return
		}
		links[index].close(errReconfigured)
	}
}
