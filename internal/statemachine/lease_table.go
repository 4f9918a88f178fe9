package statemachine

import (
	"cmp"
	"strings"
	"time"

	"github.com/RaduBerinde/btreemap"
	"github.com/zeebo/xxh3"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
)

// attachmentOverheadBytes estimates the memory of an attachment besides its key.
const attachmentOverheadBytes = 128

type lease struct {
	id             kv.LeaseID
	ttl, renewedAt time.Duration
	// keyCount is derived from the attachments.
	keyCount int
}

// Code implements wire.Layout.
func (l *lease) Code(c *wire.Codec) {
	wire.Uint(c, &l.id)
	c.Duration(&l.ttl)
	c.Int64((*int64)(&l.renewedAt))
}

func (l *lease) computeChecksum() uint64 {
	return hashNumbers(uint64(l.id), uint64(l.ttl), uint64(l.renewedAt))
}

func (l *lease) buildExpiry() expiry { return expiry{deadline: l.renewedAt + l.ttl, lease: l.id} }

// attachment ends a key's life with a lease, or at a deadline if lease is zero.
type attachment struct {
	key      string
	lease    kv.LeaseID
	deadline time.Duration
}

// Code implements wire.Layout.
func (a *attachment) Code(c *wire.Codec) {
	c.String(&a.key)
	wire.Uint(c, &a.lease)
	c.Int64((*int64)(&a.deadline))
}

func (a *attachment) computeChecksum() uint64 {
	return hashNumbers(xxh3.HashString(a.key), uint64(a.lease), uint64(a.deadline), 0)
}

func measureAttachment(key string) uint64 { return uint64(attachmentOverheadBytes + len(key)) }

// expiry is the deadline of a lease, or of key if lease is zero.
type expiry struct {
	deadline time.Duration
	lease    kv.LeaseID
	key      string
}

func compareExpiries(a, b expiry) int {
	if a.deadline != b.deadline {
		return cmp.Compare(a.deadline, b.deadline)
	}
	return compareLeasedKeys(leasedKey{a.lease, a.key}, leasedKey{b.lease, b.key})
}

type leasedKey struct {
	lease kv.LeaseID
	key   string
}

func compareLeasedKeys(a, b leasedKey) int {
	if a.lease != b.lease {
		return cmp.Compare(a.lease, b.lease)
	}
	return strings.Compare(a.key, b.key)
}

// leaseState is the replicated part of a leaseTable.
//
// Invariant: the key of every attachment is present, and its lease, if any, is in leases.
type leaseState struct {
	leases      *btreemap.BTreeMap[kv.LeaseID, lease]
	attachments *btreemap.BTreeMap[string, attachment]
	// extendedAt is the log time of the last election, which counts as a renewal of every lease.
	extendedAt time.Duration
	// checksum is the sum of the checksums of the leases and the attachments.
	checksum uint64
}

func (s *leaseState) exportRecords(emitRecord func(kind byte, value wire.Layout)) {
	for _, granted := range s.leases.Ascend(btreemap.Min[kv.LeaseID](), btreemap.Max[kv.LeaseID]()) {
		emitRecord(recordLease, &granted)
	}
	for _, attached := range s.attachments.Ascend(btreemap.Min[string](), btreemap.Max[string]()) {
		emitRecord(recordAttachment, &attached)
	}
}

// leaseTable holds the leases and the keys whose life is limited.
type leaseTable struct {
	leaseState
	// expiries has one key for each lease, and for each attachment without a lease.
	expiries *btreemap.BTreeMap[expiry, struct{}]
	// leasedKeys has one key for each attachment with a lease.
	leasedKeys      *btreemap.BTreeMap[leasedKey, struct{}]
	attachmentBytes uint64
	// captured is the result of the last captureState, and isChanged is set by a later change of the maps.
	captured  leaseState
	isChanged bool
}

func newLeaseTable() leaseTable {
	return leaseTable{
		leaseState: leaseState{
			leases:      btreemap.New[kv.LeaseID, lease](btreeDegree, cmp.Compare),
			attachments: btreemap.New[string, attachment](btreeDegree, strings.Compare),
		},
		expiries:   btreemap.New[expiry, struct{}](btreeDegree, compareExpiries),
		leasedKeys: btreemap.New[leasedKey, struct{}](btreeDegree, compareLeasedKeys),
		isChanged:  true,
	}
}

