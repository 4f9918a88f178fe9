package statemachine

import (
	"cmp"
	"strings"
	"time"

	"github.com/RaduBerinde/btreemap"
	"github.com/zeebo/xxh3"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/replicated"
)

// attachmentOverheadBytes estimates the memory of an attachment besides its key.
const attachmentOverheadBytes = 128

// sweptKeysPerEntry is how many keys of deleted prefixes each log entry removes from leaseTable.leasedKeys.
const sweptKeysPerEntry = 64

// leaseRecord is the replicated state of a lease.
type leaseRecord struct {
	id             kv.LeaseID
	ttl, renewedAt time.Duration
	// user is the wire.CommitBody.User of the grant.
	user uint32
}

// Code implements wire.Layout.
func (r *leaseRecord) Code(c *wire.Codec) {
	wire.Uint(c, &r.id)
	c.Duration(&r.ttl)
	c.Int64((*int64)(&r.renewedAt))
	c.OptionalUint32(&r.user)
}

// lease is the part of a lease that never changes. slot locates its renewal time, and is local to a process.
type lease struct {
	ttl  time.Duration
	slot int
	user uint32
}

func (l lease) computeChecksum(id kv.LeaseID, renewedAt time.Duration) uint64 {
	return replicated.HashNumbers(uint64(id), uint64(l.ttl), uint64(renewedAt)) * (2*uint64(l.user) + 1)
}

// liveLease is a lease with the fields that only the machine needs.
type liveLease struct {
	lease
	// keyCount counts the lease's elements of leaseTable.leasedKeys, stale ones included.
	keyCount int
	// indexedDeadline is the lease's key in leaseTable.expiries.
	indexedDeadline time.Duration
	// exactGeneration is the leaseTable.detachGeneration at which keyCount was last made exact.
	exactGeneration uint64
}

// attachment ends a key's life with a lease, or at a deadline if lease is zero.
type attachment struct {
	key      string
	lease    kv.LeaseID
	deadline time.Duration
	// writer identifies the user of the put. See encodeWriter.
	writer uint32
}

// Code implements wire.Layout.
func (a *attachment) Code(c *wire.Codec) {
	c.String(&a.key)
	wire.Uint(c, &a.lease)
	c.Int64((*int64)(&a.deadline))
	c.OptionalUint32(&a.writer)
}

func (a *attachment) computeChecksum() uint64 {
	return replicated.HashNumbers(xxh3.HashString(a.key), uint64(a.lease), uint64(a.deadline), uint64(a.writer))
}

func measureAttachment(key string) uint64 { return uint64(attachmentOverheadBytes + len(key)) }

type expiry struct {
	deadline time.Duration
	lease    kv.LeaseID
}

func compareExpiries(a, b expiry) int {
	return cmp.Or(cmp.Compare(a.deadline, b.deadline), cmp.Compare(a.lease, b.lease))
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
	leases *btreemap.BTreeMap[kv.LeaseID, lease]
	// attachmentRoot and renewals are set only in a captured state.
	attachmentRoot *attachmentNode
	renewals       renewalPages
	// extendedAt is the log time of the last election, which counts as a renewal of every lease.
	extendedAt time.Duration
	// checksum is the sum of the checksums of the leases, and in a captured state also of the attachments.
	checksum uint64
}

func (s *leaseState) exportRecords(emitRecord func(kind byte, value wire.Layout)) {
	for id, granted := range s.leases.Ascend(btreemap.Min[kv.LeaseID](), btreemap.Max[kv.LeaseID]()) {
		emitRecord(replicated.RecordLease, &leaseRecord{id, granted.ttl, s.renewals.getTime(granted.slot), granted.user})
	}
	s.attachmentRoot.visitAll(func(attached *attachment) { emitRecord(replicated.RecordAttachment, attached) })
}

// leaseTable holds the leases and the keys whose life is limited.
//
// Renewals are by far the most frequent change, so one modifies no tree. A lease's key in
// expiries is therefore only a lower bound, which is corrected when log time reaches it.
type leaseTable struct {
	leaseState
	attachments attachmentTree
	live        map[kv.LeaseID]liveLease
	slots       renewalSlots
	// userCounts holds the number of leases of each nonzero user that has any.
	userCounts map[uint32]uint64
	// expiries has one key for each lease.
	expiries *btreemap.BTreeMap[expiry, struct{}]
	// leasedKeys has one key for each attachment with a lease. It may also have a stale one for an attachment in
	// detached, the subtrees that prefix deletions removed. Those are local to a process, and no result depends on them.
	leasedKeys *btreemap.BTreeMap[leasedKey, struct{}]
	detached   []*attachmentNode
	// detachGeneration counts the prefix deletions that removed a leased key.
	detachGeneration uint64
	// captured is the result of the last captureState, and isChanged is set by a later change of leases.
	captured  leaseState
	isChanged bool
}

