// Package fetch obtains from the parent what a read needs and the broker lacks: keys, tree nodes and newer versions.
package fetch

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"holloway.example/rootcast/internal/broker/cache"
	"holloway.example/rootcast/internal/broker/upstream"
	"holloway.example/rootcast/internal/model/fingerprint"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/mutation"
	"holloway.example/rootcast/internal/server"
)

// maxFreeKeyCount bounds the keys of a keyFetch or an entryRead that is reused.
const maxFreeKeyCount = 32

// Counters holds totals since the broker started.
type Counters struct {
	// Each missed key or node is either fetched from the parent, or coalesced with a fetch in flight.
	FetchedKeys, CoalescedKeys   uint64
	FetchedNodes, CoalescedNodes uint64
	// StripedKeys counts the FetchedKeys that a member other than the parent has supplied.
	StripedKeys uint64
	// MissedReads counts the reads that asked the parent for keys, and PacedReads their waits for the send window.
	MissedReads, PacedReads uint64
}

// Entries is the entry cache, and the table of the fetches in flight that fill it.
//
// Invariant: every entry equals the tree's at head. Invalidate precedes each advance of
// head, and a reply fills the cache only if it is of exactly that version.
type Entries struct {
	Cache    *cache.Entries
	loop     event.Loop
	head     *server.Head
	upstream *upstream.Upstream
	counters *Counters
	// keyFetches holds, by fingerprint, the newest fetch in flight of each key.
	keyFetches   fetchIndex
	freeFetches  server.FreeList[keyFetch]
	lastKeyFetch uint64
	contended    contendedKeys
	// stripeCount is the number of striped fetches in flight.
	stripeCount int
	// The remaining fields are scratch space.
	read        wire.Read
	readReply   wire.ReadReply
	lookup      *server.Lookup
	currentKeys [][]byte
}

// NewEntries returns an Entries on which SetCache must be called first.
func NewEntries(loop event.Loop, head *server.Head, links *upstream.Upstream, counters *Counters) *Entries {
	return &Entries{loop: loop, head: head, upstream: links, counters: counters, lookup: new(server.Lookup)}
}

// SetCache replaces the cache with entries, which it empties.
func (e *Entries) SetCache(entries *cache.Entries) {
	e.Cache = entries
	e.Cache.Reset(e.getHasher())
}

// keyFetch is a read in flight to the parent, with the reads that rely on it.
type keyFetch struct {
	table  *Entries
	parent *upstream.Link // a standby if the fetch is striped; may be nil
	stripe stripe
	// isCounted is set from Link.StartFetch, at requestTime, until the reply.
	isCounted   bool
	requestTime time.Duration
	sequence    uint64
	minVersion  uint64
	// keys belongs to the read that started the fetch. fingerprints has one for each.
	keys         [][]byte
	fingerprints []uint32
	// isPartial is set if keys omits some that other fetches had asked for.
	isPartial, mayShare bool
	// hedger is nil unless the fetch may be hedged with readKeys, which are all keys of its read.
	hedger   *upstream.Hedger
	readKeys [][]byte
	sendTime time.Duration
	// done and request belong to the read that started the fetch. done is nil once it was called, and request is retained until then.
	done    func(*wire.ReadReply, error)
	request *server.Request
	// awaitedCount is the number of replies that done waits for: this fetch's own, unless it has no keys, and those
	// of the fetches that have it in joined. The parent answers them in any order. err is the first of their errors.
	awaitedCount int
	err          error
	joined       []*keyFetch
	// onReply is handleReply.
	onReply upstream.ReplyHandler
}

func (e *Entries) allocateFetch() *keyFetch {
	fetch := &keyFetch{table: e}
	fetch.onReply = fetch.handleReply
	return fetch
}

func (f *keyFetch) recycle() {
	if cap(f.fingerprints) <= maxFreeKeyCount {
		*f = keyFetch{table: f.table, fingerprints: f.fingerprints[:0], onReply: f.onReply}
		f.table.freeFetches.Put(f)
	}
}

func (f *keyFetch) finishRead(reply *wire.ReadReply, err error) {
	if done := f.done; done != nil {
		f.done = nil
		done(reply, err)
	}
}

func (e *Entries) getHasher() fingerprint.Hasher { return fingerprint.Hasher(e.head.Store) }

