// Package broker implements a caching node of the broadcast tree. It has no
// durable state: all that it serves comes from a parent.
package broker

import (
	"math/rand/v2"
	"time"

	"github.com/zeebo/xxh3"

	"holloway.example/rootcast/internal/broker/role"
	"holloway.example/rootcast/internal/budget"
	"holloway.example/rootcast/internal/cache"
	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/fingerprint"
	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/mutation"
	"holloway.example/rootcast/internal/server"
	"holloway.example/rootcast/internal/transport"
	"holloway.example/rootcast/internal/tree"
	"holloway.example/rootcast/internal/wire"
)

// leafPendingBytes is a leaf's default of server.Options.PendingBytes.
const leafPendingBytes = event.MaxFrameBytes + 4<<20

// Config configures a Broker.
type Config struct {
	// Parents lists the parent and its fallbacks, in order of preference.
	Parents []event.Endpoint
	Server  server.Options
	Random  *rand.Rand
	Role    role.Role
	// MemberChildCount is the number of brokers that send commits to the leader, and so share its packet rate.
	MemberChildCount int
	// CacheBytes bounds the entry cache and the node cache together. Zero selects the default.
	CacheBytes int
	// isCacheElastic is set for the default of a leaf, which grows and shrinks within the process's bound.
	isCacheElastic bool
	// AnnounceDelay delays unsolicited announcements, and LinkDelay all that
	// parents send. They are for tests of lag.
	AnnounceDelay, LinkDelay transport.Delay
	// FilterAnnouncements asks the parent to omit the fingerprints of keys that this
	// broker has not read. At peak that saves a leaf over a quarter of its CPU time, and it costs the
	// cache on each change of parents. A relay ignores it. See journal/fingerprint-filter.md.
	FilterAnnouncements bool
	// OnReady, if set, is called on the loop when the broker gets its first root.
	OnReady func()
	// GetExpiry, if set, describes the broker's credentials for a status reply.
	GetExpiry func() kv.Expiry
	// LoadTopology is called off the loop for each survey of the brokers.
	LoadTopology func() (Topology, error)
}

// Broker is a server.Backend that forwards to a parent. Its loop owns all of its state.
type Broker struct {
	loop   event.Loop
	config Config
	server *server.Server

	upstream      upstream
	announcements announcementQueue
	standbys      standbySet
	// A fetch for a newer version takes longer than another, so each has its own hedger.
	fetchHedger, pullHedger, commitHedger hedger
	burst                                 burstDetector

	entries *cache.Entries
	memory  *budget.Accountant
	// restoreTimer is set while entries has minimalEntryCacheBytes.
	restoreTimer event.Timer
	// keyFetches holds, by fingerprint, the newest fetch in flight of each key.
	keyFetches   fetchIndex
	freeFetches  []*keyFetch
	lastKeyFetch uint64
	contended    contendedKeys

	nodes   *cache.Nodes
	fetches map[tree.Hash]*nodeFetch
	pins    map[uint64]pinnedRoot

	// commits holds the open commit calls by the hash of their bodies. The links' limits bound it.
	commits map[xxh3.Uint128]*forwardedCommit
	// hedgeableBytes is the total size of their copied bodies.
	hedgeableBytes int

	counters     Counters
	survey       *survey      // nil unless one is running
	surveyWorker event.Worker // nil before the first survey

	codec wire.Codec
	// The remaining fields are scratch space.
	frame     []byte
	announce  wire.Announce
	read      wire.Read
	readReply wire.ReadReply
}

// New returns a broker that serves nothing until Start has reached a parent.
func New(loop event.Loop, config Config) *Broker {
	config.resolveDefaults()
	nodes, entries := config.newCaches()
	b := &Broker{
		loop: loop, config: config, nodes: nodes, entries: entries,
		commits: map[xxh3.Uint128]*forwardedCommit{},
		fetches: map[tree.Hash]*nodeFetch{}, pins: map[uint64]pinnedRoot{},
	}
	b.attachAccountant()
	config.Server.Memory, config.Server.Random = b.memory, config.Random
	b.server = server.New(loop, b, config.Server)
	b.upstream.init(b)
	b.announcements.init(b)
	b.standbys.init(b)
	b.fetchHedger.init(b)
	b.pullHedger.init(b)
	b.commitHedger.init(b)
	return b
}

