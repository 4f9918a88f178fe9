package member

import (
	"encoding/hex"
	"encoding/json"
	"slices"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/peernet"
	"holloway.example/rootcast/internal/statemachine"
)

const (
	statusTimeoutTicks = 10
	// maxStatusQueries bounds the queries in flight. At the limit, the oldest ends with the answers that it has.
	maxStatusQueries = 256
)

// Counters returns the member's counters. It is safe from any goroutine.
func (r *Replica) Counters() *base.Counters { return &r.env.Counters }

type statusQuery struct {
	id      uint64
	tick    int
	awaited []*peernet.Peer
	answers map[string]kv.MemberStatus
	done    func(kv.Status)
}

// CollectStatus asks the peers for their status, and calls done on the Replica's
// loop within ten ticks. It needs no majority, and is safe from any goroutine.
func (r *Replica) CollectStatus(done func(kv.Status)) {
	r.env.Loop.Post(func() {
		if len(r.statusQueries) >= maxStatusQueries {
			r.finishStatus(r.statusQueries[0])
		}
		query := &statusQuery{id: r.env.Config.Random.Uint64(), tick: r.env.TickCount, answers: map[string]kv.MemberStatus{}, done: done}
		r.statusQueries = append(r.statusQueries, query)
		for _, peer := range r.network.Peers {
			if peer.IsConnected() {
				query.awaited = append(query.awaited, peer)
				peer.Control.SendMessage(peernet.FrameStatus, &statusMessage{id: query.id})
			}
		}
		if len(query.awaited) == 0 {
			r.finishStatus(query)
		}
	})
}

func (r *Replica) describeMember() kv.MemberStatus {
	root := r.applied.Snapshot.Tree.Root()
	status := kv.MemberStatus{
		Name: r.env.Config.Name, Version: r.applied.Snapshot.Version, RootHash: hex.EncodeToString(root[:]),
		Counters: r.env.Counters.Collect(), SupportedFeatureLevel: uint32(statemachine.NewestLevel),
	}
	if last := r.disk.Durable.Last; last.Index > 0 {
		status.LogEnd = kv.LogEnd{StoreID: r.disk.Durable.Store.String(), Term: last.Term, Index: last.Index}
	}
	if r.env.Config.GetExpiry != nil {
		status.Credentials = new(r.env.Config.GetExpiry())
	}
	if r.consensus != nil {
		describePeers(&status, r.consensus.GetStats())
	}
	switch c := r.consensus; {
	case c == nil || !r.isServing:
		status.Role = kv.RoleRecovering
	case c.IsLeader():
		status.Role = kv.RoleLeader
	case c.IsVoter():
		status.Role = kv.RoleFollower
	default:
		status.Role = kv.RoleLearner
	}
	return status
}

func (r *Replica) answerStatus(inbound *peernet.Inbound, body []byte) (err error) {
	var message statusMessage
	if err = r.network.Codec.Parse(body, &message); err != nil {
		return err
	}
	if message.json, err = json.Marshal(r.describeMember()); err == nil {
		inbound.Peer.Control.SendMessage(peernet.FrameStatusReply, &message)
	}
	return err
}

func (r *Replica) handleStatusReply(inbound *peernet.Inbound, body []byte) error {
	var message statusMessage
	if err := r.network.Codec.Parse(body, &message); err != nil {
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
	query.answers[inbound.Peer.Name] = answer
	query.awaited = slices.DeleteFunc(query.awaited, func(awaited *peernet.Peer) bool { return awaited == inbound.Peer })
	if len(query.awaited) == 0 {
		r.finishStatus(query)
	}
	return nil
}

func (r *Replica) expireStatusQueries() {
	for len(r.statusQueries) > 0 && r.env.TickCount-r.statusQueries[0].tick >= statusTimeoutTicks {
		r.finishStatus(r.statusQueries[0])
	}
}

func (r *Replica) finishStatus(query *statusQuery) {
	r.statusQueries = slices.DeleteFunc(r.statusQueries, func(other *statusQuery) bool { return other == query })
	own := r.describeMember()
	query.answers[own.Name] = own
	status := kv.Status{
		StoreID: r.known.Self.Store.String(), Version: own.Version, RootHash: own.RootHash,
		KeyCount: r.applied.Snapshot.Tree.KeyCount(), AwaitedMembers: r.listAwaited(), FeatureLevel: uint32(r.applied.Snapshot.Level),
	}
	for _, member := range r.known.List {
		answer, hasAnswered := query.answers[member.Name]
		if !hasAnswered {
			answer = kv.MemberStatus{Name: member.Name, Role: kv.RoleUnreachable}
		}
		answer.Address, answer.IsVoter = member.FindAddress(&r.env.Config), member.IsVoter
		status.Members = append(status.Members, answer)
	}
	markSlowMembers(status.Members)
	query.done(status)
}
