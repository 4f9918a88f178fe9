package member

import (
	"encoding/hex"
	"encoding/json"
	"slices"
	"sync/atomic"

	"holloway.example/rootcast/internal/histogram"
	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/statemachine"
)

const (
	statusTimeoutTicks = 10
	// maxStatusQueries bounds the queries in flight. At the limit, the oldest ends with the answers that it has.
	maxStatusQueries = 256
)

// Counters holds totals since the process started.
type Counters struct {
	// The frontends add to these.
	FetchedNodes, FetchRequests, ReadKeys atomic.Uint64

	// Elections counts the elections that this member won.
	Elections                                          atomic.Uint64
	ProposedEntries, ProposedChanges, LogSyncs         atomic.Uint64
	Checkpoints, SentCheckpoints, InstalledCheckpoints atomic.Uint64
	DiskFailures, DigestMismatches, Recoveries         atomic.Uint64
	// SlowLeaderHandovers counts the handovers that this member started because it was slow.
	SlowLeaderHandovers atomic.Uint64
	// AppendWaits counts the times at which a lagging follower's next append had no credit.
	AppendWaits atomic.Uint64
	// WithdrawnCommits counts the large commits that were dropped because their callers had given up.
	WithdrawnCommits atomic.Uint64

	// The remaining fields belong to the Replica's loop.
	logSyncDurations histogram.Histogram
	stageDurations   StageDurations
	leaderChanges    [leaderChangeReasonCount]uint64
}

func (c *Counters) collect() map[string]uint64 {
	return map[string]uint64{
		"fetched_nodes":         c.FetchedNodes.Load(),
		"fetch_requests":        c.FetchRequests.Load(),
		"read_keys":             c.ReadKeys.Load(),
		"elections":             c.Elections.Load(),
		"proposed_entries":      c.ProposedEntries.Load(),
		"proposed_changes":      c.ProposedChanges.Load(),
		"log_syncs":             c.LogSyncs.Load(),
		"checkpoints":           c.Checkpoints.Load(),
		"sent_checkpoints":      c.SentCheckpoints.Load(),
		"installed_checkpoints": c.InstalledCheckpoints.Load(),
		"disk_failures":         c.DiskFailures.Load(),
		"recoveries":            c.Recoveries.Load(),
		"digest_mismatches":     c.DigestMismatches.Load(),
		"append_waits":          c.AppendWaits.Load(),
		"withdrawn_commits":     c.WithdrawnCommits.Load(),
		"slow_leader_handovers": c.SlowLeaderHandovers.Load(),
	}
}

// Counters returns the member's counters. It is safe from any goroutine.
func (r *Replica) Counters() *Counters { return &r.counters }

type statusQuery struct {
	id      uint64
	tick    int
	awaited []*peerState
	answers map[string]kv.MemberStatus
	done    func(kv.Status)
}

// CollectStatus asks the peers for their status, and calls done on the Replica's
// loop within ten ticks. It needs no majority, and is safe from any goroutine.
func (r *Replica) CollectStatus(done func(kv.Status)) {
	r.loop.Post(func() {
		if len(r.statusQueries) >= maxStatusQueries {
			r.finishStatus(r.statusQueries[0])
		}
		query := &statusQuery{id: r.config.Random.Uint64(), tick: r.tickCount, answers: map[string]kv.MemberStatus{}, done: done}
		r.statusQueries = append(r.statusQueries, query)
		for _, peer := range r.peers {
			if peer.isConnected() {
				query.awaited = append(query.awaited, peer)
				peer.control.send(r.codec.encode(frameStatus, &statusMessage{id: query.id}))
			}
		}
		if len(query.awaited) == 0 {
			r.finishStatus(query)
		}
	})
}

func (r *Replica) describeMember() kv.MemberStatus {
	root := r.applied.snapshot.Tree.Root()
	status := kv.MemberStatus{
		Name: r.config.Name, Version: r.applied.snapshot.Version, RootHash: hex.EncodeToString(root[:]),
		Counters: r.counters.collect(), SupportedFeatureLevel: uint32(statemachine.NewestLevel),
	}
	if last := r.durable.Last; last.Index > 0 {
		status.LogEnd = kv.LogEnd{StoreID: r.durable.Store.String(), Term: last.Term, Index: last.Index}
	}
	if r.config.GetExpiry != nil {
		status.Credentials = new(r.config.GetExpiry())
	}
	if r.consensus != nil {
		r.consensus.describePeers(&status)
	}
	switch c := r.consensus; {
	case c == nil || !c.isServing:
		status.Role = kv.RoleRecovering
	case c.isLeader():
		status.Role = kv.RoleLeader
	case c.members.findID(c.raftID).isVoter:
		status.Role = kv.RoleFollower
	default:
		status.Role = kv.RoleLearner
	}
	return status
}

func (r *Replica) answerStatus(peer *peerState, body []byte) (err error) {
	var message statusMessage
	if err = r.codec.Parse(body, &message); err != nil {
		return err
	}
	if message.json, err = json.Marshal(r.describeMember()); err == nil {
		peer.control.send(r.codec.encode(frameStatusReply, &message))
	}
	return err
}

func (r *Replica) handleStatusReply(peer *peerState, body []byte) error {
	var message statusMessage
	if err := r.codec.Parse(body, &message); err != nil {
		return err
	}
	var answer kv.MemberStatus
	if err := json.Unmarshal(message.json, &answer); err != nil {
		return err
	}
	position := slices.IndexFunc(r.statusQueries, func(query *statusQuery) bool { return query.id == message.id })
	if position < 0 {
		return nil
	}
	query := r.statusQueries[position]
	query.answers[peer.Name] = answer
	query.awaited = slices.DeleteFunc(query.awaited, func(awaited *peerState) bool { return awaited == peer })
	if len(query.awaited) == 0 {
		r.finishStatus(query)
	}
	return nil
}

func (r *Replica) expireStatusQueries() {
	for len(r.statusQueries) > 0 && r.tickCount-r.statusQueries[0].tick >= statusTimeoutTicks {
		r.finishStatus(r.statusQueries[0])
	}
}

func (r *Replica) finishStatus(query *statusQuery) {
	r.statusQueries = slices.DeleteFunc(r.statusQueries, func(other *statusQuery) bool { return other == query })
	own := r.describeMember()
	query.answers[own.Name] = own
	status := kv.Status{
		StoreID: r.identity.store.String(), Version: own.Version, RootHash: own.RootHash,
		KeyCount: r.applied.snapshot.Tree.KeyCount(), AwaitedMembers: r.listAwaited(), FeatureLevel: uint32(r.applied.snapshot.Level),
	}
	for _, member := range r.known.list {
		answer, hasAnswered := query.answers[member.name]
		if !hasAnswered {
			answer = kv.MemberStatus{Name: member.name, Role: kv.RoleUnreachable}
		}
		answer.Address, answer.IsVoter = r.config.findAddress(member), member.isVoter
		status.Members = append(status.Members, answer)
	}
	markSlowMembers(status.Members)
	query.done(status)
}
