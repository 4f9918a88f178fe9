// Package statusquery collects the status of all members, and identifies the slow ones.
package statusquery

import (
	"encoding/hex"
	"encoding/json"
	"slices"

	"holloway.example/rootcast/internal/member/apply"
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/datadir"
	"holloway.example/rootcast/internal/member/peernet"
	"holloway.example/rootcast/internal/member/recovery"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/state/statemachine"
)

const (
	statusTimeoutTicks = 10
	// maxStatusQueries bounds the queries in flight. At the limit, requests wait, and share the next query.
	maxStatusQueries = 16
)

// Collector asks the peers for their status, and answers their queries. Every query ends exactly once. It belongs to the loop.
type Collector struct {
	*base.Env
	network    *peernet.Network
	disk       *datadir.Directory
	applied    *apply.State
	supervisor *recovery.Supervisor
	queries    []*statusQuery // oldest first
	// waiting holds the requests without a query. None stays for more than statusTimeoutTicks.
	waiting []func(kv.Status)
}

type statusQuery struct {
	id        uint64
	tick      int
	awaited   []*peernet.Peer
	answers   map[string]kv.MemberStatus
	callbacks []func(kv.Status)
}

// NewCollector returns a Collector that handles network's status frames. It only reads disk and supervisor.
func NewCollector(env *base.Env, network *peernet.Network, disk *datadir.Directory, supervisor *recovery.Supervisor) *Collector {
	c := &Collector{Env: env, network: network, disk: disk, applied: &disk.Pipeline.Applied, supervisor: supervisor}
	network.Handlers[peernet.FrameStatus], network.Handlers[peernet.FrameStatusReply] = c.answerStatus, c.handleStatusReply
	return c
}

// CollectStatus asks the peers for their status, and calls done on the member's loop within twice statusTimeoutTicks.
// done must not modify the status. CollectStatus needs no majority, and is safe from any goroutine.
func (c *Collector) CollectStatus(done func(kv.Status)) {
	c.Loop.Post(func() {
		c.waiting = append(c.waiting, done)
		c.startQuery()
	})
}

// startQuery sends one query for all waiting requests, so each gets answers from after its arrival.
func (c *Collector) startQuery() {
	if len(c.waiting) == 0 || len(c.queries) >= maxStatusQueries {
		return
	}
	query := &statusQuery{id: c.Config.Random.Uint64(), tick: c.TickCount, answers: map[string]kv.MemberStatus{}, callbacks: c.waiting}
	c.queries, c.waiting = append(c.queries, query), nil
	for _, peer := range c.network.Peers {
		if peer.IsConnected() {
			query.awaited = append(query.awaited, peer)
			peer.Control.SendMessage(peernet.FrameStatus, &peernet.StatusMessage{ID: query.id})
		}
	}
	if len(query.awaited) == 0 {
		c.finishStatus(query)
	}
}

func (c *Collector) describeMember() kv.MemberStatus {
	root := c.applied.Snapshot.Tree.Root()
	status := kv.MemberStatus{
		Name: c.Config.Name, Version: c.applied.Snapshot.Version, RootHash: hex.EncodeToString(root[:]),
		MemoryLimit: c.Config.Memory.GetLimit(), UnixTime: c.Config.ReadWallClock().Unix(),
		Counters: c.Counters.Collect(), SupportedFeatureLevel: uint32(statemachine.NewestLevel),
	}
	status.CurrentGeneration, status.HasLostCommit = c.supervisor.GetCurrentGeneration(), c.supervisor.HasLostCommit()
	status.LacksDisks = c.supervisor.LacksDisks()
	status.IsMembershipLearned = c.disk.Durable.Last.Compare(c.network.Known.Position) < 0
	if last := c.disk.Durable.Last; last.Index > 0 && !c.disk.Durable.IsProvisional() {
		origin := c.disk.Durable.FindOrigin()
		status.LogEnd = kv.LogEnd{
			StoreID: c.disk.Durable.Store.String(), Generation: c.disk.Durable.Generation, Term: last.Term, Index: last.Index,
			OriginStoreID: origin.Store.String(), OriginGeneration: origin.Generation, ParentGeneration: c.disk.Durable.Origin.Generation,
			CommitTerm: c.disk.Durable.Commit.Term, CommitIndex: c.disk.Durable.Commit.Index,
			AppliedIndex: c.applied.Snapshot.Index, TimelineID: c.applied.Snapshot.Timelines.FindID(status.Version),
		}
	}
	if c.Config.GetExpiry != nil {
		status.Credentials = new(c.Config.GetExpiry())
	}
	if c.supervisor.Node != nil {
		describePeers(&status, c.supervisor.Node.GetStats())
	}
	switch node := c.supervisor.Node; {
	case !c.supervisor.IsServing:
		status.Role = kv.RoleRecovering
	case node.IsLeader():
		status.Role = kv.RoleLeader
	case node.IsVoter():
		status.Role = kv.RoleFollower
	default:
		status.Role = kv.RoleLearner
	}
	return status
}

