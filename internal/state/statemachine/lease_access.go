package statemachine

import (
	"cmp"
	"strings"

	"github.com/RaduBerinde/btreemap"

	"holloway.example/rootcast/internal/model/kv"
)

// A user who has lost the grant for a key has no control over the lease or TTL that it gave the key:
//   - It cannot renew or revoke the lease, so the key expires at the deadline that it had.
//   - Any later write removes the lifetime, so the expiry deletes no data of another user.
//
// A lease that also has a key under a remaining grant is not refused. Its
// revoked keys leave it, with its current deadline as their own.
//
// These rules are evaluated on use, so a policy change visits no key. See journal/grant-lifetimes.md.

// fullAccessWriter is the attachment.writer of a key that a user with full access attached to a restricted user's lease.
const fullAccessWriter = kv.UnmappedUser

// encodeWriter returns the attachment.writer of a put by user. Zero stands
// for the user of the lease, or for full access if id is zero.
func (m *Machine) encodeWriter(user uint32, id kv.LeaseID) uint32 {
	if m.level.LacksGrantLifetimes() || user == m.leases.live[id].user {
		return 0
	}
	return cmp.Or(user, fullAccessWriter)
}

// getUnknownWriter returns the attachment.writer of a put by either full access or a user who had lost the grant before
// writers were recorded. It is the value that zero stands for, which encodeWriter never returns.
func (m *Machine) getUnknownWriter(id kv.LeaseID) uint32 {
	return cmp.Or(m.leases.live[id].user, fullAccessWriter)
}

// forgetTTLWriters is part of the rise to LevelCapacity. Below LevelIsolation no writer was recorded, and what later levels inferred
// or left at zero cannot be told from a record. A TTL keeps its writer only if it provably follows the rise to LevelIsolation.
func (m *Machine) forgetTTLWriters() {
	// The horizon is at least the version of that rise, and each recorded deletion follows it.
	horizon := m.keys.GetDeletionHorizon()
	if m.policy.Version == 0 || horizon == 0 {
		return
	}
	attachments := &m.leases.attachments
	attachments.root = attachments.setWriters(attachments.root, func(attached *attachment) uint32 {
		if attached.lease != 0 || m.keys.MayHaveDeleted(attached.key, horizon, m.level) {
			return attached.writer
		}
		return m.getUnknownWriter(0)
	})
}

// checkTTLWriter refuses an add or append if it is unknown whether that must keep or remove the key's TTL.
// LevelProvenance exempts full access.
func (m *Machine) checkTTLWriter(user uint32, key string) error {
	if m.level.GuessesTTLWriters() || m.level == LevelProvenance && user == 0 {
		return nil
	}
	if attached, _ := m.leases.attachments.findAttachment(key); attached.lease != 0 || attached.writer != m.getUnknownWriter(0) {
		return nil
	}
	origin := "before feature level 7"
	if m.level == LevelProvenance {
		origin = "under release 0.3.0" // The message is part of the deduplication record.
	}
	return kv.Errorf(kv.CodeInvalidArgument, "key %q has a TTL that an unknown user set %s: put or delete the key in an earlier commit", key, origin)
}

func (m *Machine) hasLostGrant(user uint32, key string) bool {
	_, isWritable := m.policy.GetAccess(user).FindWritablePrefix(key)
	return user != 0 && !isWritable
}

// hasRevokedWriter reports whether attached is known to be from a user who may no longer write its key.
func (m *Machine) hasRevokedWriter(attached attachment) bool {
	return !m.level.LacksGrantLifetimes() && attached.writer != fullAccessWriter && attached.writer != m.getUnknownWriter(attached.lease) &&
		m.hasLostGrant(cmp.Or(attached.writer, m.leases.live[attached.lease].user), attached.key)
}

// mustRemoveLifetime reports whether an add or append by user removes the lease or TTL of key.
// Below LevelCapacity, full access keeps a TTL of an unknown writer.
func (m *Machine) mustRemoveLifetime(user uint32, key string) bool {
	attached, isAttached := m.leases.attachments.findAttachment(key)
	return isAttached && (m.hasRevokedWriter(attached) ||
		attached.writer == m.getUnknownWriter(attached.lease) && (attached.lease != 0 || user != 0))
}

// hasRevokedLifetime reports whether key has a lease or a TTL from a user who may no longer write it.
func (m *Machine) hasRevokedLifetime(key string) bool {
	attached, isAttached := m.leases.attachments.findAttachment(key)
	return isAttached && m.hasRevokedWriter(attached)
}

// authorizeLeasedKeys checks that user may still write every key that it attached to its
// lease, or splits off the others. It takes one seek for each grant that holds such keys, however many they are.
func (m *Machine) authorizeLeasedKeys(user uint32, id kv.LeaseID) error {
	if m.level.LacksGrantLifetimes() || m.leases.live[id].keyCount == 0 {
		return nil
	}
	access := m.policy.GetAccess(user)
	for start := ""; ; {
		leased, isFound := m.leases.findLeasedKey(id, start)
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
		case !m.leases.isAttached(leased):
			m.leases.removeLeasedKey(leased)
		case !m.hasRevokedLifetime(leased.key):
		case !m.level.RefusesPartlyRevokedLease() && m.hasWritableKey(access, id):
			m.splitOffRevokedKeys(user, id)
			return nil
		default:
			return kv.Errorf(kv.CodePermissionDenied, "lease %d holds key %.128q, for which user %d has no read-write grant", id, leased.key, user)
		}
	}
}

// hasWritableKey reports whether the lease has a key under a read-write grant of access.
func (m *Machine) hasWritableKey(access kv.Access, id kv.LeaseID) bool {
	for grant := range access.FindGrants() {
		for grant.IsWritable {
			leased, isFound := m.leases.findLeasedKey(id, grant.Prefix)
			if !isFound || !strings.HasPrefix(leased.key, grant.Prefix) {
				break
			} else if m.leases.isAttached(leased) {
				return true
			}
			m.leases.removeLeasedKey(leased)
		}
	}
	return false
}

func (m *Machine) splitOffRevokedKeys(user uint32, id kv.LeaseID) {
	deadline := m.leases.computeDeadline(m.leases.live[id].lease)
	for _, leased := range m.leases.listLeasedKeys(id) {
		if m.leases.isAttached(leased) && m.hasRevokedLifetime(leased.key) {
			m.leases.detachKey(leased.key)
			m.leases.attachKey(attachment{key: leased.key, deadline: deadline, writer: user})
		}
	}
}

// findLeasedKey returns the lease's least element of leasedKeys whose key is not below start. It may be stale.
func (t *leaseTable) findLeasedKey(id kv.LeaseID, start string) (leased leasedKey, isFound bool) {
	for leased := range t.leasedKeys.Ascend(btreemap.GE(leasedKey{id, start}), btreemap.LT(leasedKey{lease: id + 1})) {
		return leased, true
	}
	return leasedKey{}, false
}
