package statemachine

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"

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

// hashCommitBody returns a nonzero hash of body without the user that ends it, or zero below LevelAccounting.
// The hash has 56 bits, so that it takes at most 8 bytes of a record.
func (m *Machine) hashCommitBody(body []byte, user uint32) uint64 {
	if m.level.LacksBodyHashes() {
		return 0
	}
	if user != 0 {
		var encoded [binary.MaxVarintLen32]byte
		body = body[:len(body)-binary.PutUvarint(encoded[:], uint64(user))]
	}
	return xxh3.Hash(body)>>8 | 1
}

// authorizeTxn checks user's grants, and that it granted every existing lease that txn names.
// A revocation deletes the lease's keys, so it needs a grant for each.
func (m *Machine) authorizeTxn(user uint32, txn *kv.Txn) error {
	if user == 0 {
		return nil
	}
	if err := m.policy.GetAccess(user).CheckTxn(txn); err != nil {
		return err
	}
	for index := range txn.Operations {
		if id := txn.Operations[index].Lease; id != 0 && m.leases.isForeign(id, user) {
			return kv.Errorf(kv.CodePermissionDenied, "lease %d does not belong to user %d", id, user)
		}
	}
	if first := &txn.Operations[0]; first.Kind == kv.OperationRevokeLease {
		return m.authorizeLeasedKeys(user, first.Lease)
	}
	return nil
}

func (m *Machine) mayRenew(user uint32, id kv.LeaseID) bool {
	return user == 0 || !m.leases.isForeign(id, user) && m.policy.GetAccess(user).CheckAnyWrite() == nil && m.authorizeLeasedKeys(user, id) == nil
}

func (t *leaseTable) isForeign(id kv.LeaseID, user uint32) bool {
	granted, exists := t.live[id]
	return exists && granted.user != user
}

// checkLeaseCount lets a user hold no more leases than remain free, so that it always leaves room for others.
func (m *Machine) checkLeaseCount(user uint32) error {
	count := uint64(m.leases.leases.Len())
	limit, explanation := m.limitByLeaseQuota(m.scaleLimit(m.limits.LeaseCount), leaseOverheadBytes, m.leases.summarizeAttachments().totalBytes)
	if count >= limit {
		return kv.Errorf(kv.CodeQuotaExceeded, "the store has %d leases, and the limit is %d%s", count, limit, explanation)
	}
	if userCount := m.leases.userCounts[user]; userCount >= limit-count {
		return kv.Errorf(kv.CodeQuotaExceeded, "user %d has %d leases, and only %d of the store's %d are free", user, userCount, limit-count, limit)
	}
	return nil
}

// adjustUserCount follows the addition or removal of one of user's leases.
func (t *leaseTable) adjustUserCount(user uint32, delta int) {
	if count := t.userCounts[user] + uint64(delta); user == 0 || count == 0 {
		delete(t.userCounts, user)
	} else {
		t.userCounts[user] = count
	}
}
