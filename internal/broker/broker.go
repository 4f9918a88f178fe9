// Package broker implements a caching node of the broadcast tree. It has no
// durable state: all that it serves comes from a parent.
package broker

import (
	"math/rand/v2"

	"github.com/zeebo/xxh3"

	"holloway.example/rootcast/internal/broker/cache"
	"holloway.example/rootcast/internal/broker/fetch"
	"holloway.example/rootcast/internal/broker/role"
	"holloway.example/rootcast/internal/broker/survey"
	"holloway.example/rootcast/internal/broker/upstream"
	"holloway.example/rootcast/internal/model/fingerprint"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/budget"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/mutation"
	"holloway.example/rootcast/internal/platform/transport"
	"holloway.example/rootcast/internal/server"
)

// leafPendingBytes is a leaf's default of server.Options.PendingBytes.
const leafPendingBytes = event.MaxFrameBytes + 4<<20

// Config configures a Broker.
type Config struct {
	// Parents lists the parent and its fallbacks, in order of preference.
	Parents []event.Endpoint
	// Name spreads the brokers over the members that Parents lacks. DialAddresses overrides, by name, the addresses that the store reports.
	Name          string
	DialAddresses map[string]string
	// Roster, which may be nil, is what an earlier process learned. OnRoster, if set, is called on the loop with each later one.
	Roster   *wire.Roster
	OnRoster func(*wire.Roster)
	// StoreGeneration is that of the cluster file. The broker adopts no lower one.
	StoreGeneration uint64
	Server          server.Options
	Random          *rand.Rand
	Role            role.Role
	// MemberChildCount is the number of brokers that send commits to the leader, and so share its packet rate.
	MemberChildCount int
	// SiblingCount is the number of brokers that share the preferred relay, or zero if it is unknown.
	SiblingCount int
	// MinCommitWindow scales the least limits of both send windows. Zero selects the default, and a small value exercises their queues.
	MinCommitWindow int
	// CacheBytes bounds the entry cache and the node cache together. Zero selects the default.
	CacheBytes int
	// isCacheElastic is set for the default of a leaf, which grows and shrinks within the process's bound.
	isCacheElastic bool
	// spareCacheBytes is budget.Limits.SpareCacheBytes, or zero if the operator has set CacheBytes.
	spareCacheBytes int
	// AnnounceDelay delays unsolicited announcements, and LinkDelay all that
	// parents send. They are for tests of lag.
	AnnounceDelay, LinkDelay transport.Delay
	// FilterAnnouncements asks the parent to omit the fingerprints of keys that this
	// broker has not read. At peak that saves a leaf over a quarter of its CPU time, and it costs the
	// cache on each change of parents. A relay ignores it. See journal/fingerprint-filter.md.
	FilterAnnouncements bool
	// FilterGrants asks the parents only for the grants of this broker's own users, so it can have no children. A relay ignores it.
	FilterGrants bool
	// OnReady, if set, is called on the loop when the broker gets a root after having none.
	OnReady func()
	// GetExpiry, if set, describes the broker's credentials for a status reply.
	GetExpiry func() kv.Expiry
	// LoadTopology is called off the loop for each survey of the brokers.
	LoadTopology func() (survey.Topology, error)
}

// backend is the server.Backend and server.BrokerBackend of a broker. Each part implements some of the methods.
type backend struct {
	*fetch.Entries
	*fetch.Nodes
	*fetch.Reader
	*fetch.Puller
	commitTable
	forwarder
	survey.Runner
	survey.WaitLister
}

var (
	_ server.BrokerBackend    = (*backend)(nil)
	_ server.EvidenceReceiver = (*backend)(nil)
)

// Broker connects a server to its parent: it creates the parts, and applies the parent's announcements
// to the caches and the server. Its loop owns all of its state.
type Broker struct {
	loop     event.Loop
	config   Config
	server   *server.Server
	upstream *upstream.Upstream
	backend  backend
	counters fetch.Counters

	nodes  *cache.Nodes
	memory *budget.MemoryBudget
	spare  spareMemory
	// restoreTimer is set while the entry cache has minimalEntryCacheBytes.
	restoreTimer event.Timer
	// hasUncoveredEntries is set while the cache has entries that the parent's filter omits. They are valid until the head advances.
	hasUncoveredEntries bool
}

