package statemachine

import (
	"strings"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/txn"
)

// maxUnloggedTime bounds the time between entries while a key has a TTL or a rank waits at
// a barrier. An election loses that time, and the key or the hold expires later by as much.
const maxUnloggedTime = time.Second

// RenewalEvent is the result of the renewal with Tag.
type RenewalEvent struct {
	Tag   uint64
	Reply wire.RenewReply
}

// AppendRenewal appends a renewal of leases to batch. tag is echoed in the RenewalEvent.
func AppendRenewal(batch []byte, tag uint64, renew *wire.Renew) []byte {
	var codec wire.Codec
	return appendCommand(batch, command{kind: commandRenewal, tag: tag, body: codec.Append(nil, renew)})
}

func (m *Machine) applyRenewal(tag uint64, body []byte) {
	var renew wire.Renew
	if m.codec.Parse(body, &renew) != nil || len(renew.Users) > 0 && m.level.LacksUsers() {
		return
	}
	ttls := make([]time.Duration, len(renew.Leases))
	for index, id := range renew.Leases {
		ttls[index] = wire.DeniedTTL
		if m.mayRenew(renew.GetUser(index), id) {
			ttls[index] = m.leases.renewLease(id, m.logTime)
		}
	}
	m.pending.Renewals = append(m.pending.Renewals, RenewalEvent{tag, wire.RenewReply{Version: m.version, TTLs: ttls}})
}

// executeLeaseOperation commits a valid grant or revocation.
func (m *Machine) executeLeaseOperation(user uint32, operation *kv.Operation) wire.CommitReply {
	if operation.Kind == kv.OperationRevokeLease {
		m.commitDeletions(m.leases.removeLease(operation.Lease, nil))
	} else if err := m.checkLeaseCount(user); err != nil {
		return m.buildRefusal(err)
	} else {
		m.version++
		m.leases.addLease(leaseRecord{id: kv.LeaseID(m.version), ttl: operation.TTL, renewedAt: m.logTime, user: user})
	}
	return wire.CommitReply{Version: m.version}
}

// checkAttachments returns an error if a put names a lease that has ended, or would pass a limit.
// It gives no credit for the keys that the transaction detaches.
func (m *Machine) checkAttachments(user uint32, writes []txn.Write) error {
	var addedCounts map[kv.LeaseID]int
	isCounted := map[leasedKey]bool{}
	initialBytes := m.leases.summarizeAttachments().totalBytes
	totalBytes := initialBytes
	for index := range writes {
		next := &writes[index]
		if next.KeepsLifetime {
			if err := m.checkTTLWriter(user, next.Key); err != nil {
				return err
			}
		}
		put := leasedKey{next.Lease, next.Key}
		if !next.HasLifetime() || isCounted[put] {
			continue
		}
		if !m.level.CountsRepeatedPuts() {
			isCounted[put] = true
		}
		previous, isAttached := m.leases.attachments.findAttachment(next.Key)
		if !isAttached {
			totalBytes += measureAttachment(next.Key)
		}
		if next.Lease == 0 || next.Lease == previous.lease || next.Origin == txn.OriginMove {
			continue
		}
		if _, ok := m.leases.live[next.Lease]; !ok {
			return kv.Errorf(kv.CodeLeaseExpired, "lease %d of key %q does not exist at version %d", next.Lease, next.Key, m.version)
		}
		if addedCounts == nil {
			addedCounts = map[kv.LeaseID]int{}
		}
		addedCounts[next.Lease]++
		if err := m.leases.checkKeyCount(next.Lease, addedCounts[next.Lease]); err != nil {
			return err
		}
	}
	limitBytes, explanation := m.scaleLimit(m.limits.LeasedKeyBytes), leaseLimitCause{}
	if totalBytes > initialBytes {
		limitBytes, explanation = m.limitByLeaseQuota(limitBytes, 1, m.measureLeaseBytes()-initialBytes)
	}
	if user != 0 && totalBytes > initialBytes {
		limitBytes -= limitBytes / 4 // reserved for users with full access
	}
	if totalBytes > limitBytes {
		return kv.Errorf(kv.CodeQuotaExceeded, "keys with a lease or a TTL would take %d bytes, and the limit is %d%s", totalBytes, limitBytes, explanation)
	}
	// No grant has more than is free while the table is at most half full.
	if freeBytes := limitBytes - totalBytes; !m.level.LacksUserShares() && user != 0 && totalBytes > freeBytes {
		return m.checkAttachmentShares(user, writes, freeBytes)
	}
	return nil
}