// Invalidate drops the entries that announce makes stale.
func (e *Entries) Invalidate(announce *wire.Announce) {
	switch changes, version := &announce.Changes, e.head.Version(); {
	case announce.Head.Root.Version <= version:
	case changes.From > version:
		e.Cache.Reset(e.getHasher())
	default:
		e.Cache.InvalidateKeys(changes.Keys)
		e.releaseChangedKeys(changes.Keys)
		for rest := changes.Directories; len(rest) >= wire.FingerprintBytes; rest = rest[wire.FingerprintBytes:] {
			e.Cache.InvalidateDirectory(binary.LittleEndian.Uint32(rest))
		}
	}
}

// LookupKeys implements server.Backend.
func (e *Entries) LookupKeys(keys [][]byte, items []kv.Item, missing []int) []int {
	return e.Cache.Lookup(keys, items, missing)
}

// fetchRoute says where the keys of a fetch may come from.
type fetchRoute uint8

const (
	routeExclusive fetchRoute = iota // one reply of the parent
	routeShared                      // also other fetches in flight
	// The remaining routes are for a fetch at the head, which may also be striped.
	routeAboveMinWindow
	routeQueued
)

// fetchKeys obtains keys for r at minVersion or later, so the caller looks them up again.
// Unless route is routeExclusive, it may rely on fetches in flight, and then has no reply to pass to done.
// A reply is for keys, or for readKeys, of which keys is a subsequence. Both must stay valid until done is called.
// The fetches of one batch of events leave in one write. sentCount is the number of keys that it has asked for.
func (e *Entries) fetchKeys(r *server.Request, keys, readKeys [][]byte, minVersion uint64, route fetchRoute, done func(*wire.ReadReply, error)) (sentCount int) {
	fetch, hasher, mayShare := e.freeFetches.Take(e.allocateFetch), e.getHasher(), route != routeExclusive
	fetch.keys, fetch.minVersion, fetch.fingerprints = keys, minVersion, slices.Grow(fetch.fingerprints, len(keys))
	for _, key := range keys {
		fetch.fingerprints = append(fetch.fingerprints, hasher.HashKey(key))
	}
	fetch.done, fetch.request, fetch.readKeys, fetch.mayShare = done, r, readKeys, mayShare
	if mayShare {
		fetch.joinFetchesInFlight(len(readKeys) > wire.MaxNarrowReadKeys)
		e.counters.CoalescedKeys += uint64(len(keys) - len(fetch.keys))
		if len(fetch.keys) == 0 {
			return 0
		}
	}
	sentCount = len(fetch.keys)
	e.counters.FetchedKeys += uint64(sentCount)
	e.upstream.Burst.CountKeys(sentCount, e.loop.TurnTime())
	e.lastKeyFetch++
	fetch.sequence, fetch.isPartial = e.lastKeyFetch, len(fetch.keys) < len(keys)
	fetch.awaitedCount++
	for _, keyFingerprint := range fetch.fingerprints {
		e.keyFetches.set(keyFingerprint, fetch)
	}
	link := e.upstream.Parent()
	if route >= routeAboveMinWindow {
		link = e.upstream.SelectFetchLink(sentCount, route == routeQueued)
	}
	fetch.sendTime = e.loop.TurnTime()
	if err := fetch.sendRequest(link); err != nil {
		fetch.finish(nil, err)
	} else if len(readKeys) <= upstream.MaxHedgedKeys {
		fetch.hedger = e.upstream.FetchHedger
		if minVersion > e.head.Version() {
			fetch.hedger = e.upstream.PullHedger
		}
		fetch.hedger.AddCandidate(fetch, fetch.sequence, fetch.sendTime)
	}
	return sentCount
}

func (f *keyFetch) sendRequest(link *upstream.Link) error {
	e := f.table
	f.parent = link
	e.read = wire.Read{Timeout: upstream.SharedRequestTimeout, Freshness: wire.Freshness{Version: f.minVersion}, Keys: f.keys}
	err := f.parent.StartCall(&e.read, f.onReply)
	e.read.Keys = nil
	// A wide fetch may wait in the parent, so its latency says nothing about the link.
	if err == nil && f.minVersion <= e.head.Version() && !f.isWide() {
		f.parent.SampleFetch()
		f.parent.StartFetch(len(f.keys))
		f.isCounted, f.requestTime = true, e.loop.TurnTime()
	}
	if err == nil && link != e.upstream.Parent() {
		f.stripe = stripe{e.Cache, e.Cache.GetPosition()}
		e.stripeCount++
	}
	return err
}

