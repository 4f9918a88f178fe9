package statemachine

import (
	"regexp"
	"strings"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/txn"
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
	if m.codec.Parse(body, &renew) != nil || len(renew.Users) > 0 && m.level.LacksUsers() {
		return
	}
	ttls := make([]time.Duration, len(renew.Leases))
	for index, id := range renew.Leases {
		ttls[index] = m.leases.Renew(m.getContext(), renew.GetUser(index), id, m.isLockKey)
	}
	m.pending.Renewals = append(m.pending.Renewals, RenewalEvent{tag, wire.RenewReply{Version: m.version, TTLs: ttls}})
}

var sequentialNamePattern = regexp.MustCompile(`^(\d{20})(\.\d{5})?$`)

// isLockKey reports whether a sequential put can have created key. Every such key is a contender for the lock of its directory,
// whatever its value. A later write raises its version above that in its name.
func (m *Machine) isLockKey(key string) bool {
	match := sequentialNamePattern.FindStringSubmatch(key[strings.LastIndexByte(key, '/')+1:])
	return match != nil && match[1] <= kv.FormatSequentialKey("", m.keys.GetEditor().Item(key).Version)
}

// executeLeaseOperation commits a valid grant or revocation.
func (m *Machine) executeLeaseOperation(user uint32, operation *kv.Operation) wire.CommitReply {
	if operation.Kind == kv.OperationRevokeLease {
		return m.revokeLease(operation.Lease)
	}
	if err := m.leases.Grant(m.getContext(), user, kv.LeaseID(m.version+1), operation.TTL); err != nil {
		return m.buildRefusal(err)
	}
	m.version++
	return wire.CommitReply{Version: m.version}
}

func (m *Machine) revokeLease(id kv.LeaseID) wire.CommitReply {
	if keyCount, isLimited := m.keys.GetMaxRevokedCount(); isLimited && m.leases.HasMoreKeys(id, keyCount) {
		m.keys.AddCost(txn.Cost{KeyCount: keyCount})
		return m.buildRefusal(txn.ErrBacklogged)
	}
	keys := m.leases.Revoke(id)
	m.keys.AddCost(txn.ComputeExpiryCost(keys)) // The lease quota bounds the memory of the keys.
	m.commitDeletions(keys)
	return wire.CommitReply{Version: m.version}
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
	m.addCost(m.commitWrites(set.Writes, body))
	m.pending.entryBytes += uint64(len(body))
}

// forgetTTLWriters is part of the rise to LevelCapacity. Below LevelIsolation no writer was recorded, and what later levels inferred
// or left at zero cannot be told from a record. A TTL keeps its writer only if it provably follows the rise to LevelIsolation.
func (m *Machine) forgetTTLWriters() {
	// The horizon is at least the version of that rise, and each recorded deletion follows it.
	horizon := m.keys.GetDeletionHorizon()
	if m.rules.GetPolicy().Version == 0 || horizon == 0 {
		return
	}
	m.leases.ForgetTTLWriters(func(key string) bool { return m.keys.MayHaveDeleted(key, horizon, m.level) })
}
