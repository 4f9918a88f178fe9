package statemachine

import (
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// deleteJob deletes the keys, barriers and leases under a valid prefix, at the next version.
func (m *Machine) deleteJob(prefix string) wire.CommitReply {
	m.leases.RemoveWithin(prefix)
	commit := wire.CommitBody{Txn: kv.Txn{Operations: []kv.Operation{{Kind: kv.OperationDeletePrefix, Key: prefix}}}}
	return m.executeTxn(0, &commit.Txn, m.codec.Append(nil, &commit))
}