// checkAttachmentShares lets the keys with a lifetime under one grant take no more than
// freeBytes, which remain after writes, so that a job always leaves room for others.
func (m *Machine) checkAttachmentShares(user uint32, writes []txn.Write, freeBytes uint64) error {
	access, grantBytes, isCounted := m.policy.GetAccess(user), map[string]uint64{}, map[string]bool{}
	for index := range writes {
		key := writes[index].Key
		if !writes[index].HasLifetime() || isCounted[key] {
			continue
		}
		isCounted[key] = true
		if _, isAttached := m.leases.attachments.findAttachment(key); isAttached {
			continue
		}
		prefix, _ := access.FindWritablePrefix(key)
		if grantBytes[prefix] == 0 {
			grantBytes[prefix] = m.leases.attachments.root.measurePrefix(prefix)
		}
		if grantBytes[prefix] += measureAttachment(key); grantBytes[prefix] > freeBytes {
			return kv.Errorf(kv.CodeQuotaExceeded, "keys with a lease or a TTL under %.128q would take %d bytes, and only %d would remain free for other jobs",
				prefix, grantBytes[prefix], freeBytes)
		}
	}
	return nil
}

// updateAttachment follows an applied write. An add or an append keeps the key's
// lease or deadline, unless the user who set that has lost its grant.
func (m *Machine) updateAttachment(user uint32, applied *txn.Write) {
	switch {
	case m.leases.attachments.root == nil:
	case applied.Kind == txn.WriteDeletePrefix:
		m.leases.detachPrefix(applied.Key)
	case !applied.KeepsLifetime || m.mustRemoveLifetime(user, applied.Key):
		m.leases.detachKey(applied.Key)
	}
	// applied.Key aliases the log entry, which an attachment must not retain.
	switch {
	case applied.Lease != 0:
		m.leases.attachKey(attachment{key: strings.Clone(applied.Key), lease: applied.Lease, writer: m.encodeWriter(user, applied.Lease)})
	case applied.TTL != 0:
		m.leases.attachKey(attachment{key: strings.Clone(applied.Key), deadline: m.logTime + applied.TTL, writer: m.encodeWriter(user, 0)})
	}
}

// commitDeletions deletes detached keys at the next version.
func (m *Machine) commitDeletions(keys []string) {
	var operations []kv.Operation
	for _, key := range keys {
		operations = append(operations, kv.Operation{Kind: kv.OperationDelete, Key: key})
	}
	m.commitOwnOperations(operations)
}

// commitOwnOperations applies deletions that no client sent, at the next version. No quota is consulted.
func (m *Machine) commitOwnOperations(operations []kv.Operation) {
	commit := wire.CommitBody{Txn: kv.Txn{Operations: operations}}
	body := m.codec.Append(nil, &commit)
	set := m.keys.EvaluateOperations(commit.Txn.Operations, m.version+1)
	m.keys.SkipQuotas()
	m.commitWrites(set.Writes, body)
	m.pending.entryBytes += uint64(len(body))
}

// addLeaseDeadline lowers the update's NextDeadline to a lower bound on that of the leases and expiring keys.
func (m *Machine) addLeaseDeadline(update *Update) {
	deadline := m.leases.summarizeAttachments().minDeadline
	if deadline != noDeadline {
		deadline = min(deadline, m.logTime+maxUnloggedTime)
	}
	if next, _, ok := m.leases.expiries.Min(); ok {
		deadline = min(deadline, next.deadline)
	}
	if deadline == noDeadline {
		return
	}
	if delay := max(deadline-m.logTime, 0); !update.HasDeadline || delay < update.NextDeadline {
		update.NextDeadline, update.HasDeadline = delay, true
	}
}
