// Package server answers clients and child brokers. Members and brokers share
// it, and differ only in their Backend.
package server

import (
	"cmp"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"holloway.example/rootcast/internal/budget"
	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/flow"
	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
)

const (
	// defaultAnnounceInterval bounds the wakeups of an idle child. Replies carry the root, so no token read
	// waits for it. See journal/fingerprint-filter.md.
	defaultAnnounceInterval = 100 * time.Millisecond
	defaultPendingBytes     = 256 << 20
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
	// Memory is the accountant of the server's loop. Nil selects one of its own.
	Memory *budget.Accountant
	// ReadPath selects how point reads are answered. Empty selects ReadPathEntries.
	ReadPath ReadPath
	// HasPartialChanges refuses subscribers, because Advance is given filtered changes.
	HasPartialChanges bool
	// HasSendWindows paces commits and fetches. See flow.Window.
	HasSendWindows bool
	// HasLeafWindow paces only commits, with a window that suits a leaf whose parent is a member. HasSendWindows overrides it.
	HasLeafWindow bool
	// MinCommitWindow scales the least limits of both windows. Zero selects the default, and a small value exercises their queues.
	MinCommitWindow int
	// Group receives the new server. Nil selects a group of its own.
	Group *Group
	// Random is used only by New. Nil selects the global source.
	Random *rand.Rand
}

// Server serves the connections of one loop, which owns all of its state.
//
// Invariants:
//   - Within one store, the head's version never decreases.
//   - Every connection that is open belongs to the current store. While there is no
//     store, only Status is served.
//   - A read is answered from one snapshot whose version is at least the read's minimum.
//   - Every admitted request is answered exactly once, by its deadline, unless its connection closes.
type Server struct {
	loop    event.Loop
	backend Backend
	fetcher Fetcher // nil if the backend holds the whole store
	options Options

	store    kv.StoreID
	head     Snapshot
	logIndex uint64
	// policy is that of the head.
	policy          *kv.Policy
	accounts        map[uint32]*account
	policyRefreshes merger[confirmKey, wire.ConfirmReply]

	connections   []*connection
	requests      requestTable
	waiters       waiterTable
	wideReads     wideReadQueue
	background    *event.BackgroundQueue
	segments      segmentQueue
	commitWindow  flow.Window
	hedgeGate     flow.HedgeGate
	fetchWindow   flow.Window
	puller        puller
	announcer     announcer
	confirmations merger[confirmKey, wire.ConfirmReply]
	arrivals      merger[arrivalKey, wire.ArriveReply]
	resumptions   merger[resumptionKey, wire.ConfirmReply]
	holds         holdTable
	renewals      renewalMerger
	watches       watchTable
	probes        probeTable
	counters      Counters
	usage         usageTable
	// lastConfirmed serves ModeMaxStaleness.
	lastConfirmed confirmedVersion

	// keyWaits holds the awaited keys, and keyWaitBytes their total cost.
	keyWaits     map[string]*keyWait
	keyWaitBytes int
	// forwardedBytes is the cost of the reads that were forwarded because the head was too old for them.
	forwardedBytes int
	marks          versionMarks
	readBatch      readBatch
	freeReads      []*missedRead

	// The remaining fields are scratch space.
	codec            wire.Codec
	read             wire.Read
	readReply        wire.ReadReply
	sharedItems      sharedItems
	missingIndexes   []int
	frame, valuePage []byte
}

// New returns a server without a store.
func New(loop event.Loop, backend Backend, options Options) *Server {
	options.Logger = cmp.Or(options.Logger, slog.Default())
	options.AnnounceInterval = cmp.Or(options.AnnounceInterval, defaultAnnounceInterval)
	options.PendingBytes = cmp.Or(options.PendingBytes, defaultPendingBytes)
	options.Memory = cmp.Or(options.Memory, budget.New(nil))
	options.ReadPath = cmp.Or(options.ReadPath, ReadPathEntries)
	options.Group = cmp.Or(options.Group, new(Group))
	s := &Server{loop: loop, backend: backend, options: options, keyWaits: map[string]*keyWait{}}
	s.policy, s.accounts = &kv.Policy{}, map[uint32]*account{}
	s.policyRefreshes.init(loop, policyRefreshInterval, s.forwardConfirm)
	s.fetcher, _ = backend.(Fetcher)
	options.Group.servers = append(options.Group.servers, s)
	s.requests.init(s)
	s.readBatch.init(s)
	s.waiters.init(options.PendingBytes / 4)
	s.wideReads.init(loop, options.PendingBytes)
	s.configureWindows()
	s.background = event.NewBackgroundQueue(loop)
	s.puller.init(s)
	s.watches.init(s)
	s.renewals.init(s)
	s.announcer.init(s)
	s.confirmations.init(loop, 0, s.forwardConfirm)
	s.arrivals.init(loop, arrivalInterval, s.forwardHolds)
	s.resumptions.init(loop, 0, s.forwardResumption)
	s.holds.init(s)
	return s
}

// Store returns the ID of the store being served, or zero.
func (s *Server) Store() kv.StoreID { return s.store }

// Version returns the version of the head.
func (s *Server) Version() uint64 { return s.head.Root.Version }

// HasVersionWaiters reports whether a request waits for a newer head.
func (s *Server) HasVersionWaiters() bool { return s.waiters.lowest.peek() != nil }

// SetStore closes every connection and starts to serve another store from head.
// A zero store stops serving.
func (s *Server) SetStore(store kv.StoreID, head Snapshot, logIndex uint64) {
	reason := kv.Errorf(kv.CodeUnavailable, "the server now has store %s", store)
	if store == 0 {
		reason = kv.Errorf(kv.CodeUnavailable, "the server stopped serving store %s", s.store)
	}
	for _, c := range slices.Clone(s.connections) {
		c.close(reason)
	}
	s.store, s.head, s.logIndex = store, head, logIndex
	s.lastConfirmed = confirmedVersion{}
	s.announcer.changes.reset()
	s.confirmations.discard()
	s.policyRefreshes.discard()
	s.arrivals.discard()
	s.resumptions.discard()
	s.holds.reset()
	s.watches.reset()
}

// Advance adopts head if it is newer than the current one, and resumes the requests
// that waited for it. Backend.LookupKeys must already answer for head.
func (s *Server) Advance(head Snapshot, logIndex uint64, changes *wire.Changes) {
	s.logIndex = max(s.logIndex, logIndex)
	if head.Root.Version <= s.Version() {
		return
	}
	s.announcer.schedule(s.Version(), changes)
	s.head = head
	s.waiters.resumeUpTo(head.Root.Version)
}

func (s *Server) describeHead() wire.Head {
	quorumAge, leader := s.backend.DescribeQuorum()
	return wire.Head{Root: s.head.Root, LogIndex: s.logIndex, QuorumAge: quorumAge, Leader: leader}
}
