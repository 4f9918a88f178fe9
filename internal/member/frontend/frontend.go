// Package frontend serves brokers from a member's applied state, and turns their requests into proposals.
package frontend

import (
	"encoding/json"
	"math/rand/v2"
	"time"

	"holloway.example/rootcast/internal/member"
	"holloway.example/rootcast/internal/member/apply"
	"holloway.example/rootcast/internal/member/pinshare"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/server"
	"holloway.example/rootcast/internal/state/statemachine"
)

// maxKeptItemBytes bounds the buffer that a frontend keeps between lookups.
const maxKeptItemBytes = 1 << 20

// Frontend serves some of a member's connections from its applied state. Snapshots
// are immutable, so frontends read in parallel without locks. A Frontend is a
// server.Backend, and its loop owns all of its state.
type Frontend struct {
	loop    event.Loop
	replica *member.Replica
	server  *server.Server

	health member.Health
	// applied is the newest snapshot. It is zero before the first update.
	applied statemachine.Snapshot
	// changes describes the update that led to applied.
	changes wire.Changes
	calls   callTable
	updates updateQueue
	// itemData backs the items of the last LookupKeys.
	itemData []byte
	// commitReply is valid only during the callback that receives it.
	commitReply wire.CommitReply

	inspections  inspectionQueue
	replays      replayQueue
	pendingHolds map[uint64]pendingHold // by version
	// justPinned is set while Pin answers, since the history may have evicted that pin already.
	justPinned pinnedTree
}

var (
	_ apply.ResultObserver  = (*Frontend)(nil)
	_ apply.TreeHolder      = (*Frontend)(nil)
	_ server.FetchForwarder = (*Frontend)(nil)
	_ server.PinReleaser    = (*Frontend)(nil)
)

// New returns a frontend that follows replica. Call it before Replica.Start.
func New(loop event.Loop, replica *member.Replica, options server.Options, random *rand.Rand) *Frontend {
	s := &Frontend{loop: loop, replica: replica, replays: replayQueue{loop: loop, getHistory: replica.History}, pendingHolds: map[uint64]pendingHold{}}
	s.server = server.New(loop, s, options)
	s.calls.init(loop, replica, random)
	s.updates.init(loop, s.handleUpdate, s.needsEveryUpdate)
	replica.Subscribe(s)
	replica.SetFetchAnswerer(answerForwardedFetch)
	return s
}

// Accept implements event.Acceptor for event.ServiceStore.
func (s *Frontend) Accept(conn event.Conn, peer event.Peer) event.Handler {
	return connection{s.server.Accept(conn, peer), &s.updates}
}

// connection brings the frontend up to date before each request.
type connection struct {
	event.Handler
	updates *updateQueue
}

func (c connection) HandleFrame(frame []byte) {
	c.updates.drainOncePerBatch()
	c.Handler.HandleFrame(frame)
}

// HandlePartialFrame implements event.PartialFrameHandler.
func (c connection) HandlePartialFrame(byteCount, missingBytes int) {
	c.Handler.(event.PartialFrameHandler).HandlePartialFrame(byteCount, missingBytes)
}

// Applied implements member.Observer.
func (s *Frontend) Applied(update *statemachine.Update) { s.updates.add(update) }

// ReleaseTree implements apply.TreeHolder.
func (s *Frontend) ReleaseTree(empty *statemachine.Update) { s.updates.add(empty) }

func (s *Frontend) handleUpdate(update *statemachine.Update) {
	previousTree := s.applied.Tree
	s.applied = update.Snapshot
	// A replica that was reset may replay from an older version, which a server must never serve after a newer one.
	if update.IsReset && update.Version < s.server.Version() {
		s.server.SetStore(0, server.Snapshot{}, 0)
	}
	from := update.PreviousVersion
	if update.IsReset {
		from = update.Version
	}
	server.DescribeChanges(&s.changes, update.Store, from, update.Version, update.KeyFingerprints, update.Prefixes)
	s.server.Head.Timelines = update.Timelines
	s.server.SetPolicy(update.Policy)
	s.publishHead()
	s.server.PublishChanges(&server.Transition{
		From: from, To: update.Version, Before: previousTree, After: update.Tree, Keys: update.Keys, Prefixes: update.Prefixes,
	})
	s.calls.handleUpdate(update)
}

