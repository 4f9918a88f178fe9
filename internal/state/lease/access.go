package lease

import (
	"cmp"
	"strings"

	"github.com/RaduBerinde/btreemap"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/state/replicated"
)

// A user who has lost the grant for a key has no control over the lease or TTL that it gave the key:
//   - It cannot renew or revoke the lease, so the key expires at the deadline that it had.
//   - Any later write removes the lifetime, so the expiry deletes no data of another user.
//
// A lease that also has a key under a remaining grant is not refused. Its
// revoked keys leave it, with its current deadline as their own. From LevelIntegrity, a lock's key
// does not leave it at a renewal, which is refused: the holder relies on the lease for the lock.
//
// These rules are evaluated on use, so a policy change visits no key. See journal/grant-lifetimes.md.

// fullAccessWriter is the attachment.writer of a key that a user with full access attached to a restricted user's lease.
const fullAccessWriter = kv.UnmappedUser

// encodeWriter returns the attachment.writer of a put by user. Zero stands
// for the user of the lease, or for full access if id is zero.
func (t *Table) encodeWriter(context replicated.Context, user uint32, id kv.LeaseID) uint32 {
	if context.Level.LacksGrantLifetimes() || user == t.live[id].user {
		return 0
	}
	return cmp.Or(user, fullAccessWriter)
}

// getUnknownWriter returns the attachment.writer of a put by either full access or a user who had lost the grant before
// writers were recorded. It is the value that zero stands for, which encodeWriter never returns.
func (t *Table) getUnknownWriter(id kv.LeaseID) uint32 {
	return cmp.Or(t.live[id].user, fullAccessWriter)
}

// checkTTLWriter refuses an add or append if it is unknown whether that must keep or remove the key's TTL.
// LevelProvenance exempts full access.
func (t *Table) checkTTLWriter(context replicated.Context, user uint32, key string) error {
	if context.Level.GuessesTTLWriters() || context.Level == replicated.LevelProvenance && user == 0 {
		return nil
	}
	if attached, _ := t.attachments.findAttachment(key); attached.lease != 0 || attached.writer != t.getUnknownWriter(0) {
		return nil
	}
	origin := "before feature level 7"
	if context.Level == replicated.LevelProvenance {
		origin = "under release 0.3.0" // The message is part of the deduplication record.
	}
	return kv.Errorf(kv.CodeInvalidArgument, "key %q has a TTL that an unknown user set %s: put or delete the key in an earlier commit", key, origin)
}

func hasLostGrant(policy *kv.Policy, user uint32, key string) bool {
	_, isWritable := policy.GetAccess(user).FindWritablePrefix(key)
	return user != 0 && !isWritable
}

// hasRevokedWriter reports whether attached is known to be from a user who may no longer write its key.
func (t *Table) hasRevokedWriter(context replicated.Context, attached attachment) bool {
	return !context.Level.LacksGrantLifetimes() && attached.writer != fullAccessWriter && attached.writer != t.getUnknownWriter(attached.lease) &&
		hasLostGrant(context.Policy, cmp.Or(attached.writer, t.live[attached.lease].user), attached.key)
}

// mustRemoveLifetime reports whether an add or append by user removes the lease or TTL of key.
// Below LevelCapacity, full access keeps a TTL of an unknown writer.
func (t *Table) mustRemoveLifetime(context replicated.Context, user uint32, key string) bool {
	attached, isAttached := t.attachments.findAttachment(key)
	return isAttached && (t.hasRevokedWriter(context, attached) ||
		attached.writer == t.getUnknownWriter(attached.lease) && (attached.lease != 0 || user != 0))
}

// hasRevokedLifetime reports whether key has a lease or a TTL from a user who may no longer write it.
func (t *Table) hasRevokedLifetime(context replicated.Context, key string) bool {
	attached, isAttached := t.attachments.findAttachment(key)
	return isAttached && t.hasRevokedWriter(context, attached)
}

// authorizeLeasedKeys checks that user may still write every key that it attached to its
// lease, or splits off the others. It takes one seek for each grant that holds such keys, however many they are.
// A key for which mustStay holds is not split off, and causes a refusal.
func (t *Table) authorizeLeasedKeys(context replicated.Context, user uint32, id kv.LeaseID, mustStay func(key string) bool) error {
	if context.Level.LacksGrantLifetimes() || t.live[id].keyCount == 0 {
		return nil
	}
	access := context.Policy.GetAccess(user)
	for start := ""; ; {
		leased, isFound := t.findLeasedKey(id, start)
		if !isFound {
			return nil
		}
		start = leased.key + "\x00"
		switch prefix, isWritable := access.FindWritablePrefix(leased.key); {
		case isWritable:
			start = string(kv.PrefixEnd([]byte(prefix)))
			if start == "" {
				return nil
			}
		case !t.isAttached(leased):
			t.removeLeasedKey(leased)
		case !t.hasRevokedLifetime(context, leased.key):
		case !context.Level.RefusesPartlyRevokedLease() && !mustStay(leased.key) && t.hasWritableKey(access, id):
			// A refusal also splits off the other keys, so that its repetition visits none of them.
			if hasRemainingKey := t.splitOffRevokedKeys(context, user, id, mustStay); !hasRemainingKey {
				return nil
			}
		default:
			return kv.Errorf(kv.CodePermissionDenied, "lease %d holds key %.128q, for which user %d has no read-write grant", id, leased.key, user)
		}
	}
}

// hasWritableKey reports whether the lease has a key under a read-write grant of access.
func (t *Table) hasWritableKey(access kv.Access, id kv.LeaseID) bool {
	for grant := range access.FindGrants() {
		for grant.IsWritable {
			leased, isFound := t.findLeasedKey(id, grant.Prefix)
			if !isFound || !strings.HasPrefix(leased.key, grant.Prefix) {
				break
			} else if t.isAttached(leased) {
				return true
			}
			t.removeLeasedKey(leased)
		}
	}
	return false
}

func (t *Table) splitOffRevokedKeys(context replicated.Context, user uint32, id kv.LeaseID, mustStay func(key string) bool) (hasRemainingKey bool) {
	deadline := t.computeDeadline(t.live[id].lease)
	for _, leased := range t.listLeasedKeys(id) {
		switch {
		case !t.isAttached(leased) || !t.hasRevokedLifetime(context, leased.key):
		case mustStay(leased.key):
			hasRemainingKey = true
		default:
			t.DetachKey(leased.key)
			t.attachKey(attachment{key: leased.key, deadline: deadline, writer: user})
		}
	}
	return hasRemainingKey
}

// findLeasedKey returns the lease's least element of leasedKeys whose key is not below start. It may be stale.
func (t *Table) findLeasedKey(id kv.LeaseID, start string) (leased leasedKey, isFound bool) {
	for leased := range t.leasedKeys.Ascend(btreemap.GE(leasedKey{id, start}), btreemap.LT(leasedKey{lease: id + 1})) {
		return leased, true
	}
	return leasedKey{}, false
}

// ForgetTTLWriters makes the writer of each TTL unknown, unless hasRecordedWriter holds for its key.
func (t *Table) ForgetTTLWriters(hasRecordedWriter func(key string) bool) {
	t.attachments.root = t.attachments.setWriters(t.attachments.root, func(attached *attachment) uint32 {
		if attached.lease != 0 || hasRecordedWriter(attached.key) {
			return attached.writer
		}
		return t.getUnknownWriter(0)
	})
}
