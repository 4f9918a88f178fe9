package statemachine

import (
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/policy"
)

// deleteJob deletes the keys, barriers and leases under a valid prefix, at the next version.
func (m *Machine) deleteJob(prefix string) wire.CommitReply {
	m.leases.RemoveWithin(prefix)
	commit := wire.CommitBody{Txn: kv.Txn{Operations: []kv.Operation{{Kind: kv.OperationDeletePrefix, Key: prefix}}}}
	return m.executeTxn(0, &commit.Txn, m.codec.Append(nil, &commit))
}

// executeInOrder is executePolicyChanges with the rule of policy.JobLog.
func (m *Machine) executeInOrder(identified *IdentifiedChanges) wire.CommitReply {
	changes := identified.Changes
	if len(changes) != 1 || !changes[0].Kind.IsJobChange() {
		return m.executePolicyChanges(changes)
	}
	command := policy.JobCommand{Time: identified.Time, Kind: changes[0].Kind, Prefix: string(changes[0].Prefix)}
	if err := m.jobs.CheckOrder(command); err != nil {
		return m.buildRefusal(err)
	}
	reply := m.executePolicyChanges(changes)
	if reply.Result == kv.CodeOK {
		m.jobs.Record(command, m.level)
	}
	return reply
}
