package adminserver

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/model/admin"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/state/statemachine"
)

// isInScope reports whether prefix is below the caller's. A scheduler cannot remove the rules of its own prefix, which bound all its jobs.
func (a *adminCall) isInScope(prefix string) bool {
	return prefix != a.peer.Prefix && strings.HasPrefix(prefix, a.peer.Prefix)
}

func (s *Server) serveChangePolicy(call *adminCall, request admin.ChangePolicyRequest) {
	for _, change := range request.Changes {
		if call.peer.Role != event.RoleAdmin && (!change.Kind.IsJobChange() || !call.isInScope(string(change.Prefix))) {
			call.finish(kv.Errorf(kv.CodePermissionDenied, "scheduler %q may only start and end jobs below prefix %q, and requested %s",
				call.peer.Name, call.peer.Prefix, change))
			return
		}
		if level := s.Pipeline.Applied.Snapshot.Level; change.Kind == kv.ChangeSetRate && !level.GetPolicyFeatures().HasRates {
			call.finish(kv.Errorf(kv.CodeInvalidArgument, "the store has feature level %d, and a rate needs level %d: upgrade every member first",
				level, statemachine.LevelCapacity))
			return
		}
	}
	s.propose(call, findChangedPrefix(request.Changes), func(tag uint64) []byte {
		s.Logger.Info("changing the policy", "administrator", call.peer.Name, "changes", fmt.Sprint(request.Changes))
		if id := request.ID; id != nil {
			return statemachine.AppendIdentifiedChanges(nil, tag, statemachine.IdentifiedChanges{
				ID: id.Nonce, RecentIndex: id.RecentIndex, Changes: request.Changes,
				Time: statemachine.CommandTime{TermIndex: id.TermIndex, Nanoseconds: id.Nanoseconds},
			})
		}
		return statemachine.AppendPolicyChanges(nil, tag, request.Changes)
	})
}

// servePrepareChange gives a later time than that of every command that had returned when the caller's command began.
func (s *Server) servePrepareChange(call *adminCall, request admin.PrepareChangeRequest) {
	s.confirmLeadership(call, func() {
		index := s.Pipeline.Applied.Snapshot.Index
		if electionTime := s.Supervisor.Node.ElectionTime; s.termIndex == 0 || s.termElectionTime != electionTime {
			s.termIndex, s.termElectionTime = index, electionTime
		}
		finishWithResult(call, admin.ChangeID{RecentIndex: index, TermIndex: s.termIndex, Nanoseconds: int64(call.connectTime - max(request.Age, 0))})
	})
}

func (s *Server) serveReadPolicy(call *adminCall, _ admin.ReadPolicyRequest) {
	s.confirmLeadership(call, func() { s.reportPolicy(call) })
}

// confirmLeadership calls serve once every acknowledged change is applied, or else ends call. A confirmed leader
// has applied those of its own term, and those of earlier terms once it has applied an entry of its own.
func (s *Server) confirmLeadership(call *adminCall, serve func()) {
	s.Inbox.ReadIndex(func(_ uint64, err error) {
		if node := s.Supervisor.Node; err != nil || node == nil || !node.IsLeader() || !node.HasAppliedTerm() {
			call.finish(cmp.Or(err, base.ErrNoLeader))
		} else {
			serve()
		}
	})
}

func (s *Server) reportPolicy(call *adminCall) {
	state := s.Pipeline.Applier.GetMachine().State()
	if state.Index == 0 {
		call.finish(base.ErrStopped)
		return
	}
	report := admin.PolicyReport{Usages: []admin.QuotaUsage{{Bytes: state.Limits.QuotaBytes, UsedBytes: state.Tree.DataBytes()}}}
	s.BackgroundWorker.Do(func() {
		for grant := range state.Policy.FindGrantsWithin(call.peer.Prefix) {
			report.Policy.Grants = append(report.Policy.Grants,
				admin.Grant{User: grant.User, Prefix: admin.NewPrefix(grant.Prefix), IsWritable: grant.IsWritable, Rate: grant.Rate})
		}
		slices.SortStableFunc(report.Policy.Grants, func(a, b admin.Grant) int { return cmp.Compare(a.User, b.User) })
		for quota := range state.Policy.FindQuotasWithin(call.peer.Prefix) {
			report.Usages = append(report.Usages,
				admin.QuotaUsage{Prefix: admin.NewPrefix(quota.Prefix), Bytes: quota.Bytes, UsedBytes: state.Tree.MeasurePrefix(quota.Prefix)})
		}
		if call.peer.Role != event.RoleAdmin {
			report.Policy.Grants = slices.DeleteFunc(report.Policy.Grants, func(grant admin.Grant) bool { return !call.isInScope(grant.GetPrefix()) })
			report.Usages = slices.DeleteFunc(report.Usages, func(usage admin.QuotaUsage) bool { return !call.isInScope(usage.GetPrefix()) })
		}
	}, func() { finishWithResult(call, report) })
}

// serveDeleteEverything commits a deletion of each one-byte prefix. No operation takes the empty one.
func (s *Server) serveDeleteEverything(call *adminCall, request admin.DeleteEverythingRequest) {
	if store := s.Network.Known.Self.Store.String(); request.StoreID != store {
		call.finish(kv.Errorf(kv.CodeWrongStore, "the request names store %.32q, and the members have store %s", request.StoreID, store))
		return
	}
	body := wire.CommitBody{RecentIndex: s.Pipeline.Applied.Snapshot.Index, ID: wire.CommitID{Sequence: s.Config.Random.Uint64()}}
	binary.LittleEndian.PutUint64(body.ID.Client[:], s.Config.Random.Uint64())
	for first := range 256 {
		body.Txn.Operations = append(body.Txn.Operations, kv.Operation{Kind: kv.OperationDeleteRawPrefix, Key: string([]byte{byte(first)})})
	}
	s.propose(call, "", func(tag uint64) []byte {
		s.Logger.Warn("deleting every key", "administrator", call.peer.Name)
		return statemachine.AppendCommit(nil, tag, call.codec.Append(nil, &body))
	})
}