// New returns a broker that serves nothing until Start has reached a parent.
func New(loop event.Loop, config Config) *Broker {
	config.resolveDefaults()
	nodes, entries := config.newCaches()
	b := &Broker{loop: loop, config: config, nodes: nodes}
	b.attachMemoryBudget()
	config.Server.Memory, config.Server.Random = b.memory, config.Random
	parts := &b.backend
	b.server = server.New(loop, parts, config.Server)
	b.server.SetRoster(config.Roster)
	b.server.Head.Succession.Generation = config.Roster.GetMinGeneration()
	b.upstream = upstream.New(loop, config.buildUpstreamConfig(), b.server.Head, b.server.Background, upstream.Callbacks{
		AdoptParent: b.adoptParent, AdoptRoster: b.adoptRoster, ApplyAnnouncement: b.applyAnnouncement,
		SetCommitsPaused: parts.setPaused, AnswerQuery: b.server.AnswerQuery,
	})
	parts.Entries = fetch.NewEntries(loop, b.server.Head, b.upstream, &b.counters)
	parts.SetCache(entries)
	parts.Nodes = fetch.NewNodes(loop, nodes, b.upstream, &b.counters, b.divideSpareBytes)
	parts.Reader = fetch.NewReader(parts.Entries, b.server.Waiters, b.server.WideReads)
	parts.forwarder = forwarder{upstream: b.upstream, getExpiry: config.GetExpiry}
	parts.Puller = fetch.NewPuller(loop, b.server.Head, b.server.Waiters.GetLowestVersion, parts.sendPull)
	parts.commitTable = commitTable{loop: loop, upstream: b.upstream, commits: map[xxh3.Uint128]*forwardedCommit{}}
	parts.Runner = survey.Runner{Loop: loop, LoadTopology: config.LoadTopology, QueryStatus: parts.CollectStatus}
	parts.WaitLister = survey.WaitLister{Loop: loop, Upstream: b.upstream, Random: config.Random}
	b.divideSpareBytes()
	b.configureWindows()
	return b
}

// Start connects to a parent. It runs on the loop.
func (b *Broker) Start() { b.upstream.Start() }

// Accept implements event.Acceptor.
func (b *Broker) Accept(conn event.Conn, peer event.Peer) event.Handler {
	return b.server.Accept(conn, peer)
}

// ReadCached is server.Server.ReadCached. It runs on the loop.
func (b *Broker) ReadCached(user uint32, minimum kv.Token, keys [][]byte) (snapshot kv.Token, items []kv.Item, isAnswered bool) {
	return b.server.ReadCached(user, minimum, keys)
}

// adoptParent continues from the state of a new parent.
func (b *Broker) adoptParent(welcome *wire.Welcome, details upstream.HeadDetails, isFaster bool) {
	previousStore, policy := b.server.Store(), details.Policy
	keepsEntries := mutation.Enabled(mutation.KeepFilteredCache) && isFaster
	if welcome.Store != previousStore {
		b.resetEntries(welcome.Store)
	} else if b.config.FilterAnnouncements && !keepsEntries {
		b.hasUncoveredEntries = true
	}
	b.server.Head.Succession.Generation = max(b.server.Head.Succession.Generation, welcome.Succession.Generation)
	if welcome.Store == previousStore && !b.config.FilterGrants && policy.Version == b.server.Head.Policy.Version {
		b.server.SetPolicy(policy) // As a leaf, the broker had only some of these grants.
	}
	if welcome.Store == previousStore {
		// The announcement that follows has the changes since this broker's version.
		return
	}
	b.backend.DropPins()
	b.server.Head.Timelines = details.Timelines
	b.server.SetPolicy(policy)
	b.server.SetStore(welcome.Store, b.backend.OpenSnapshot(welcome.Head.Root), welcome.Head.LogIndex)
	if previousStore == 0 && b.config.OnReady != nil {
		b.config.OnReady()
	}
}

func (b *Broker) adoptRoster(roster *wire.Roster) {
	b.server.SetRoster(roster)
	if b.config.OnRoster != nil {
		b.config.OnRoster(roster)
	}
}

func (b *Broker) resetEntries(store kv.StoreID) {
	b.backend.Cache.Reset(fingerprint.Hasher(store))
	b.hasUncoveredEntries = false
}

func (b *Broker) applyAnnouncement(announce *wire.Announce, details upstream.HeadDetails) {
	// The details of a parent that is behind would be older than this broker's data.
	if announce.Head.Root.Version >= b.server.Version() {
		b.server.Head.Timelines = details.Timelines
		b.server.SetPolicy(details.Policy)
	}
	if b.hasUncoveredEntries && announce.Head.Root.Version > b.server.Version() {
		b.resetEntries(b.server.Store())
	}
	b.backend.Invalidate(announce)
	b.server.Advance(b.backend.OpenSnapshot(announce.Head.Root), announce.Head.LogIndex, &announce.Changes)
}

// Stats is a copy of a broker's counters and current state.
type Stats struct {
	fetch.Counters
	upstream.LinkCounters
	// PacedRequests counts the commits and reads that waited for a send window, and WonCommitHedges the WonHedges of commits.
	PacedRequests, WonCommitHedges uint64
	// ParentName is empty without a parent.
	ParentName string
}

// GetStats runs on the loop.
func (b *Broker) GetStats() Stats {
	stats := Stats{
		Counters: b.counters, LinkCounters: b.upstream.GetCounters(),
		PacedRequests: b.counters.PacedReads + b.backend.pacedCount, WonCommitHedges: b.backend.wonHedgeCount,
	}
	if parent := b.upstream.Parent(); parent != nil {
		stats.ParentName = parent.GetParentName()
	}
	return stats
}