// needsEveryUpdate reports whether something waits for an update that its commands' tags do not identify.
func (s *Frontend) needsEveryUpdate() bool {
	return s.server.HasVersionWaiters() || s.server.HasWatches() || len(s.calls.indexWaiters) > 0 || len(s.calls.keyWaiters) > 0
}

// HealthChanged implements member.Observer.
func (s *Frontend) HealthChanged(health member.Health) {
	s.loop.Post(func() {
		s.updates.drainOncePerBatch()
		previous := s.health
		s.health, s.server.Head.Succession = health, health.Succession
		s.server.SetRoster(health.Roster)
		if health.LossCount != previous.LossCount || health.IsServing != previous.IsServing {
			s.calls.failProposals(noDeadline, "the leader changed")
			s.publishHead()
		}
		if health.LeaderName != previous.LeaderName {
			s.server.AnnounceQuorum()
		}
	})
}

// publishHead serves a store only once its ID is final, because a token of a replaced ID would be invalid.
func (s *Frontend) publishHead() {
	switch {
	case !s.health.IsServing || s.applied.Index <= member.BootstrapIndex:
		if s.server.Store() != 0 {
			s.server.SetStore(0, server.Snapshot{}, 0)
		}
	case s.applied.Store != s.server.Store():
		s.server.SetStore(s.applied.Store, newSnapshot(s.applied.Version, s.applied.Tree), s.applied.Index)
	default:
		s.server.Advance(newSnapshot(s.applied.Version, s.applied.Tree), s.applied.Index, &s.changes)
	}
}

func newSnapshot(version uint64, content tree.Tree) server.Snapshot {
	return server.Snapshot{Root: wire.Root{Version: version, Hash: content.Root()}, View: content.View()}
}

// DescribeQuorum implements server.Backend.
func (s *Frontend) DescribeQuorum() (time.Duration, string) {
	return s.health.QuorumAge, s.health.LeaderName
}

// LookupKeys implements server.Backend.
func (s *Frontend) LookupKeys(keys [][]byte, items []kv.Item, missing []int) []int {
	if cap(s.itemData) > maxKeptItemBytes {
		s.itemData = nil
	}
	s.itemData = s.applied.Tree.GetMany(keys, items, s.itemData[:0])
	s.replica.Counters().ReadKeys.Add(uint64(len(keys)))
	return missing
}

// ForwardFetch implements server.FetchForwarder.
func (s *Frontend) ForwardFetch(message *wire.Fetch, cause error, done func(*server.ForwardedReply, error)) {
	s.replica.ForwardFetch(message, cause, func(reply *pinshare.Reply, err error) {
		s.loop.Post(func() { done((*server.ForwardedReply)(reply), err) })
	})
}

func answerForwardedFetch(message *wire.Fetch, content tree.Tree) (pinshare.Reply, error) {
	reply, err := server.AnswerForwardedFetch(message, content)
	return pinshare.Reply(reply), err
}

// CountFetch implements server.Backend.
func (s *Frontend) CountFetch(nodeCount int) {
	counters := s.replica.Counters()
	counters.FetchRequests.Add(1)
	counters.FetchedNodes.Add(uint64(nodeCount))
}

// CollectStatus implements server.Backend.
func (s *Frontend) CollectStatus(_ *wire.Status, done func(*wire.StatusReply, error)) {
	s.replica.CollectStatus(func(status kv.Status) {
		s.loop.Post(func() {
			encoded, err := json.Marshal(status)
			done(&wire.StatusReply{JSON: encoded}, err)
		})
	})
}