// Start connects to a parent. It runs on the loop.
func (b *Broker) Start() { b.upstream.updateLinks() }

// Accept implements event.Acceptor.
func (b *Broker) Accept(conn event.Conn, peer event.Peer) event.Handler {
	return b.server.Accept(conn, peer)
}

// adoptWelcome continues from the state of a new parent.
func (b *Broker) adoptWelcome(welcome *wire.Welcome) {
	b.counters.ParentConnections++
	previousStore := b.server.Store()
	keepsEntries := mutation.Enabled(mutation.KeepFilteredCache) && b.upstream.parent == b.upstream.faster
	if welcome.Store != previousStore || b.config.FilterAnnouncements && !keepsEntries {
		// A new parent's filter does not cover the entries from the previous one.
		b.entries.Reset(fingerprint.Hasher(welcome.Store))
	}
	if welcome.Store == previousStore {
		// The announcement that follows has the changes since this broker's version.
		return
	}
	// Nodes are content-addressed, so the node cache is valid in any store.
	clear(b.pins)
	b.standbys.reset(len(b.config.Parents), errStoreChanged)
	b.server.SetPolicy(b.upstream.parent.policy)
	b.server.SetStore(welcome.Store, b.openSnapshot(welcome.Head.Root), welcome.Head.LogIndex)
	if previousStore == 0 && b.config.OnReady != nil {
		b.config.OnReady()
	}
}

func (b *Broker) openSnapshot(root wire.Root) server.Snapshot {
	return server.Snapshot{Root: root, View: tree.NewView(root.Hash, b.nodes)}
}

// DescribeQuorum implements server.Backend. It names no leader, so that only
// the children of members connect to it.
func (b *Broker) DescribeQuorum() (time.Duration, string) { return b.upstream.getQuorumAge(), "" }

// Pull implements server.Fetcher. The announcement that precedes the reply does the work.
func (b *Broker) Pull(version uint64, done func(error)) {
	request := &wire.Read{Timeout: sharedRequestTimeout, Freshness: wire.Freshness{Version: version}}
	call(b, b.upstream.parent, request, func(_ *wire.ReadReply, err error) { done(err) })
}

// hasOldParent reports whether the parent has wire.Revision 0.
func (b *Broker) hasOldParent() bool {
	return b.upstream.parent != nil && b.upstream.parent.revision == 0
}

// Confirm implements server.Backend.
func (b *Broker) Confirm(message *wire.Confirm, done func(*wire.ConfirmReply, error)) {
	if message.Resumption.Kind == 0 || !b.hasOldParent() {
		call(b, b.upstream.parent, message, done)
		return
	}
	b.Confirm(&wire.Confirm{Timeout: message.Timeout, Barrier: message.Barrier}, func(reply *wire.ConfirmReply, err error) {
		if err == nil {
			reply.KeepRound(message.Resumption)
		}
		done(reply, err)
	})
}

// Arrive implements server.Backend.
func (b *Broker) Arrive(message *wire.Holds, done func(*wire.ArriveReply, error)) {
	if b.hasOldParent() {
		message.SendAsArrive(func(arrive *wire.Arrive) { call(b, b.upstream.parent, arrive, done) }, done)
	} else {
		call(b, b.upstream.parent, message, done)
	}
}

// Watch implements server.Backend. The later pages of a large batch do not delay other requests.
func (b *Broker) Watch(message *wire.Watch, done func(*wire.WatchReply, error)) {
	if message.Until != 0 {
		call(b, b.upstream.getBulkLink(), message, done)
	} else {
		call(b, b.upstream.parent, message, done)
	}
}

// Renew implements server.Backend.
func (b *Broker) Renew(message *wire.Renew, done func(*wire.RenewReply, error)) {
	call(b, b.upstream.parent, message, done)
}

var errNoParent = kv.Errorf(kv.CodeUnavailable, "the broker has no connection to a parent")
