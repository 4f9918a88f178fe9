package statemachine

import (
	"strings"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// deleteJob deletes the keys, barriers and leases under a valid prefix, at the next version.
func (m *Machine) deleteJob(prefix string) wire.CommitReply {
	m.leases.removeLeasesWithin(prefix)
	commit := wire.CommitBody{Txn: kv.Txn{Operations: []kv.Operation{{Kind: kv.OperationDeletePrefix, Key: prefix}}}}
	return m.executeTxn(0, &commit.Txn, m.codec.Append(nil, &commit))
}

// removeLeasesWithin removes the leases that have keys under prefix and none elsewhere. The caller then deletes prefix.
// So that a large job does not stall commits, it stops after maxExpiryCount leases or kv.MaxLeaseKeys keys. The rest expire.
func (t *leaseTable) removeLeasesWithin(prefix string) {
	isVisited, keyCount := map[kv.LeaseID]bool{}, 0
	t.attachments.root.visitLeased(prefix, func(attached *attachment) bool {
		if !isVisited[attached.lease] && !t.hasKeyOutside(attached.lease, prefix) {
			t.removeLeaseRecord(attached.lease)
		}
		isVisited[attached.lease] = true
		keyCount++
		return len(isVisited) < maxExpiryCount && keyCount < kv.MaxLeaseKeys
	})
}

// hasKeyOutside reports whether the lease has a key that does not start with prefix, which ends in "/".
func (t *leaseTable) hasKeyOutside(id kv.LeaseID, prefix string) bool {
	for start := ""; ; {
		switch leased, isFound := t.findLeasedKey(id, start); {
		case !isFound:
			return false
		case strings.HasPrefix(leased.key, prefix):
			start = string(kv.PrefixEnd([]byte(prefix)))
		case t.isAttached(leased):
			return true
		default:
			t.removeLeasedKey(leased)
		}
	}
}

// visitLeased visits in key order the attachments under prefix that have a lease, until visit returns false.
func (n *attachmentNode) visitLeased(prefix string, visit func(*attachment) bool) bool {
	switch {
	case n.getSummary().leasedCount == 0:
		return true
	case n.key < prefix:
		return n.right.visitLeased(prefix, visit)
	case !strings.HasPrefix(n.key, prefix):
		return n.left.visitLeased(prefix, visit)
	}
	return n.left.visitLeased(prefix, visit) && (n.lease == 0 || visit(&n.attachment)) && n.right.visitLeased(prefix, visit)
}
