package statemachine

import (
	"strings"
	"time"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
)

const (
	// maxExpiryCount bounds the leases and keys after which an entry leaves the rest to later entries,
	// so that the end of a large job does not stall commits. With one more lease, it is below kv.MaxCommitOperations.
	maxExpiryCount = 4096
	// maxUnloggedTime bounds the time between entries while a key has a TTL or a rank waits at
	// a barrier. An election loses that time, and the key or the hold expires later by as much.
	maxUnloggedTime = time.Second
)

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
	if m.codec.Parse(body, &renew) != nil || len(renew.Users) > 0 && m.level < LevelAdministration {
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
func (m *Machine) executeLeaseOperation(operation *kv.Operation) wire.CommitReply {
	if operation.Kind == kv.OperationRevokeLease {
		m.commitDeletions(m.leases.removeLease(operation.Lease, nil))
	} else if err := m.checkLeaseCount(m.body.User); err != nil {
		return m.buildRefusal(err)
	} else {
		m.version++
		m.leases.addLease(leaseRecord{id: kv.LeaseID(m.version), ttl: operation.TTL, renewedAt: m.logTime, user: m.body.User})
	}
	return wire.CommitReply{Version: m.version}
}

// checkAttachments returns an error if a put names a lease that has ended, or would pass a limit.
// It gives no credit for the keys that the transaction detaches.
func (m *Machine) checkAttachments(operations []kv.Operation) error {
	var addedCounts map[kv.LeaseID]int
	isCounted := map[leasedKey]bool{}
	initialBytes := m.leases.summarizeAttachments().totalBytes
	totalBytes := initialBytes
	for index := range operations {
		operation := &operations[index]
		if err := m.checkTTLWriter(operation); err != nil {
			return err
		}
		put := leasedKey{operation.Lease, operation.Key}
		if !operation.HasLifetime() || isCounted[put] {
			continue
		}
		if m.level >= LevelAccounting {
			isCounted[put] = true
		}
		previous, isAttached := m.leases.attachments.findAttachment(operation.Key)
		if !isAttached {
			totalBytes += measureAttachment(operation.Key)
		}
		if operation.Lease == 0 || operation.Lease == previous.lease {
			continue
		}
		if _, ok := m.leases.live[operation.Lease]; !ok {
			return kv.Errorf(kv.CodeLeaseExpired, "lease %d of key %q does not exist at version %d", operation.Lease, operation.Key, m.version)
		}
		if addedCounts == nil {
			addedCounts = map[kv.LeaseID]int{}
		}
		addedCounts[operation.Lease]++
		if err := m.leases.checkKeyCount(operation.Lease, addedCounts[operation.Lease]); err != nil {
			return err
		}
	}
	limitBytes := m.limits.LeasedKeyBytes
	if m.body.User != 0 && totalBytes > initialBytes {
		limitBytes -= limitBytes / 4 // reserved for users with full access
	}
	if totalBytes > limitBytes {
		return kv.Errorf(kv.CodeQuotaExceeded, "keys with a lease or a TTL would take %d bytes, and the limit is %d", totalBytes, limitBytes)
	}
	// No grant has more than is free while the table is at most half full.
	if freeBytes := limitBytes - totalBytes; m.level >= LevelAccounting && m.body.User != 0 && totalBytes > freeBytes {
		return m.checkAttachmentShares(operations, freeBytes)
	}
	return nil
}

// checkAttachmentShares lets the keys with a lifetime under one grant take no more than
// freeBytes, which remain after operations, so that a job always leaves room for others.
func (m *Machine) checkAttachmentShares(operations []kv.Operation, freeBytes uint64) error {
	access, grantBytes, isCounted := m.policy.GetAccess(m.body.User), map[string]uint64{}, map[string]bool{}
	for index := range operations {
		key := operations[index].Key
		if !operations[index].HasLifetime() || isCounted[key] {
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

// updateAttachment follows an applied operation. An add or an append keeps the key's
// lease or deadline, unless the user who set that has lost its grant.
func (m *Machine) updateAttachment(operation *kv.Operation) {
	switch {
	case m.leases.attachments.root == nil:
	case isPrefixDeletion(operation.Kind):
		m.leases.detachPrefix(operation.Key)
	case operation.Kind == kv.OperationPut || operation.Kind == kv.OperationDelete || m.mustRemoveLifetime(operation.Key):
		m.leases.detachKey(operation.Key)
	}
	// operation.Key aliases the log entry, which an attachment must not retain.
	switch {
	case operation.Lease != 0:
		m.leases.attachKey(attachment{key: strings.Clone(operation.Key), lease: operation.Lease, writer: m.encodeWriter(operation.Lease)})
	case operation.TTL != 0:
		m.leases.attachKey(attachment{key: strings.Clone(operation.Key), deadline: m.logTime + operation.TTL, writer: m.encodeWriter(0)})
	}
}

// expireLeases ends the leases and keys whose deadline has passed, in one commit.
func (m *Machine) expireLeases() {
	var keys []string
	count := 0
	for ; count+len(keys) < maxExpiryCount; count++ {
		id, key, isFound := m.leases.findDue(m.logTime)
		if !isFound {
			break
		}
		if keys = m.leases.removeLease(id, keys); id == 0 {
			m.leases.detachKey(key)
			keys = append(keys, key)
		}
	}
	if count > 0 {
		m.pending.ExpiredCount += count + len(keys)
		m.commitDeletions(keys)
	}
}

// commitDeletions deletes keys at the next version, and records that as a transaction for History.
func (m *Machine) commitDeletions(keys []string) {
	m.version++
	var commit wire.CommitBody
	for _, key := range keys {
		commit.Txn.Operations = append(commit.Txn.Operations, kv.Operation{Kind: kv.OperationDelete, Key: key})
	}
	writeOperations(m.keys.editor, commit.Txn.Operations, nil, m.version)
	m.recordDeletions(commit.Txn.Operations)
	m.keys.ledger.epoch++
	body := m.codec.Append(nil, &commit)
	m.pending.writes = append(m.pending.writes, appliedCommit{version: m.version, body: body})
	m.pending.entryBytes += uint64(len(body))
	m.pending.Keys = append(m.pending.Keys, keys...)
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