func newLeaseTable() leaseTable {
	return leaseTable{
		leaseState: leaseState{leases: btreemap.New[kv.LeaseID, lease](btreeDegree, cmp.Compare)},
		expiries:   btreemap.New[expiry, struct{}](btreeDegree, compareExpiries),
		leasedKeys: btreemap.New[leasedKey, struct{}](btreeDegree, compareLeasedKeys),
		live:       map[kv.LeaseID]liveLease{},
		userCounts: map[uint32]uint64{},
		isChanged:  true,
	}
}

// captureState returns an immutable copy in constant time.
func (t *leaseTable) captureState() leaseState {
	if t.isChanged {
		t.captured.leases, t.isChanged = t.leases.Clone(), false
	}
	t.captured.attachmentRoot, t.captured.renewals = t.attachments.captureRoot(), t.slots.capturePages()
	t.captured.extendedAt, t.captured.checksum = t.extendedAt, t.checksum+t.summarizeAttachments().checksum
	return t.captured
}

func (t *leaseTable) summarizeAttachments() attachmentSummary { return t.attachments.root.getSummary() }

func (t *leaseTable) addLease(record leaseRecord) {
	added := liveLease{lease: lease{ttl: record.ttl, slot: t.slots.allocateSlot(), user: record.user}, indexedDeadline: record.renewedAt + record.ttl}
	t.slots.setTime(added.slot, record.renewedAt)
	t.live[record.id] = added
	t.adjustUserCount(record.user, 1)
	t.leases.ReplaceOrInsert(record.id, added.lease)
	t.expiries.ReplaceOrInsert(expiry{deadline: added.indexedDeadline, lease: record.id}, struct{}{})
	t.checksum += added.computeChecksum(record.id, record.renewedAt)
	t.isChanged = true
}

// renewLease returns the lease's TTL, or zero if it does not exist.
func (t *leaseTable) renewLease(id kv.LeaseID, now time.Duration) time.Duration {
	renewed, ok := t.live[id]
	if ok {
		t.checksum += renewed.computeChecksum(id, now) - renewed.computeChecksum(id, t.slots.pages.getTime(renewed.slot))
		t.slots.setTime(renewed.slot, now)
	}
	return renewed.ttl
}

func (t *leaseTable) computeDeadline(granted lease) time.Duration {
	return max(t.slots.pages.getTime(granted.slot), t.extendedAt) + granted.ttl
}

// findDue returns the lease or else the key with the earliest deadline, if that has passed. A key precedes a lease with the same deadline.
func (t *leaseTable) findDue(now time.Duration) (id kv.LeaseID, key string, isFound bool) {
	for keyDeadline := t.summarizeAttachments().minDeadline; ; {
		due, _, hasLease := t.expiries.Min()
		if keyDeadline <= now && (!hasLease || keyDeadline <= due.deadline) {
			return 0, t.attachments.findNextExpiry(), true
		}
		if !hasLease || due.deadline > now {
			return 0, "", false
		}
		indexed := t.live[due.lease]
		indexed.indexedDeadline = t.computeDeadline(indexed.lease)
		if indexed.indexedDeadline == due.deadline {
			return due.lease, "", true
		}
		t.live[due.lease] = indexed
		t.expiries.DeleteMin()
		t.expiries.ReplaceOrInsert(expiry{deadline: indexed.indexedDeadline, lease: due.lease}, struct{}{})
	}
}

// removeLeaseRecord removes an existing lease. The caller detaches its keys.
func (t *leaseTable) removeLeaseRecord(id kv.LeaseID) {
	old := t.live[id]
	delete(t.live, id)
	t.adjustUserCount(old.user, -1)
	t.leases.Delete(id)
	t.expiries.Delete(expiry{deadline: old.indexedDeadline, lease: id})
	t.checksum -= old.computeChecksum(id, t.slots.pages.getTime(old.slot))
	t.slots.free = append(t.slots.free, old.slot)
	t.isChanged = true
}

// removeLease removes a lease if it exists, and appends its keys to keys.
func (t *leaseTable) removeLease(id kv.LeaseID, keys []string) []string {
	if _, exists := t.live[id]; !exists {
		return keys
	}
	t.removeLeaseRecord(id)
	for _, leased := range t.listLeasedKeys(id) {
		t.removeLeasedKey(leased)
		if t.isAttached(leased) {
			t.attachments.remove(leased.key)
			keys = append(keys, leased.key)
		}
	}
	return keys
}

