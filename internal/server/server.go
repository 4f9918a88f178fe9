// Package server answers clients and child brokers. Members and brokers share
// it, and differ only in their Backend.
package server

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/budget"
	"holloway.example/rootcast/internal/platform/event"
)

const (
	// defaultAnnounceInterval bounds the wakeups of an idle child. Replies carry the root, so no token read
	// waits for it. See journal/fingerprint-filter.md.
	defaultAnnounceInterval = 100 * time.Millisecond
	// DefaultPendingBytes is the default of Options.PendingBytes.
	DefaultPendingBytes = 256 << 20
)

// Options configures a Server.
type Options struct {
	Logger *slog.Logger
	// OwnerUID is the Unix user that, besides root, has full access on a local connection.
	OwnerUID uint32
	// AnnounceInterval is the least time between unsolicited announcements. Zero selects the default.
	AnnounceInterval time.Duration
	// PendingBytes bounds the memory of unanswered requests. Zero selects the default.
	PendingBytes int
	// MinAdmittedBytes is the least limit of the Group's flow.AdmissionQueue. Zero selects the default, and a small value exercises the queue.
	MinAdmittedBytes int
	// Memory is the memory budget of the server's loop. Nil selects one of its own.
	Memory *budget.MemoryBudget
	// ReadPath selects how point reads are answered. Empty selects ReadPathEntries.
	ReadPath ReadPath
	// HasPartialChanges refuses subscribers, because Advance is given filtered changes.
	HasPartialChanges bool
	// HasPartialPolicy refuses the brokers that ask for the policy, because the backend is a UserSubscriber that omits other users.
	HasPartialPolicy bool
	// Group receives the new server. Nil selects a group of its own.
	Group *Group
	// Release is reported in surveys.
	Release string
	// Random is used only by New. Nil selects the global source.
	Random *rand.Rand
}

// Head is the state that a server serves. Only the Server changes it, and its parts and its backend read it.
type Head struct {
	Snapshot
	// Store is zero while there is none.
	Store    kv.StoreID
	Policy   *kv.Policy
	logIndex uint64
	// Succession describes Store, and Timelines, which may be nil, the history of Snapshot. The server's owner sets both before the head that they describe.
	Succession wire.Succession
	Timelines  *wire.Timelines
}

// Version returns the version of the snapshot.
func (h *Head) Version() uint64 { return h.Root.Version }

// Server serves the connections of one loop, which owns all of its state. It moves the head, and dispatches
// each request to the part that serves it. A part refers only to those that New has created before it.
//
// Invariants:
//   - Within one store, the head's version never decreases.
//   - Every connection that is open belongs to the current store. While there is no
//     store, only Status is served.
//   - A read is answered from one snapshot whose version is at least the read's minimum.
//   - Every admitted request is answered exactly once, by its deadline, unless its connection closes.
type Server struct {
	// The exported parts are shared with a BrokerBackend.
	Head       *Head
	Waiters    *WaiterTable
	WideReads  *WideReadQueue
	Background *event.BackgroundQueue

	loop     event.Loop
	backend  Backend
	broker   BrokerBackend // nil if backend holds the whole store
	options  Options
	codec    wire.Codec
	counters Counters
	usage    usageTable
	roster   *wire.Roster // may be nil
	// hasPartialSource is the configured Options.HasPartialPolicy. That of options describes the head's policy.
	hasPartialSource bool

	memory       *memoryLedger
	sender       *sender
	connections  *connectionSet
	announcer    *announcer
	requests     *requestTable
	confirmer    *confirmer
	access       *authorizer
	trees        *treeReader
	reads        *pointReader
	keyWaits     *keyWaitTable
	commits      *committer
	arrivalSets  *arrivalSetTable
	fences       *fenceTable
	renewals     *renewalMerger
	watches      *watchTable
	surveys      *surveyTable
	usageQueries *usageQueryTable
}

