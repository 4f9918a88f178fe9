package lease

import "holloway.example/rootcast/internal/state/replicated"

// This file has rules of the levels below replicated.OldestServingLevel. They only replay old logs, and must never change.

// inferWriter returns the writer of an attachment from a level that recorded none. A TTL counts as that of the innermost read-write grant.
func (t *Table) inferWriter(context replicated.Context, attached *attachment) uint32 {
	if attached.lease == 0 {
		for grant := range context.Policy.FindEnclosingGrants(attached.key) {
			if grant.IsWritable {
				return grant.User
			}
		}
	} else if !hasLostGrant(context.Policy, t.live[attached.lease].user, attached.key) {
		return 0
	}
	return t.getUnknownWriter(attached.lease)
}

// LastWrite describes the last write of a key. User is known if HasRecord, because a deduplication record names it.
type LastWrite struct {
	Version   uint64
	User      uint32
	HasRecord bool
}

// InferWriters follows a rise from a level that recorded no writers. It uses inferWriter below LevelProvenance. From that level, a TTL belongs to
// the last writer of its key: that user set the TTL, or kept it. Without a record, the grants are evidence only if they are older than that write.
func (t *Table) InferWriters(context replicated.Context, findLastWrite func(key string) LastWrite) {
	t.attachments.root = t.attachments.setWriters(t.attachments.root, func(attached *attachment) uint32 {
		if attached.lease != 0 || context.Level.GuessesTTLWriters() {
			return t.inferWriter(context, attached)
		}
		switch last := findLastWrite(attached.key); {
		case last.HasRecord && last.User != 0:
			return last.User
		case last.HasRecord, last.Version > context.Policy.Version: // Full access may only have appended.
			return t.inferWriter(context, attached)
		}
		return t.getUnknownWriter(0)
	})
}
