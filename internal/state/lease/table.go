package lease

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

// AttachmentOverheadBytes estimates the memory of an attachment besides its key.
const AttachmentOverheadBytes = 128

// sweptKeysPerEntry is how many keys of deleted prefixes each log entry removes from Table.leasedKeys.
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
	// keyCount counts the lease's elements of Table.leasedKeys, stale ones included.
	keyCount int
	// indexedDeadline is the lease's key in Table.expiries.
	indexedDeadline time.Duration
	// exactGeneration is the Table.detachGeneration at which keyCount was last made exact.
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

// MeasureAttachment estimates the memory that a lease or a TTL adds to key.
func MeasureAttachment(key string) uint64 { return uint64(AttachmentOverheadBytes + len(key)) }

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

// State is the replicated part of a Table. It is immutable.
//
// Invariant: the key of every attachment is present, and its lease, if any, is in leases.
type State struct {
	// ExtendedAt is the log time of the last ExtendAll.
	ExtendedAt time.Duration
	// Checksum is the sum of the checksums of the leases and the attachments.
	Checksum uint64

	leases         *btreemap.BTreeMap[kv.LeaseID, lease]
	attachmentRoot *attachmentNode
	renewals       renewalPages
}

// ExportRecords emits a record for each lease and each attachment.
func (s *State) ExportRecords(emitRecord replicated.EmitFunc) {
	for id, granted := range s.leases.Ascend(btreemap.Min[kv.LeaseID](), btreemap.Max[kv.LeaseID]()) {
		emitRecord(replicated.RecordLease, &leaseRecord{id, granted.ttl, s.renewals.getTime(granted.slot), granted.user})
	}
	s.attachmentRoot.visitAll(func(attached *attachment) { emitRecord(replicated.RecordAttachment, attached) })
}

// Table holds the leases and the keys whose life is limited.
//
// Renewals are by far the most frequent change, so one modifies no tree. A lease's key in
// expiries is therefore only a lower bound, which is corrected when log time reaches it.
type Table struct {
	limits Limits
	leases *btreemap.BTreeMap[kv.LeaseID, lease]
	// extendedAt is the log time of the last election, which counts as a renewal of every lease.
	extendedAt time.Duration
	// checksum is the sum of the checksums of the leases.
	checksum    uint64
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
	// captured is the result of the last CaptureState, and isChanged is set by a later change of leases.
	captured  State
	isChanged bool
}

// NewTable returns an empty table.
func NewTable() Table {
	return Table{
		leases:     btreemap.New[kv.LeaseID, lease](replicated.BTreeDegree, cmp.Compare),
		expiries:   btreemap.New[expiry, struct{}](replicated.BTreeDegree, compareExpiries),
		leasedKeys: btreemap.New[leasedKey, struct{}](replicated.BTreeDegree, compareLeasedKeys),
		live:       map[kv.LeaseID]liveLease{},
		userCounts: map[uint32]uint64{},
		isChanged:  true,
	}
}

// CaptureState returns an immutable copy in constant time.
func (t *Table) CaptureState() State {
	if t.isChanged {
		t.captured.leases, t.isChanged = t.leases.Clone(), false
	}
	t.captured.attachmentRoot, t.captured.renewals = t.attachments.captureRoot(), t.slots.capturePages()
	t.captured.ExtendedAt, t.captured.Checksum = t.extendedAt, t.checksum+t.summarizeAttachments().checksum
	return t.captured
}

func (t *Table) summarizeAttachments() attachmentSummary { return t.attachments.root.getSummary() }