// captureState returns an immutable copy in constant time.
func (t *leaseTable) captureState() leaseState {
	if t.isChanged {
		t.captured.leases, t.captured.attachments, t.isChanged = t.leases.Clone(), t.attachments.Clone(), false
	}
	t.captured.extendedAt, t.captured.checksum = t.extendedAt, t.checksum
	return t.captured
}

func (t *leaseTable) findLease(id kv.LeaseID) (lease, bool) {
	_, found, ok := t.leases.Get(id)
	return found, ok
}

func (t *leaseTable) storeLease(stored lease) {
	if _, old, isReplaced := t.leases.ReplaceOrInsert(stored.id, stored); isReplaced {
		t.expiries.Delete(old.buildExpiry())
		t.checksum -= old.computeChecksum()
	}
	t.expiries.ReplaceOrInsert(stored.buildExpiry(), struct{}{})
	t.checksum += stored.computeChecksum()
	t.isChanged = true
}

// removeLease removes a lease if it exists, and appends its keys to keys.
func (t *leaseTable) removeLease(id kv.LeaseID, keys []string) []string {
	_, old, ok := t.leases.Delete(id)
	if !ok {
		return keys
	}
	t.expiries.Delete(old.buildExpiry())
	t.checksum -= old.computeChecksum()
	t.isChanged = true
	start := len(keys)
	for leased := range t.leasedKeys.Ascend(btreemap.GE(leasedKey{lease: id}), btreemap.LT(leasedKey{lease: id + 1})) {
		keys = append(keys, leased.key)
	}
	for _, key := range keys[start:] {
		t.detachKey(key)
	}
	return keys
}

// attachKey adds the attachment of a key that has none.
func (t *leaseTable) attachKey(attached attachment) {
	t.attachments.ReplaceOrInsert(attached.key, attached)
	t.attachmentBytes += measureAttachment(attached.key)
	t.checksum += attached.computeChecksum()
	t.isChanged = true
	if attached.lease == 0 {
		t.expiries.ReplaceOrInsert(expiry{deadline: attached.deadline, key: attached.key}, struct{}{})
		return
	}
	t.leasedKeys.ReplaceOrInsert(leasedKey{attached.lease, attached.key}, struct{}{})
	t.adjustKeyCount(attached.lease, 1)
}

func (t *leaseTable) detachKey(key string) {
	// Delete would copy the path of an absent key.
	if !t.attachments.Has(key) {
		return
	}
	_, old, _ := t.attachments.Delete(key)
	t.attachmentBytes -= measureAttachment(key)
	t.checksum -= old.computeChecksum()
	t.isChanged = true
	if old.lease == 0 {
		t.expiries.Delete(expiry{deadline: old.deadline, key: key})
		return
	}
	t.leasedKeys.Delete(leasedKey{old.lease, key})
	t.adjustKeyCount(old.lease, -1)
}

func (t *leaseTable) detachPrefix(prefix string) {
	var keys []string
	for key := range t.attachments.Ascend(btreemap.GE(prefix), btreemap.Max[string]()) {
		if !strings.HasPrefix(key, prefix) {
			break
		}
		keys = append(keys, key)
	}
	for _, key := range keys {
		t.detachKey(key)
	}
}

func (t *leaseTable) adjustKeyCount(id kv.LeaseID, delta int) {
	if owner, ok := t.findLease(id); ok {
		owner.keyCount += delta
		t.leases.ReplaceOrInsert(id, owner)
	}
}

// importRecord adds a record of exportRecords. The header's checksum detects a missing or repeated one.
func (t *leaseTable) importRecord(codec *wire.Codec, kind byte, body []byte) error {
	if kind == recordLease {
		var decoded lease
		err := codec.Parse(body, &decoded)
		t.storeLease(decoded)
		return err
	}
	var decoded attachment
	err := codec.Parse(body, &decoded)
	t.attachKey(decoded)
	return err
}