func (c *Collector) answerStatus(inbound *peernet.Inbound, body []byte) (err error) {
	var message peernet.StatusMessage
	if err = c.network.Codec.Parse(body, &message); err != nil {
		return err
	}
	message.Content, err = json.Marshal(c.describeMember())
	if err == nil {
		inbound.Peer.Control.SendMessage(peernet.FrameStatusReply, &message)
	}
	return err
}

func (c *Collector) handleStatusReply(inbound *peernet.Inbound, body []byte) error {
	var message peernet.StatusMessage
	if err := c.network.Codec.Parse(body, &message); err != nil {
		return err
	}
	var answer kv.MemberStatus
	if err := json.Unmarshal(message.Content, &answer); err != nil {
		return err
	}
	position := slices.IndexFunc(c.queries, func(query *statusQuery) bool { return query.id == message.ID })
	if position < 0 {
		return nil
	}
	query := c.queries[position]
	query.answers[inbound.Peer.Name] = answer
	query.awaited = slices.DeleteFunc(query.awaited, func(awaited *peernet.Peer) bool { return awaited == inbound.Peer })
	if len(query.awaited) == 0 {
		c.finishStatus(query)
	}
	return nil
}

// ExpireQueries finishes the queries that have timed out, or all if the member is closing.
func (c *Collector) ExpireQueries() {
	for len(c.queries) > 0 && (c.Phase == base.PhaseClosing || c.TickCount-c.queries[0].tick >= statusTimeoutTicks) {
		c.finishStatus(c.queries[0])
	}
}

func (c *Collector) finishStatus(query *statusQuery) {
	c.queries = slices.DeleteFunc(c.queries, func(other *statusQuery) bool { return other == query })
	own := c.describeMember()
	query.answers[own.Name] = own
	status := kv.Status{
		StoreID: c.network.Known.Self.Store.String(), Version: own.Version, RootHash: own.RootHash,
		Memory:   c.disk.Pipeline.Applier.GetMachine().State().GetMemoryUsage(),
		KeyCount: c.applied.Snapshot.Tree.KeyCount(), AwaitedMembers: c.supervisor.ListAwaited(), FeatureLevel: uint32(c.applied.Snapshot.Level),
	}
	for _, member := range c.network.Known.List {
		answer, hasAnswered := query.answers[member.Name]
		if !hasAnswered {
			answer = kv.MemberStatus{Name: member.Name, Role: kv.RoleUnreachable}
		}
		answer.Address = member.FindAddress(&c.Config)
		c.network.Known.DescribeRole(member, &answer)
		status.Members = append(status.Members, answer)
	}
	markOtherStores(status.Members, own.LogEnd.StoreID)
	markSlowMembers(status.Members)
	for _, done := range query.callbacks {
		done(status)
	}
	c.startQuery()
}

// markOtherStores marks the members whose logs are not of store, which is this member's or empty.
// If only another store has a leader, it marks those outside that store instead.
func markOtherStores(members []kv.MemberStatus, store string) {
	var leaderStores []string
	for _, member := range members {
		if member.Role == kv.RoleLeader {
			leaderStores = append(leaderStores, member.LogEnd.StoreID)
		}
	}
	if len(leaderStores) > 0 && !slices.Contains(leaderStores, store) {
		store = leaderStores[0]
	}
	for index := range members {
		if member := &members[index]; store != "" && member.LogEnd.StoreID != "" && member.LogEnd.StoreID != store {
			member.Role, member.OtherStoreID = kv.RoleRecovering, member.LogEnd.StoreID
			member.SlowPeers, member.Followers = nil, nil
		}
	}
}