func (t *Table) addLease(record leaseRecord) {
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
func (t *Table) renewLease(id kv.LeaseID, now time.Duration) time.Duration {
	renewed, ok := t.live[id]
	if ok {
		t.checksum += renewed.computeChecksum(id, now) - renewed.computeChecksum(id, t.slots.pages.getTime(renewed.slot))
		t.slots.setTime(renewed.slot, now)
	}
	return renewed.ttl
}

func (t *Table) computeDeadline(granted lease) time.Duration {
	return max(t.slots.pages.getTime(granted.slot), t.extendedAt) + granted.ttl
}

// findDue returns the lease or else the key with the earliest deadline, if that has passed. A key precedes a lease with the same deadline.
func (t *Table) findDue(now time.Duration) (id kv.LeaseID, key string, isFound bool) {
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
func (t *Table) removeLeaseRecord(id kv.LeaseID) {
	old := t.live[id]
	delete(t.live, id)
	t.adjustUserCount(old.user, -1)
	t.leases.Delete(id)
	t.expiries.Delete(expiry{deadline: old.indexedDeadline, lease: id})
	t.checksum -= old.computeChecksum(id, t.slots.pages.getTime(old.slot))
	t.slots.free = append(t.slots.free, old.slot)
	t.isChanged = true
}

// removeLease removes a lease if it exists, and appends its keys to keys. The caller removes those from attachments.
func (t *Table) removeLease(id kv.LeaseID, keys []string) []string {
	if _, exists := t.live[id]; !exists {
		return keys
	}
	t.removeLeaseRecord(id)
	for _, leased := range t.listLeasedKeys(id) {
		t.leasedKeys.Delete(leased)
		if len(t.detached) == 0 || t.isAttached(leased) {
			keys = append(keys, leased.key)
		}
	}
	return keys
}

func (t *Table) listLeasedKeys(id kv.LeaseID) (keys []leasedKey) {
	for leased := range t.leasedKeys.Ascend(btreemap.GE(leasedKey{lease: id}), btreemap.LT(leasedKey{lease: id + 1})) {
		keys = append(keys, leased)
	}
	return keys
}

func (t *Table) isAttached(leased leasedKey) bool {
	attached, _ := t.attachments.findAttachment(leased.key)
	return attached.lease == leased.lease
}

func (t *Table) removeLeasedKey(leased leasedKey) {
	if _, _, isRemoved := t.leasedKeys.Delete(leased); isRemoved {
		t.adjustKeyCount(leased.lease, -1)
	}
}

// attachKey adds the attachment of a key that has none.
func (t *Table) attachKey(attached attachment) {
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

// DetachKey removes the lease or the TTL of key, if it has one.
func (t *Table) DetachKey(key string) {
	if old, isAttached := t.attachments.findAttachment(key); isAttached {
		t.attachments.remove(key)
		if old.lease != 0 {
			t.removeLeasedKey(leasedKey{old.lease, key})
		}
	}
}

// DetachPrefix is DetachKey for the keys under prefix. It takes logarithmic time, and leaves the keys' elements of leasedKeys to sweepDetached.
func (t *Table) DetachPrefix(prefix string) {
	if removed := t.attachments.removePrefix(prefix); removed.getSummary().leasedCount > 0 {
		t.detachGeneration++
		t.addDetached(removed)
	}
}

func (t *Table) addDetached(subtree *attachmentNode) {
	if subtree.getSummary().leasedCount > 0 {
		t.detached = append(t.detached, subtree)
	}
}

// sweepDetached removes up to keyCount stale elements of leasedKeys.
func (t *Table) sweepDetached(keyCount int) {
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
func (t *Table) checkKeyCount(id kv.LeaseID, addedCount int) error {
	if owner := t.live[id]; owner.keyCount+addedCount > kv.MaxLeaseKeys && owner.exactGeneration != t.detachGeneration {
		t.removeStaleKeys(id)
	}
	return kv.CheckLimit("key count of the lease", t.live[id].keyCount+addedCount, kv.MaxLeaseKeys)
}

// removeStaleKeys makes the lease's keyCount exact. It scans the lease only after it has
// swept as many detached keys, so its cost is amortized against the puts of those.
func (t *Table) removeStaleKeys(id kv.LeaseID) {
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

func (t *Table) adjustKeyCount(id kv.LeaseID, delta int) {
	if owner, ok := t.live[id]; ok {
		owner.keyCount += delta
		t.live[id] = owner
	}
}

// ImportRecord adds a record of ExportRecords. The header's checksum detects a missing or repeated one.
func (t *Table) ImportRecord(codec *wire.Codec, kind byte, body []byte) error {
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

func (t *Table) isForeign(id kv.LeaseID, user uint32) bool {
	granted, exists := t.live[id]
	return exists && granted.user != user
}

// adjustUserCount follows the addition or removal of one of user's leases.
func (t *Table) adjustUserCount(user uint32, delta int) {
	if count := t.userCounts[user] + uint64(delta); user == 0 || count == 0 {
		delete(t.userCounts, user)
	} else {
		t.userCounts[user] = count
	}
}
