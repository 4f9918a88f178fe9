package lease

import (
	"slices"
	"strings"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/prefixset"
	"holloway.example/rootcast/internal/state/replicated"
	"holloway.example/rootcast/internal/state/txn"
)

// InheritLifetimes gives each put of txn.OriginMove the lease or the deadline of its source. Evaluation cannot,
// because it reads only the tree.
func (t *Table) InheritLifetimes(context replicated.Context, user uint32, writes []txn.Write) error {
	if t.attachments.root == nil && !slices.ContainsFunc(writes, func(next txn.Write) bool { return next.HasLifetime() }) {
		return nil
	}
	// These hold the 1-based position of the last write that has replaced a key's lifetime.
	keyPositions, prefixPositions := make(map[string]int, len(writes)), prefixset.Set{}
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
			} else if err := t.inheritStoredLifetime(context, user, next.Key, moved); err != nil {
				return err
			}
			fallthrough
		default:
			keyPositions[next.Key] = index + 1
		}
	}
	// A move leaves its lease's key count unchanged. But CheckWrites would not count a leased put of the source key either.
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
func (t *Table) inheritStoredLifetime(context replicated.Context, user uint32, sourceKey string, moved *txn.Write) error {
	attached, isAttached := t.attachments.findAttachment(sourceKey)
	if !isAttached {
		return nil
	}
	if err := t.checkTTLWriter(context, user, sourceKey); err != nil || t.mustRemoveLifetime(context, user, sourceKey) {
		return err
	}
	if user != 0 && attached.lease != 0 && t.isForeign(attached.lease, user) {
		return kv.Errorf(kv.CodePermissionDenied, "key %.128q has lease %d, which does not belong to user %d", sourceKey, attached.lease, user)
	}
	if moved.Lease = attached.lease; moved.Lease == 0 {
		moved.TTL = max(attached.deadline-context.LogTime, 1) // The key may be overdue.
	}
	return nil
}

// updateAttachment follows an applied write. An add or an append keeps the key's
// lease or deadline, unless the user who set that has lost its grant.
func (t *Table) updateAttachment(context replicated.Context, user uint32, applied *txn.Write) {
	switch {
	case t.attachments.root == nil:
	case applied.Kind == txn.WriteDeletePrefix:
		t.DetachPrefix(applied.Key)
	case !applied.KeepsLifetime || t.mustRemoveLifetime(context, user, applied.Key):
		t.DetachKey(applied.Key)
	}
	// applied.Key aliases the log entry, which an attachment must not retain.
	switch {
	case applied.Lease != 0:
		t.attachKey(attachment{key: strings.Clone(applied.Key), lease: applied.Lease, writer: t.encodeWriter(context, user, applied.Lease)})
	case applied.TTL != 0:
		t.attachKey(attachment{key: strings.Clone(applied.Key), deadline: context.LogTime + applied.TTL, writer: t.encodeWriter(context, user, 0)})
	}
}

// ApplyWrites follows the commit of writes by user, which CheckWrites has passed.
func (t *Table) ApplyWrites(context replicated.Context, user uint32, writes []txn.Write) {
	for index := range writes {
		t.updateAttachment(context, user, &writes[index])
	}
}
