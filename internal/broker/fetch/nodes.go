package fetch

import (
	"bytes"

	"holloway.example/rootcast/internal/broker/cache"
	"holloway.example/rootcast/internal/broker/upstream"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/server"
)

// nodeFetch is a fetch in flight, with the walks that joined it.
type nodeFetch struct {
	joined []func(error)
}

// Nodes is the node cache, the fetches in flight that fill it, and the roots of pinned versions.
type Nodes struct {
	loop     event.Loop
	nodes    *cache.Nodes
	upstream *upstream.Upstream
	counters *Counters
	fetches  map[tree.Hash]*nodeFetch
	// A transient pin must not satisfy a request for an ordinary one, so each kind has its table.
	pins, transientPins pinTable
	// pinCalls holds the callbacks of each open wire.Pin.
	pinCalls map[wire.Pin][]func(server.Snapshot, error)
}

// NewNodes returns a Nodes that fills nodes.
func NewNodes(loop event.Loop, nodes *cache.Nodes, links *upstream.Upstream, counters *Counters) *Nodes {
	return &Nodes{
		loop: loop, nodes: nodes, upstream: links, counters: counters,
		fetches: map[tree.Hash]*nodeFetch{}, pins: pinTable{}, transientPins: pinTable{},
		pinCalls: map[wire.Pin][]func(server.Snapshot, error){},
	}
}

// OpenSnapshot returns the snapshot with root, whose view reads the cache.
func (n *Nodes) OpenSnapshot(root wire.Root) server.Snapshot {
	return server.Snapshot{Root: root, View: tree.NewView(root.Hash, n.nodes)}
}

// OpenFallback implements server.BrokerBackend.
func (n *Nodes) OpenFallback() (snapshot server.Snapshot, exists bool) {
	root, exists := n.upstream.GetFallbackRoot()
	if !exists {
		return server.Snapshot{}, false
	}
	return n.OpenSnapshot(root), true
}

// DropPins is called when the store changes. Nodes are content-addressed, so the cache is valid in any store.
func (n *Nodes) DropPins() {
	clear(n.pins)
	clear(n.transientPins)
}

// OpenView implements server.Backend. A node's hash determines its subtree in every version.
func (n *Nodes) OpenView(_ uint64, locator wire.Locator) (tree.View, error) {
	return tree.NewView(locator.Hash, n.nodes), nil
}

// CountFetch implements server.Backend. Only members report fetches.
func (n *Nodes) CountFetch(int) {}

// FetchNodes implements server.BrokerBackend. It requests only the nodes that no fetch in flight has asked for.
func (n *Nodes) FetchNodes(version uint64, misses []server.Miss, readAheadBytes uint32, done func(error)) {
	fetch := &nodeFetch{}
	request := &wire.Fetch{Timeout: upstream.SharedRequestTimeout, Version: version, ReadAheadBytes: readAheadBytes}
	var requested []tree.Hash
	for _, miss := range misses {
		if owner := n.fetches[miss.Hash]; owner == nil || owner == fetch {
			n.fetches[miss.Hash] = fetch
			requested = append(requested, miss.Hash)
			request.Locators = append(request.Locators, miss.Locator)
		}
	}
	n.counters.FetchedNodes += uint64(len(requested))
	n.counters.CoalescedNodes += uint64(len(misses) - len(requested))
	if len(requested) == 0 {
		owner := n.fetches[misses[0].Hash]
		owner.joined = append(owner.joined, done)
		return
	}
	upstream.Call(n.upstream.GetBulkLink(), request, func(reply *wire.FetchReply, err error) {
		for _, hash := range requested {
			delete(n.fetches, hash)
		}
		if err == nil {
			err = n.storeNodes(reply.Nodes, requested[0])
		}
		err = n.classifyExpiry(version, err)
		done(err)
		// These errors are particular to the version, so a walk that joined tries its own.
		if code := kv.CodeOf(err); code == kv.CodeSnapshotExpired || code == kv.CodeNotFresh {
			err = nil
		}
		for _, resume := range fetch.joined {
			resume(err)
		}
		n.nodes.Trim()
	})
}

// storeNodes caches each node under the hash computed here, so a corrupt node can never be reached from a root.
func (n *Nodes) storeNodes(nodes [][]byte, expected tree.Hash) error {
	hasExpected := false
	for _, node := range nodes {
		if hash, err := tree.Verify(node); err == nil {
			n.nodes.Add(hash, bytes.Clone(node))
			hasExpected = hasExpected || hash == expected
		}
	}
	if !hasExpected {
		return kv.Errorf(kv.CodeUnavailable, "none of the %d nodes from the parent has the requested hash %x", len(nodes), expected)
	}
	return nil
}