func (f *keyFetch) copyRequest() wire.Request {
	return &wire.Read{Timeout: upstream.SharedRequestTimeout, Freshness: wire.Freshness{Version: f.minVersion}, Keys: cloneKeys(f.keys)}
}

func cloneKeys(keys [][]byte) [][]byte {
	clones := make([][]byte, len(keys))
	for index, key := range keys {
		clones[index] = bytes.Clone(key)
	}
	return clones
}

func (f *keyFetch) hasWaitingRequest() bool {
	return f.isAwaited() || slices.ContainsFunc(f.joined, (*keyFetch).isAwaited)
}

func (f *keyFetch) isAwaited() bool { return f.done != nil && !f.request.IsFinished() }

// resendRequest continues a fetch whose link has closed with cause, if a request waits for it and a parent of the same store has replaced that link.
// A failure would also open the send window while there is no parent, and so fail every queued read.
func (f *keyFetch) resendRequest(cause error) {
	if parent := f.table.upstream.Parent(); parent != nil && parent.Store() == f.parent.Store() && f.hasWaitingRequest() {
		f.minVersion = max(f.minVersion, f.table.head.Version())
		cause = f.sendRequest(parent)
	}
	if cause != nil {
		f.finish(nil, cause)
	}
}

func (f *keyFetch) deferResend(cause error) { f.table.loop.Defer(func() { f.resendRequest(cause) }) }

// handleReply is a ReplyHandler. It decodes into scratch space, since replies are not handled recursively.
func (f *keyFetch) handleReply(messageType wire.Type, body []byte, err error) {
	if f.isCounted {
		f.isCounted = false
		f.parent.FinishFetch(len(f.keys), f.requestTime, err)
	}
	reply := &f.table.readReply
	if err == nil {
		err = f.parent.ParseReply(messageType, body, reply)
	} else {
		f.table.upstream.ObserveFailedRead(f.parent, f.minVersion, err, f.copyRequest)
	}
	switch {
	case f.stripe.cache != nil:
		f.table.stripeCount--
		f.handleStripedReply(reply, err)
	case err != nil && f.parent.IsClosed():
		f.deferResend(err)
	case err != nil:
		f.finish(nil, err)
	default:
		f.finish(reply, nil)
	}
	clear(reply.Items) // They alias the frame.
	*reply = wire.ReadReply{Items: reply.Items}
}

func (f *keyFetch) finish(reply *wire.ReadReply, err error) {
	e := f.table
	for _, keyFingerprint := range f.fingerprints {
		e.keyFetches.remove(keyFingerprint, f)
	}
	switch {
	case err != nil:
	case !f.mayShare && f.mergeWithCache(reply):
		// The reply is not stored, because that could overwrite the Data of the merged items.
		reply = &e.lookup.Reply
		defer clear(reply.Items) // Some alias the frame.
	default:
		err = e.storeEntries(f.keys, reply)
	}
	if f.isPartial || err == nil && !e.isCoveredByPolicy(reply) {
		reply = nil
	}
	joined, hedger, sendTime := f.joined, f.hedger, f.sendTime
	f.countReply(reply, err)
	for _, other := range joined {
		other.countReply(nil, err)
	}
	if err == nil && hedger != nil {
		hedger.ObserveReply(sendTime)
	}
}

// mergeWithCache reports whether reply has those of readKeys that the cache lacks, and sets Entries.lookup to the items of all.
// Both must be of the head's version. So a read does not need keys that cannot stay cached, such as two with one fingerprint.
func (f *keyFetch) mergeWithCache(reply *wire.ReadReply) bool {
	e := f.table
	if len(f.keys) == len(f.readKeys) || len(reply.Items) != len(f.keys) || reply.Version != e.head.Version() {
		return false
	}
	keys, items := f.keys, reply.Items
	for _, index := range e.lookup.FillReply(e, e.head, f.readKeys) {
		offset := slices.IndexFunc(keys, func(key []byte) bool { return bytes.Equal(key, f.readKeys[index]) })
		if offset < 0 {
			return false
		}
		keys, items = keys[offset:], items[offset:]
		e.lookup.Reply.Items[index] = items[0]
	}
	return true
}

// countReply finishes the read and recycles f, unless f awaits another reply.
func (f *keyFetch) countReply(reply *wire.ReadReply, err error) {
	if f.awaitedCount--; f.err == nil {
		f.err = err
	}
	if f.awaitedCount == 0 {
		f.finishRead(reply, f.err)
		f.recycle()
	}
}

