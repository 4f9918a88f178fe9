package broker

import (
	"encoding/binary"
	"slices"
	"time"

	"holloway.example/rootcast/internal/broker/role"
	"holloway.example/rootcast/internal/fingerprint"
	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
)

// Invariant of the entry cache: every entry equals the tree's at the server's version.
// applyAnnouncement invalidates before it advances the version, and a reply fills
// the cache only if it is of exactly that version.

// A broker keeps up to maxFreeFetchCount fetches for reuse, of those with at most maxFreeFetchKeyCount keys.
const (
	maxFreeFetchCount    = 512
	maxFreeFetchKeyCount = 32
)

// keyFetch is a read in flight to the parent, with the reads that rely on it.
type keyFetch struct {
	broker     *Broker
	parent     *link // may be nil
	sequence   uint64
	minVersion uint64
	// keys belongs to the read that started the fetch. fingerprints has one for each.
	keys         [][]byte
	fingerprints []uint32
	// isPartial is set if keys omits some that other fetches had asked for.
	isPartial bool
	// hedger is nil unless the fetch may be hedged with readKeys, which are all keys of its read.
	hedger   *hedger
	readKeys [][]byte
	sendTime time.Duration
	// done belongs to the read that started the fetch, and is nil once it was called.
	done   func(*wire.ReadReply, error)
	joined []func(*wire.ReadReply, error)
	// onReply is handleReply.
	onReply replyHandler
}

func (b *Broker) takeKeyFetch() *keyFetch {
	if last := len(b.freeFetches) - 1; last >= 0 {
		fetch := b.freeFetches[last]
		b.freeFetches[last], b.freeFetches = nil, b.freeFetches[:last]
		return fetch
	}
	fetch := &keyFetch{broker: b}
	fetch.onReply = fetch.handleReply
	return fetch
}

func (f *keyFetch) recycle() {
	if b := f.broker; len(b.freeFetches) < maxFreeFetchCount && cap(f.fingerprints) <= maxFreeFetchKeyCount {
		*f = keyFetch{broker: b, fingerprints: f.fingerprints[:0], onReply: f.onReply}
		b.freeFetches = append(b.freeFetches, f)
	}
}

func (f *keyFetch) finishRead(reply *wire.ReadReply, err error) {
	if done := f.done; done != nil {
		f.done = nil
		done(reply, err)
	}
}

func (b *Broker) getHasher() fingerprint.Hasher { return fingerprint.Hasher(b.server.Store()) }

func (b *Broker) applyAnnouncement(announce *wire.Announce, policy *kv.Policy) {
	// The policy of a parent that is behind would be older than this broker's data.
	if announce.Head.Root.Version >= b.server.Version() {
		b.server.SetPolicy(policy)
	}
	switch changes, version := &announce.Changes, b.server.Version(); {
	case announce.Head.Root.Version <= version:
	case changes.From > version:
		b.entries.Reset(b.getHasher())
	default:
		b.entries.InvalidateKeys(changes.Keys)
		for rest := changes.Directories; len(rest) >= wire.FingerprintBytes; rest = rest[wire.FingerprintBytes:] {
			b.entries.InvalidateDirectory(binary.LittleEndian.Uint32(rest))
		}
	}
	b.server.Advance(b.openSnapshot(announce.Head.Root), announce.Head.LogIndex, &announce.Changes)
}

// LookupKeys implements server.Backend.
func (b *Broker) LookupKeys(keys [][]byte, items []kv.Item, missing []int) []int {
	return b.entries.Lookup(keys, items, missing)
}

// FetchKeys implements server.Fetcher. The fetches of one batch of events leave in one write.
func (b *Broker) FetchKeys(keys, readKeys [][]byte, minVersion uint64, mayShare bool, done func(*wire.ReadReply, error)) {
	fetch, hasher := b.takeKeyFetch(), b.getHasher()
	fetch.keys, fetch.minVersion, fetch.fingerprints = keys, minVersion, slices.Grow(fetch.fingerprints, len(keys))
	for _, key := range keys {
		fetch.fingerprints = append(fetch.fingerprints, hasher.HashKey(key))
	}
	if mayShare {
		newestShared := fetch.omitKeysInFlight()
		if b.counters.CoalescedKeys += uint64(len(keys) - len(fetch.keys)); len(fetch.keys) == 0 {
			newestShared.joined = append(newestShared.joined, done)
			fetch.recycle()
			return
		}
	} else {
		b.markContendedKeys(keys)
	}
	b.counters.FetchedKeys += uint64(len(fetch.keys))
	b.burst.countKeys(len(fetch.keys), b.loop.TurnTime())
	b.lastKeyFetch++
	fetch.sequence, fetch.isPartial, fetch.done = b.lastKeyFetch, len(fetch.keys) < len(keys), done
	for _, keyFingerprint := range fetch.fingerprints {
		b.keyFetches.set(keyFingerprint, fetch)
	}
	if err := fetch.sendRequest(); err != nil {
		fetch.finish(nil, err)
	} else if len(readKeys) <= maxHedgedKeys {
		fetch.hedger, fetch.readKeys, fetch.sendTime = &b.fetchHedger, readKeys, b.loop.TurnTime()
		if minVersion > b.server.Version() {
			fetch.hedger = &b.pullHedger
		}
		fetch.hedger.addCandidate(fetch, fetch.sequence, fetch.sendTime)
	}
}

