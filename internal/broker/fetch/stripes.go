package fetch

import (
	"encoding/binary"

	"holloway.example/rootcast/internal/broker/cache"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// A striped fetch goes to a member other than the parent. Its reply is of any version from the head's at the time of the request on,
// so only some of its items are known to equal the tree's at the head. The parent gets a request for the others.

var errOutdatedStripe = kv.Errorf(kv.CodeNotFresh, "a striped fetch has returned items of another version")

// stripe is the state of a striped fetch. The zero value is that of a fetch from the parent.
type stripe struct {
	// cache and position are Entries.Cache and its end at the time of the request.
	cache    *cache.Entries
	position uint64
}

// releaseChangedKeys keeps this invariant: keyFetches maps a key to a striped fetch only if no announcement since the request has named it.
func (e *Entries) releaseChangedKeys(fingerprints []byte) {
	for rest := fingerprints; e.stripeCount > 0 && len(rest) >= wire.FingerprintBytes; rest = rest[wire.FingerprintBytes:] {
		keyFingerprint := binary.LittleEndian.Uint32(rest)
		if fetch := e.keyFetches.get(keyFingerprint); fetch != nil && fetch.stripe.cache != nil {
			e.keyFetches.remove(keyFingerprint, fetch)
		}
	}
}

// isCurrent reports whether the item with index in reply, which answers the striped fetch f, equals the tree's at the head.
func (f *keyFetch) isCurrent(reply *wire.ReadReply, index int) bool {
	e, item := f.table, &reply.Items[index]
	if version := e.head.Version(); reply.Version >= version {
		// The key has not changed from its last write until the reply's version. An absence has no such version.
		return reply.Version == version || item.Exists() && item.Version <= version
	}
	return e.keyFetches.get(f.fingerprints[index]) == f && e.Cache == f.stripe.cache && !e.Cache.MayHaveDroppedSince(f.stripe.position, f.keys[index])
}

// handleStripedReply finishes the fetch if all items are current. Otherwise it caches those that are, and repeats the fetch on the parent for the others.
func (f *keyFetch) handleStripedReply(reply *wire.ReadReply, err error) {
	e := f.table
	if err == nil && (len(reply.Items) != len(f.keys) || reply.Version < f.minVersion || f.parent.Store() != e.head.Store) {
		err = kv.Errorf(kv.CodeUnavailable, "member %s returned %d items of version %d for %d keys", f.parent.GetParentName(), len(reply.Items), reply.Version, len(f.keys))
	}
	if err != nil {
		f.stripe = stripe{}
		f.deferResend(err)
		return
	}
	var staleKeys [][]byte
	var staleFingerprints []uint32
	currentKeys, currentFingerprints := e.currentKeys[:0], f.fingerprints[:0]
	for index, key := range f.keys {
		if f.isCurrent(reply, index) {
			reply.Items[len(currentKeys)] = reply.Items[index]
			currentKeys, currentFingerprints = append(currentKeys, key), append(currentFingerprints, f.fingerprints[index])
		} else {
			staleKeys, staleFingerprints = append(staleKeys, key), append(staleFingerprints, f.fingerprints[index])
		}
	}
	e.currentKeys, f.stripe = currentKeys, stripe{}
	defer clear(currentKeys)
	e.counters.StripedKeys += uint64(len(currentKeys))
	if len(staleKeys) == 0 {
		reply.Version = e.head.Version()
		f.finish(reply, nil)
		return
	}
	e.Cache.PutMissing(currentKeys, reply.Items)
	for _, keyFingerprint := range currentFingerprints {
		e.keyFetches.remove(keyFingerprint, f)
	}
	f.keys, f.fingerprints, f.isPartial = staleKeys, staleFingerprints, true
	f.resendRequest(errOutdatedStripe)
}