// joinFetchesInFlight removes the keys that a suitable fetch has asked for, and awaits each such fetch. A fetch is suitable if its
// reply will be new enough and needs no later version than f.minVersion. A wide one may wait in the parent, so it suits only a wide read.
func (f *keyFetch) joinFetchesInFlight(isWide bool) {
	e, keys, keptCount := f.table, f.keys, 0
	version := e.head.Version()
	for index, keyFingerprint := range f.fingerprints {
		other := e.keyFetches.get(keyFingerprint)
		isShared := other != nil && max(other.minVersion, version) == max(f.minVersion, version) && (isWide || !other.isWide())
		if isShared && len(keys) > 1 && e.contended.contains(keyFingerprint) {
			e.contended.expire(e.loop.Now())
			isShared = false
		}
		switch {
		case !isShared && f.awaitedCount == 0:
			keptCount++
		case !isShared:
			f.keys[keptCount], f.fingerprints[keptCount] = keys[index], keyFingerprint
			keptCount++
		case len(other.joined) == 0 || other.joined[len(other.joined)-1] != f:
			if f.awaitedCount == 0 {
				f.keys = slices.Clone(keys)
			}
			other.joined = append(other.joined, f)
			f.awaitedCount++
		}
	}
	f.keys, f.fingerprints = f.keys[:keptCount], f.fingerprints[:keptCount]
}

func (f *keyFetch) isWide() bool { return len(f.keys) > wire.MaxNarrowReadKeys }

// WaitForKey implements server.Backend.
func (e *Entries) WaitForKey(message *wire.WaitKey, done func(*wire.ReadReply, error)) {
	upstream.Call(e.upstream.Parent(), message, func(reply *wire.ReadReply, err error) {
		if err == nil {
			err = e.storeEntries([][]byte{message.Key}, reply)
		}
		if err == nil && !e.isCoveredByPolicy(reply) {
			err = kv.Errorf(kv.CodeNotFresh, "the broker lacks the grants of version %d", reply.Version)
		}
		done(reply, err)
	})
}

func (e *Entries) storeEntries(keys [][]byte, reply *wire.ReadReply) error {
	if len(reply.Items) != len(keys) {
		return kv.Errorf(kv.CodeUnavailable, "the parent returned %d items for %d keys", len(reply.Items), len(keys))
	}
	if reply.Version == e.head.Version() {
		e.Cache.PutMissing(keys, reply.Items)
	}
	return nil
}

// isCoveredByPolicy reports whether this broker's policy decides who may see reply. A parent's
// hedged reply is newer than its head, and was checked against the parent's policy only.
func (e *Entries) isCoveredByPolicy(reply *wire.ReadReply) bool {
	return reply.Version <= e.head.Version() || e.upstream.Parent() != nil && e.upstream.Parent().Policy().Version == e.head.Policy.Version
}

func (f *keyFetch) IsOpen(sequence uint64) bool { return f.sequence == sequence && f.done != nil }

// SendHedge asks for all keys of the read. The reply is not of this broker's version, and the parent would not announce
// changes of its keys. So it fills no cache, and answers only the read that started the fetch.
func (f *keyFetch) SendHedge(standby *upstream.Link) {
	e, hedger, sequence := f.table, f.hedger, f.sequence
	request := &wire.Read{Timeout: upstream.SharedRequestTimeout, Freshness: wire.Freshness{Version: f.minVersion}, Keys: f.readKeys}
	if mutation.Enabled(mutation.HedgeWithoutVersion) {
		request.Freshness.Version = 0
	}
	upstream.Call(standby, request, func(reply *wire.ReadReply, err error) {
		if err != nil || !f.IsOpen(sequence) || len(reply.Items) != len(f.readKeys) || !e.isAuthorizedAt(standby, f.readKeys) {
			return
		}
		if mutation.Enabled(mutation.HedgeWithoutVersion) {
			reply.Version = max(reply.Version, f.minVersion)
		}
		// The parent's reply still fills the cache, after the read has released its keys.
		f.keys = cloneKeys(f.keys)
		hedger.CheckParent(f.parent, f.sendTime)
		f.finishRead(reply, nil)
		hedger.ObserveWonHedge()
	})
}

// isAuthorizedAt reports whether the reads of keys that this broker's policy admits may see the snapshot of the
// last reply on standby. A policy that has never changed has no grant to revoke.
func (e *Entries) isAuthorizedAt(standby *upstream.Link, keys [][]byte) bool {
	policy := e.head.Policy
	return policy.Version == 0 || policy.IsUnrevokedAt(standby.Policy(), keys)
}