// New returns a server without a store. It does not call backend.
func New(loop event.Loop, backend Backend, options Options) *Server {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.Group = cmp.Or(options.Group, new(Group))
	options.Group.admissions.MinLimitBytes = options.MinAdmittedBytes
	head := &Head{Policy: &kv.Policy{}}
	broker, _ := backend.(BrokerBackend)
	s := &Server{Head: head, Background: event.NewBackgroundQueue(loop), loop: loop, backend: backend, broker: broker, options: options}
	s.hasPartialSource = options.HasPartialPolicy
	options.Group.servers = append(options.Group.servers, s)
	s.memory = &memoryLedger{memoryBudget: cmp.Or(options.Memory, budget.New(nil)), limitBytes: cmp.Or(options.PendingBytes, DefaultPendingBytes)}
	s.memory.userShares, s.memory.expiryTimer = map[uint32]*share{}, loop.NewTimer(func() { s.memory.expireShares(loop.Now()) })
	s.Waiters = newWaiterTable(head, s.memory)
	if broker != nil {
		s.Waiters.onWait = broker.SchedulePull
	}
	s.connections = &connectionSet{memory: s.memory}
	s.WideReads = newWideReadQueue(loop, s.connections, broker == nil)
	s.sender = &sender{counters: &s.counters, wideReads: s.WideReads}
	s.announcer = newAnnouncer(loop, head, s.connections, cmp.Or(options.AnnounceInterval, defaultAnnounceInterval), backend.DescribeQuorum)
	s.announcer.broker = broker
	s.requests = newRequestTable(loop, head, s.memory, s.announcer, durationRecorder{counters: &s.counters, logger: options.Logger})
	s.confirmer = newConfirmer(loop, head, backend.ReadIndex)
	s.access = newAuthorizer(loop, head, s.connections, s.confirmer, options.OwnerUID)
	s.trees = &treeReader{loop: loop, head: head, backend: backend, broker: broker, confirmer: s.confirmer, waiters: s.Waiters, background: s.Background}
	s.trees.pages = newWorkQueue(loop, s.Background, maxPageWorkBytes, func(*connection) bool { return false })
	s.reads = &pointReader{
		loop: loop, head: head, path: cmp.Or(options.ReadPath, ReadPathEntries), source: backend, broker: broker, requests: s.requests,
		access: s.access, confirmer: s.confirmer, waiters: s.Waiters, wideReads: s.WideReads, trees: s.trees, background: s.Background,
		lookup: new(Lookup),
	}
	s.reads.batch.init(loop, s.reads.answerReads)
	s.keyWaits = &keyWaitTable{loop: loop, head: head, memory: s.memory, reads: s.reads, waitForKey: backend.WaitForKey, byKey: map[string]*keyWait{}}
	s.commits = newCommitter(head, s.access, broker, backend.Commit)
	s.requests.rates = newRateTable(loop, head, backend, &options.Group.rates)
	s.commits.rates, s.commits.admissions = s.requests.rates, &options.Group.admissions
	s.arrivalSets = newArrivalSetTable(s.requests, options.Random, backend.Arrive)
	s.fences = newFenceTable(s.requests, s.commits, s.arrivalSets)
	s.renewals = newRenewalMerger(loop, backend.Renew)
	s.watches = newWatchTable(loop, head, s.memory, s.Waiters, s.Background, broker, backend.Watch)
	s.access.isPolicyPartial = &s.options.HasPartialPolicy
	s.access.subscriber, _ = backend.(UserSubscriber)
	s.access.onNewAccount = s.watches.updateGrantBoundaries
	s.surveys = &surveyTable{loop: loop, head: head, connections: s.connections}
	s.usageQueries = &usageQueryTable{
		loop: loop, connections: s.connections, access: s.access, keyWaits: s.keyWaits, meters: &s.sender.meters, queries: map[uint64]*usageQuery{},
	}
	return s
}

// Store returns the ID of the store being served, or zero.
func (s *Server) Store() kv.StoreID { return s.Head.Store }

// Version returns the version of the head.
func (s *Server) Version() uint64 { return s.Head.Version() }

// HasVersionWaiters reports whether a request waits for a newer head.
func (s *Server) HasVersionWaiters() bool { return s.Waiters.GetLowestVersion() != 0 }

// SetStore closes every connection and starts to serve another store from head.
// A zero store stops serving.
func (s *Server) SetStore(store kv.StoreID, head Snapshot, logIndex uint64) {
	reason := kv.Errorf(kv.CodeUnavailable, "the server now has store %s", store)
	if store == 0 {
		reason = kv.Errorf(kv.CodeUnavailable, "the server stopped serving store %s", s.Store())
	}
	for _, c := range slices.Clone(s.connections.open) {
		s.connections.close(c, reason)
	}
	s.Head.Store, s.Head.Snapshot, s.Head.logIndex = store, head, logIndex
	s.announcer.changes.reset()
	s.confirmer.reset()
	s.access.policyRefreshes.discard()
	s.fences.reset()
	s.arrivalSets.reset()
	s.watches.reset()
}

// Advance adopts head if it is newer than the current one, and resumes the requests
// that waited for it. Backend.LookupKeys must already answer for head.
func (s *Server) Advance(head Snapshot, logIndex uint64, changes *wire.Changes) {
	s.Head.logIndex = max(s.Head.logIndex, logIndex)
	if head.Root.Version <= s.Version() {
		return
	}
	s.announcer.schedule(s.Version(), changes)
	s.Head.Snapshot = head
	s.Waiters.resumeUpTo(head.Root.Version)
}

// SetPolicy adopts the policy of the head that the next Advance or SetStore is given, or of the current one.
func (s *Server) SetPolicy(policy *kv.Policy) {
	s.options.HasPartialPolicy = s.hasPartialSource
	if previous := s.Head.Policy; policy != previous {
		s.Head.Policy = policy
		s.access.enforcePolicy(previous)
		s.access.admitGrantedUsers()
	}
}

// Reconfigure adopts PendingBytes, HasPartialChanges and HasPartialPolicy of options, for a broker whose role has changed.
// It closes the connections of child brokers, and keeps those of clients. A partial policy stays so until the next SetPolicy.
func (s *Server) Reconfigure(options Options) {
	for _, c := range slices.Clone(s.connections.open) {
		if c.isBroker() {
			s.connections.close(c, kv.Errorf(kv.CodeUnavailable, "the parent's position in the broker tree changed"))
		}
	}
	s.announcer.changes.reset()
	s.hasPartialSource, s.options.HasPartialPolicy = options.HasPartialPolicy, s.options.HasPartialPolicy || options.HasPartialPolicy
	s.options.HasPartialChanges, s.memory.limitBytes = options.HasPartialChanges, cmp.Or(options.PendingBytes, DefaultPendingBytes)
}

// Group lists the servers of one process: a member's frontends, or a broker's only server. The zero
// value is empty. New adds to it, and it must not change once any of its servers has a connection.
type Group struct {
	servers    []*Server
	rates      rateLimiter
	admissions sharedAdmissionQueue
}

// Size returns the number of servers.
func (g *Group) Size() int { return len(g.servers) }

// VisitServers calls visit with each server, on that server's loop. It is safe from any goroutine.
func (g *Group) VisitServers(visit func(*Server)) {
	for _, s := range g.servers {
		s.loop.Post(func() { visit(s) })
	}
}