func (t *leaseTable) listLeasedKeys(id kv.LeaseID) (keys []leasedKey) {
	for leased := range t.leasedKeys.Ascend(btreemap.GE(leasedKey{lease: id}), btreemap.LT(leasedKey{lease: id + 1})) {
		keys = append(keys, leased)
	}
	return keys
}

func (t *leaseTable) isAttached(leased leasedKey) bool {
	attached, _ := t.attachments.findAttachment(leased.key)
	return attached.lease == leased.lease
}

func (t *leaseTable) removeLeasedKey(leased leasedKey) {
	if _, _, isRemoved := t.leasedKeys.Delete(leased); isRemoved {
		t.adjustKeyCount(leased.lease, -1)
	}
}

// attachKey adds the attachment of a key that has none.
func (t *leaseTable) attachKey(attached attachment) {
	// So detached and attachments together never hold more keys than attachments may.
	t.sweepDetached(1)
	t.attachments.insert(attached)
	if attached.lease == 0 {
		return
	}
	if _, _, wasStale := t.leasedKeys.ReplaceOrInsert(leasedKey{attached.lease, attached.key}, struct{}{}); !wasStale {
		t.adjustKeyCount(attached.lease, 1)
	}
}

func (t *leaseTable) detachKey(key string) {
	if old, isAttached := t.attachments.findAttachment(key); isAttached {
		t.attachments.remove(key)
		if old.lease != 0 {
			t.removeLeasedKey(leasedKey{old.lease, key})
		}
	}
}

// detachPrefix takes logarithmic time, and leaves the keys' elements of leasedKeys to sweepDetached.
func (t *leaseTable) detachPrefix(prefix string) {
	if removed := t.attachments.removePrefix(prefix); removed.getSummary().leasedCount > 0 {
		t.detachGeneration++
		t.addDetached(removed)
	}
}

func (t *leaseTable) addDetached(subtree *attachmentNode) {
	if subtree.getSummary().leasedCount > 0 {
		t.detached = append(t.detached, subtree)
	}
}

// sweepDetached removes up to keyCount stale elements of leasedKeys.
func (t *leaseTable) sweepDetached(keyCount int) {
	for ; keyCount > 0 && len(t.detached) > 0; keyCount-- {
		last := len(t.detached) - 1
		n := t.detached[last]
		t.detached[last], t.detached = nil, t.detached[:last]
		t.addDetached(n.right)
		t.addDetached(n.left)
		if leased := (leasedKey{n.lease, n.key}); n.lease != 0 && !t.isAttached(leased) {
			t.removeLeasedKey(leased)
		}
	}
}

// checkKeyCount checks that an existing lease has room for addedCount more keys. A refusal rests on the exact count.
func (t *leaseTable) checkKeyCount(id kv.LeaseID, addedCount int) error {
	if owner := t.live[id]; owner.keyCount+addedCount > kv.MaxLeaseKeys && owner.exactGeneration != t.detachGeneration {
		t.removeStaleKeys(id)
	}
	return kv.CheckLimit("key count of the lease", t.live[id].keyCount+addedCount, kv.MaxLeaseKeys)
}

// removeStaleKeys makes the lease's keyCount exact. It scans the lease only after it has
// swept as many detached keys, so its cost is amortized against the puts of those.
func (t *leaseTable) removeStaleKeys(id kv.LeaseID) {
	if t.sweepDetached(kv.MaxLeaseKeys); len(t.detached) > 0 {
		for _, leased := range t.listLeasedKeys(id) {
			if !t.isAttached(leased) {
				t.removeLeasedKey(leased)
			}
		}
	}
	owner := t.live[id]
	owner.exactGeneration = t.detachGeneration
	t.live[id] = owner
}

func (t *leaseTable) adjustKeyCount(id kv.LeaseID, delta int) {
	if owner, ok := t.live[id]; ok {
		owner.keyCount += delta
		t.live[id] = owner
	}
}

// importRecord adds a record of exportRecords. The header's checksum detects a missing or repeated one.
func (t *leaseTable) importRecord(codec *wire.Codec, kind byte, body []byte) error {
	if kind == replicated.RecordLease {
		var decoded leaseRecord
		err := codec.Parse(body, &decoded)
		t.addLease(decoded)
		return err
	}
	var decoded attachment
	err := codec.Parse(body, &decoded)
	t.attachKey(decoded)
	return err
}
