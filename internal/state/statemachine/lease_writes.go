package statemachine

import (
	"slices"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/state/txn"
)

// inheritLifetimes gives each put of txn.OriginMove the lease or the deadline of its source. Evaluation cannot,
// because it reads only the tree.
func (m *Machine) inheritLifetimes(user uint32, writes []txn.Write) error {
	if m.leases.attachments.root == nil && !slices.ContainsFunc(writes, func(next txn.Write) bool { return next.HasLifetime() }) {
		return nil
	}
	// These hold the 1-based position of the last write that has replaced a key's lifetime.
	keyPositions, prefixPositions := make(map[string]int, len(writes)), kv.PrefixSet{}
	for index := range writes {
		next := &writes[index]
		switch {
		case next.Kind == txn.WriteDeletePrefix:
			prefixPositions.Add(next.Key, index+1)
		case next.KeepsLifetime:
		case index+1 < len(writes) && writes[index+1].Origin == txn.OriginMove:
			moved := &writes[index+1]
			if position := max(keyPositions[next.Key], prefixPositions.FindPosition(next.Key)); position > 0 {
				moved.Lease, moved.TTL = writes[position-1].Lease, writes[position-1].TTL
			} else if err := m.inheritStoredLifetime(user, next.Key, moved); err != nil {
				return err
			}
			fallthrough
		default:
			keyPositions[next.Key] = index + 1
		}
	}
	// A move leaves its lease's key count unchanged. But checkAttachments would not count a leased put of the source key either.
	if slices.ContainsFunc(writes, func(next txn.Write) bool { return next.Lease != 0 && next.Origin != txn.OriginMove }) {
		for index := range writes {
			if writes[index].Origin == txn.OriginMove {
				writes[index].Origin = txn.OriginOperation
			}
		}
	}
	return nil
}

// inheritStoredLifetime follows the rules of an append, which also keeps a lifetime, and those of a put with a lease.
func (m *Machine) inheritStoredLifetime(user uint32, sourceKey string, moved *txn.Write) error {
	attached, isAttached := m.leases.attachments.findAttachment(sourceKey)
	if !isAttached {
		return nil
	}
	if err := m.checkTTLWriter(user, sourceKey); err != nil || m.mustRemoveLifetime(user, sourceKey) {
		return err
	}
	if user != 0 && attached.lease != 0 && m.leases.isForeign(attached.lease, user) {
		return kv.Errorf(kv.CodePermissionDenied, "key %.128q has lease %d, which does not belong to user %d", sourceKey, attached.lease, user)
	}
	if moved.Lease = attached.lease; moved.Lease == 0 {
		moved.TTL = max(attached.deadline-m.logTime, 1) // The key may be overdue.
	}
	return nil
}
