package statemachine

import (
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// A command has a user if a broker took it from a Unix user without full access. The state
// machine checks that user again, because the broker's policy may be older than the log.

// parseCommit fills m.body.
func (m *Machine) parseCommit(body []byte) error {
	err := m.codec.ParseImmutable(body, &m.body)
	if err == nil && m.body.User != 0 && m.level.LacksUsers() {
		return wire.ErrMalformed
	}
	return err
}

// authorizeTxn checks user's grants, and its access to the leases that txn names.
func (m *Machine) authorizeTxn(user uint32, txn *kv.Txn) error {
	if user == 0 {
		return nil
	}
	if err := m.rules.GetPolicy().GetAccess(user).CheckTxn(txn); err != nil {
		return err
	}
	return m.leases.AuthorizeOperations(m.getContext(), user, txn.Operations)
}