func (f *keyFetch) sendRequest() error {
	b, parent := f.broker, f.broker.upstream.parent
	f.parent = parent
	if b.config.Role == role.TopRelay && parent != nil && parent.sampledFetch == nil && f.minVersion <= b.server.Version() {
		parent.sampledFetch, parent.sampledAt = f, b.loop.Now()
	}
	b.read = wire.Read{Timeout: sharedRequestTimeout, Freshness: wire.Freshness{Version: f.minVersion}, Keys: f.keys}
	err := parent.startCall(&b.read, f.onReply)
	b.read.Keys = nil
	return err
}

// resendRequest continues a fetch whose link has closed with cause, if a parent of the same store has replaced that link.
// A failure would also open the send window while there is no parent, and so fail every queued read.
func (f *keyFetch) resendRequest(cause error) {
	if parent := f.broker.upstream.parent; parent != nil && parent.store == f.parent.store {
		f.minVersion = max(f.minVersion, f.broker.server.Version())
		cause = f.sendRequest()
	}
	if cause != nil {
		f.finish(nil, cause)
	}
}

// handleReply is a replyHandler. It decodes into scratch space, since replies are not handled recursively.
func (f *keyFetch) handleReply(messageType wire.Type, body []byte, err error) {
	if err != nil && f.parent.isClosed {
		cause := err // Capturing err would allocate it for every reply.
		f.broker.loop.Defer(func() { f.resendRequest(cause) })
		return
	}
	if err != nil {
		f.finish(nil, err)
		return
	}
	b := f.broker
	reply := &b.readReply
	if messageType != reply.Type() || b.codec.Parse(body, reply) != nil {
		err = f.parent.describeLoss(false, wire.ErrMalformed)
	}
	f.finish(reply, err)
	clear(reply.Items) // They alias the frame.
	*reply = wire.ReadReply{Items: reply.Items}
}

func (f *keyFetch) finish(reply *wire.ReadReply, err error) {
	b := f.broker
	if f.parent != nil && f.parent.sampledFetch == f {
		f.parent.sampledFetch = nil
	}
	for _, keyFingerprint := range f.fingerprints {
		b.keyFetches.remove(keyFingerprint, f)
	}
	if err == nil {
		err = b.storeEntries(f.keys, reply)
	}
	// A parent's hedged reply is newer than its head, and was checked against the parent's policy only.
	if f.isPartial || err == nil && reply.Version > b.server.Version() && !b.hasPolicyOfParent() {
		reply = nil
	}
	f.finishRead(reply, err)
	for _, resume := range f.joined {
		resume(nil, err)
	}
	if err == nil && f.hedger != nil {
		f.hedger.observeReply(f.sendTime)
	}
	f.recycle()
}

// omitKeysInFlight removes the keys that a suitable fetch has asked for, and returns the newest such fetch.
// A fetch is suitable if its reply will be new enough and will come no later than one for f.minVersion.
func (f *keyFetch) omitKeysInFlight() (newest *keyFetch) {
	b, keys, keptCount := f.broker, f.keys, 0
	version := b.server.Version()
	for index, keyFingerprint := range f.fingerprints {
		other := b.keyFetches.get(keyFingerprint)
		isShared := other != nil && max(other.minVersion, version) == max(f.minVersion, version)
		if isShared && len(keys) > 1 && b.contended.contains(keyFingerprint) {
			b.contended.expire(b.loop.Now())
			isShared = false
		}
		switch {
		case !isShared && newest == nil:
			keptCount++
		case !isShared:
			f.keys[keptCount], f.fingerprints[keptCount] = keys[index], keyFingerprint
			keptCount++
		case newest == nil:
			newest, f.keys = other, slices.Clone(keys)
		case other.sequence > newest.sequence:
			newest = other
		}
	}
	f.keys, f.fingerprints = f.keys[:keptCount], f.fingerprints[:keptCount]
	return newest
}

// WaitForKey implements server.Backend.
func (b *Broker) WaitForKey(message *wire.WaitKey, done func(*wire.ReadReply, error)) {
	call(b, b.upstream.parent, message, func(reply *wire.ReadReply, err error) {
		if err == nil {
			err = b.storeEntries([][]byte{message.Key}, reply)
		}
		done(reply, err)
	})
}

func (b *Broker) storeEntries(keys [][]byte, reply *wire.ReadReply) error {
	if len(reply.Items) != len(keys) {
		return kv.Errorf(kv.CodeUnavailable, "the parent returned %d items for %d keys", len(reply.Items), len(keys))
	}
	if reply.Version == b.server.Version() {
		b.entries.PutMissing(keys, reply.Items)
	}
	return nil
}

func (b *Broker) hasPolicyOfParent() bool {
	return b.upstream.parent != nil && b.upstream.parent.policy.Version == b.server.Policy().Version
}

// ReadCached is server.Server.ReadCached. Call it while no callback of the loop runs.
func (b *Broker) ReadCached(user uint32, minimum kv.Token, keys [][]byte) (snapshot kv.Token, items []kv.Item, isAnswered bool) {
	return b.server.ReadCached(user, minimum, keys)
}
