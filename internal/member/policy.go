package member

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"holloway.example/rootcast/internal/admin"
	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/statemachine"
	"holloway.example/rootcast/internal/wire"
)

func (r *Replica) serveChangePolicy(call *adminCall, request admin.ChangePolicyRequest) {
	r.logger.Info("changing the policy", "administrator", call.peer.Name, "changes", fmt.Sprint(request.Changes))
	r.adminCommands.propose(call, func(tag uint64) []byte { return statemachine.AppendPolicyChanges(nil, tag, request.Changes) })
}

// serveReadPolicy reports every acknowledged change. A confirmed leader has applied those of its own term,
// and those of earlier terms once it has applied an entry of its own.
func (r *Replica) serveReadPolicy(call *adminCall, _ admin.ReadPolicyRequest) {
	r.Confirm(func(_ uint64, err error) {
		if c := r.consensus; err != nil || c == nil || !c.isLeader() || r.applied.term != c.hardState.GetTerm() {
			call.finish(cmp.Or(err, errNoLeader))
		} else {
			r.reportPolicy(call)
		}
	})
}

func (r *Replica) reportPolicy(call *adminCall) {
	state := r.machine.Load().State()
	report := admin.PolicyReport{Usages: []admin.QuotaUsage{{Bytes: state.Limits.QuotaBytes, UsedBytes: state.Tree.DataBytes()}}}
	r.backgroundWorker.Do(func() {
		for _, grant := range state.Policy.Grants {
			report.Policy.Grants = append(report.Policy.Grants,
				admin.Grant{User: grant.User, Prefix: admin.NewPrefix(grant.Prefix), IsWritable: grant.IsWritable})
		}
		for _, quota := range state.Policy.Quotas {
			report.Usages = append(report.Usages,
				admin.QuotaUsage{Prefix: admin.NewPrefix(quota.Prefix), Bytes: quota.Bytes, UsedBytes: state.Tree.MeasurePrefix(quota.Prefix)})
		}
	}, func() { finishWithResult(call, report) })
}

// serveDeleteEverything commits a deletion of each one-byte prefix. No operation takes the empty one.
func (r *Replica) serveDeleteEverything(call *adminCall, request admin.DeleteEverythingRequest) {
	if store := r.identity.store.String(); request.StoreID != store {
		call.finish(kv.Errorf(kv.CodeWrongStore, "the request names store %.32q, and the members have store %s", request.StoreID, store))
		return
	}
	r.logger.Warn("deleting every key", "administrator", call.peer.Name)
	body := wire.CommitBody{RecentIndex: r.applied.snapshot.Index, ID: wire.CommitID{Sequence: r.config.Random.Uint64()}}
	binary.LittleEndian.PutUint64(body.ID.Client[:], r.config.Random.Uint64())
	for first := range 256 {
		body.Txn.Operations = append(body.Txn.Operations, kv.Operation{Kind: kv.OperationDeleteRawPrefix, Key: string([]byte{byte(first)})})
	}
	r.adminCommands.propose(call, func(tag uint64) []byte { return statemachine.AppendCommit(nil, tag, r.codec.Append(nil, &body)) })
}
