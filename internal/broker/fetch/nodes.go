package fetch

import (
	"bytes"
	"slices"
	"time"

	"holloway.example/rootcast/internal/broker/cache"
	"holloway.example/rootcast/internal/broker/upstream"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/flow"
	"holloway.example/rootcast/internal/server"
)

const (
	// minBlockBytes is the size above which a reply is cached as a block.
	minBlockBytes = 16 << 10
	// maxPrefetchBytes is how far ahead of a listing its segments are fetched. It is about 2 ms of a fast network.
	maxPrefetchBytes = 2 << 20
	// prefetchCapacityDivisor is how many listings can prefetch at once without evicting each other's segments.
	prefetchCapacityDivisor = 16
	// A small fetch has a read-ahead of at most maxSmallReadAheadBytes. Without one it may be of chunks, and has at most maxSmallMissCount.
	maxSmallMissCount, maxSmallReadAheadBytes = 2, 64 << 10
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
	// pinCalls holds, by version, the open calls that another caller may join.
	pinCalls map[uint64][]*pinCall
	// prefetchBytes is the distance at which PrefetchRange stops.
	prefetchBytes int
	// usesParentLink is set while a fetch is open on that link.
	usesParentLink bool
	onFill         func()
	// The remaining fields are scratch space.
	codec      wire.Codec
	identity   []byte
	blockNodes []cache.BlockNode
}

// NewNodes returns a Nodes that fills nodes, and calls onFill after each reply.
func NewNodes(loop event.Loop, nodes *cache.Nodes, links *upstream.Upstream, counters *Counters, onFill func()) *Nodes {
	return &Nodes{
		loop: loop, nodes: nodes, upstream: links, counters: counters, onFill: onFill,
		fetches: map[tree.Hash]*nodeFetch{}, pins: pinTable{}, transientPins: pinTable{},
		pinCalls: map[uint64][]*pinCall{},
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
	startTime := n.loop.Now()
	link, isOnParentLink := n.selectLink(request)
	upstream.Call(link, request, func(reply *wire.EncodedFetchReply, err error) {
		n.usesParentLink = n.usesParentLink && !isOnParentLink
		for _, hash := range requested {
			delete(n.fetches, hash)
		}
		if err == nil {
			err = n.storeNodes(request, reply.Encoding, requested[0])
		} else {
			n.upstream.ObserveFailedRead(link, version, err, func() wire.Request { return copyFetch(request) })
		}
		if readAheadBytes == tree.SegmentBytes {
			n.adaptPrefetchDistance(n.loop.Now() - startTime)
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
		n.onFill()
	})
}

func copyFetch(request *wire.Fetch) *wire.Fetch {
	copied := *request
	copied.Locators = slices.Clone(request.Locators)
	for index, locator := range copied.Locators {
		copied.Locators[index].Key = bytes.Clone(locator.Key)
	}
	return &copied
}

// selectLink spares a broker's counts and short listings the dial of the bulk link, which takes longer than their fetches.
// One small fetch at a time delays no other request.
func (n *Nodes) selectLink(request *wire.Fetch) (link *upstream.Link, isParentLink bool) {
	isSmall := request.ReadAheadBytes <= maxSmallReadAheadBytes && (request.ReadAheadBytes > 0 || len(request.Locators) <= maxSmallMissCount)
	if !isSmall || n.usesParentLink || n.upstream.HasBulkLink() {
		return n.upstream.GetBulkLink(), false
	}
	n.usesParentLink = true
	return n.upstream.Parent(), true
}

// PrefetchRange implements server.BrokerBackend.
func (n *Nodes) PrefetchRange(snapshot server.Snapshot, start, end []byte) {
	snapshot.View.FindMissingSegments(start, end, n.GetPrefetchDistance(), func(segment tree.Segment) {
		if n.fetches[segment.First] == nil {
			// A scan that reaches the segment reports its error.
			miss := server.Miss{Hash: segment.First, Locator: wire.Locator{Hash: segment.Root, Key: segment.Key}}
			n.FetchNodes(snapshot.Root.Version, []server.Miss{miss}, tree.SegmentBytes, func(error) {})
		}
	})
}

// PrefetchValues implements server.BrokerBackend.
func (n *Nodes) PrefetchValues(version uint64, manifests []wire.Locator) {
	var misses []server.Miss
	for _, manifest := range manifests {
		if n.nodes.Node(manifest.Hash) == nil && n.fetches[manifest.Hash] == nil {
			misses = append(misses, server.Miss{Hash: manifest.Hash, Locator: manifest})
		}
	}
	if len(misses) > 0 {
		n.FetchNodes(version, misses, tree.SegmentBytes, func(error) {})
	}
}

// GetPrefetchDistance implements server.BrokerBackend.
func (n *Nodes) GetPrefetchDistance() int {
	return min(n.prefetchBytes, n.nodes.GetBlockCapacity()/prefetchCapacityDivisor)
}

// adaptPrefetchDistance keeps the time that other fetches wait behind segments near flow.QueueTime, at any rate of the link.
func (n *Nodes) adaptPrefetchDistance(latency time.Duration) {
	if latency > flow.QueueTime {
		n.prefetchBytes /= 2
	} else {
		n.prefetchBytes = min(n.prefetchBytes+tree.SegmentBytes, maxPrefetchBytes)
	}
}

// FindFetchReply implements server.BrokerBackend.
func (n *Nodes) FindFetchReply(request *wire.Fetch) []byte {
	return n.nodes.FindReply(n.identifyFetch(request))
}

// identifyFetch returns the fields of request that determine its reply. They are valid until the next call.
func (n *Nodes) identifyFetch(request *wire.Fetch) []byte {
	n.identity = n.codec.Append(n.identity[:0], &wire.Fetch{Locators: request.Locators, ReadAheadBytes: request.ReadAheadBytes})
	return n.identity
}

// storeNodes caches each node under the hash computed here, so a corrupt node can never be reached from a root.
func (n *Nodes) storeNodes(request *wire.Fetch, encoding []byte, expected tree.Hash) error {
	isBlock, hasExpected := len(encoding) > minBlockBytes, false
	n.blockNodes = n.blockNodes[:0]
	err := wire.VisitFetchedNodes(encoding, func(start, end int) {
		node := encoding[start:end]
		hash, err := tree.Verify(node)
		switch {
		case err != nil:
			return
		case isBlock && !tree.IsSegmentParent(node): // which is needed for longer than its block
			n.blockNodes = append(n.blockNodes, cache.BlockNode{Hash: hash, Start: uint32(start), End: uint32(end)})
		default:
			n.nodes.Add(hash, bytes.Clone(node))
		}
		hasExpected = hasExpected || hash == expected
	})
	if err != nil || !hasExpected {
		return kv.Errorf(kv.CodeUnavailable, "the parent's reply of %d bytes has no node with the requested hash %x", len(encoding), expected)
	}
	if isBlock {
		n.nodes.AddBlock(string(n.identifyFetch(request)), bytes.Clone(encoding), slices.Clone(n.blockNodes))
	}
	return nil
}
