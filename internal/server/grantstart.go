package server

import (
	"bytes"
	"cmp"
	"iter"
	"slices"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/tree"
	"holloway.example/rootcast/internal/wire"
)

// A child of revision 0 knows no start versions of grants. This file keeps from it the snapshots that it would reveal to a later user of a prefix.

func (c *connection) lacksStartVersions() bool { return c.isBroker() && c.revision == 0 }

// findLaterGrants yields the grants that start after version.
func findLaterGrants(grants iter.Seq[kv.Grant], version uint64) iter.Seq[kv.Grant] {
	return func(yield func(kv.Grant) bool) {
		for grant := range grants {
			if grant.StartVersion > version && !yield(grant) {
				return
			}
		}
	}
}

// checkNoLaterGrant returns an error if any of grants starts after version.
func checkNoLaterGrant(grants iter.Seq[kv.Grant], version uint64) error {
	for grant := range findLaterGrants(grants, version) {
		return describeLaterGrant(grant, version)
	}
	return nil
}

func describeLaterGrant(grant kv.Grant, version uint64) error {
	return kv.Errorf(kv.CodeSnapshotExpired, "version %d precedes a grant that starts at version %d, which a broker of release 0.3.0 cannot enforce",
		version, grant.StartVersion)
}

// checkWatchForAnyUser refuses a watch from before a grant of its target. A client then reads the target again.
func checkWatchForAnyUser(policy *kv.Policy, message *wire.Watch) error {
	return checkNoLaterGrant(policy.FindEnclosingGrants(message.Target.Key), min(message.Since, cmp.Or(message.Until, message.Since)))
}

// failWatchesForAnyUser applies checkWatchForAnyUser to the waiting watches of such children. Each then
// drops its feed of the target's earlier changes, which it must do before it receives policy.
func failWatchesForAnyUser(policy *kv.Policy, connections *connectionSet) {
	for _, c := range slices.Clone(connections.open) {
		if !c.lacksStartVersions() {
			continue
		}
		for _, r := range slices.Clone(c.requests) {
			if r.watcher != nil {
				r.proceed(checkWatchForAnyUser(policy, r.watcher.message))
			}
		}
	}
}

// maxCheckSeeks bounds the time of CheckPinForAnyUser, which runs on a member's loop at each renewal.
const maxCheckSeeks = 256

// CheckPinForAnyUser refuses pinned, the tree at version, if it has an item within a later grant that newest does not have.
// A job whose prefix was empty therefore ends nobody's snapshot. It skips each run of new keys with one seek,
// and also refuses pinned if over maxCheckSeeks such runs lie between its keys.
func CheckPinForAnyUser(policy *kv.Policy, version uint64, pinned, newest tree.Tree) error {
	seekCount := 0
	for grant := range findLaterGrants(policy.FindGrantsWithin(""), version) {
		start, end := []byte(grant.Prefix), kv.PrefixEnd([]byte(grant.Prefix))
		for key, _ := getFirstEntry(pinned.All(start)); key != nil && bytes.HasPrefix(key, start); {
			changedKey, item := getFirstEntry(tree.Diff(newest, pinned, key, end))
			if changedKey == nil {
				break
			}
			if item.Exists() || seekCount > maxCheckSeeks {
				return describeLaterGrant(grant, version)
			}
			if key, _ = getFirstEntry(pinned.All(changedKey)); bytes.HasPrefix(key, start) {
				seekCount++
			}
		}
	}
	return nil
}

// getFirstEntry returns a copy of the first key of entries and its item, or a nil key.
func getFirstEntry(entries iter.Seq2[[]byte, kv.Item]) ([]byte, kv.Item) {
	for key, item := range entries {
		return bytes.Clone(key), item
	}
	return nil, kv.Item{}
}
