package server

import (
	"errors"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/model/wire"
)

// ErrNotPinned means that TreeSource.OpenView has the snapshot only after a Pin: at least while that calls done.
var ErrNotPinned = errors.New("the snapshot is not pinned")

// Snapshot is a root and the locally held part of its tree.
type Snapshot struct {
	Root wire.Root
	View tree.View
}

// Miss is a node that a walk needs and the backend does not hold.
type Miss struct {
	Hash tree.Hash
	// Locator starts at the missing node, or at an ancestor for the sake of read-ahead.
	Locator wire.Locator
}

// Backend is the source of a Server's state: a member's replica, or a broker's parent.
//
// Methods are called on the server's loop. Each calls done exactly once, on that
// loop and within a bounded time, possibly before it returns. A reply is valid
// only during done.
type Backend interface {
	KeySource
	TreeSource
	// DescribeQuorum returns the values of wire.Head's QuorumAge and Leader.
	DescribeQuorum() (age time.Duration, leader string)
	// WaitForKey answers with a snapshot in which a key that was just absent is
	// present. It fails with kv.ErrNotFresh when the timeout has passed.
	WaitForKey(message *wire.WaitKey, done func(*wire.ReadReply, error))
	// ReadIndex answers with state that reflects every commit acknowledged before the call.
	ReadIndex(message *wire.ReadIndex, done func(*wire.ReadIndexReply, error))
	// Commit forwards one attempt, and must not retain message. done must not retain the reply. See wire.Error for the meaning of its errors.
	// withdraw is nil unless the commit is large and done is still due. Until then, it drops the commit if that is in no log.
	Commit(message *wire.Commit, done func(*wire.CommitReply, error)) (withdraw func())
	// Arrive forwards merged barrier arrivals, renewals and withdrawals.
	Arrive(message *wire.ArrivalSets, done func(*wire.ArriveReply, error))
	// Watch answers with the changes after a version that the server has reached. A member compares
	// snapshots, and reports later changes through Server.PublishChanges. A broker asks its parent.
	Watch(message *wire.Watch, done func(*wire.WatchReply, error))
	// Renew forwards merged lease renewals.
	Renew(message *wire.Renew, done func(*wire.RenewReply, error))
	// CollectStatus describes the store. It works before the server has a root.
	CollectStatus(message *wire.Status, done func(*wire.StatusReply, error))
}

// BrokerBackend is what a Backend that holds only part of the store also implements, under the same rules.
type BrokerBackend interface {
	// ReadKeys passes the keys' items in one snapshot at r.MinVersion() or later to done, or fails r. It may do neither
	// once r has finished. Unless missing is empty, it and items are a result of LookupKeys at the head, without valid Data.
	ReadKeys(r *Request, keys [][]byte, items []kv.Item, missing []int, done func(*wire.ReadReply))
	// FetchNodes obtains at least one of the missing nodes, so the caller walks again.
	FetchNodes(version uint64, misses []Miss, readAheadBytes uint32, done func(error))
	// PrefetchRange starts to fetch the nodes that a scan of the keys from start to end will need next. A nil end is no bound.
	PrefetchRange(snapshot Snapshot, start, end []byte)
	// PrefetchValues starts one fetch of the values with these manifests. None exceeds tree.SegmentBytes.
	PrefetchValues(version uint64, manifests []wire.Locator)
	// GetPrefetchDistance returns how many bytes may be fetched ahead of a listing, besides those that it needs now.
	GetPrefetchDistance() int
	// FindFetchReply returns the parent's encoded reply to an equal request, if that was large and is cached. It never changes.
	FindFetchReply(request *wire.Fetch) []byte
	// OpenFallback returns the newest snapshot that can be fetched, if the head cannot be until a majority returns.
	OpenFallback() (snapshot Snapshot, exists bool)
	// PollChanges is Watch for a feed. While done is due, withdraw asks the parent to answer at once.
	PollChanges(message *wire.Watch, done func(*wire.WatchReply, error)) (withdraw func())
	// SchedulePull is called when a request has entered the WaiterTable.
	SchedulePull()
	// PaceCommit calls forward, now or later, or fails r. It must copy message.Body to keep it.
	PaceCommit(r *Request, message *wire.Commit, forward func(*Request, *wire.Commit))
	// IsParentLinkSlowerThan reports whether the link to the parent delays every request by limit or more, whatever the state
	// of the store. It starts a measurement for later calls, unless there is a recent one.
	IsParentLinkSlowerThan(limit time.Duration) bool
	// ListWaits answers with the keys that the clients of all brokers wait for.
	ListWaits(message *wire.ListWaits, done func(*wire.UsageReport, error))
	// SurveyBrokers answers with a kv.BrokerSurvey.
	SurveyBrokers(message *wire.Survey, done func(*wire.StatusReply, error))
}

// KeySource is the part of a Backend that point reads use.
type KeySource interface {
	// LookupKeys sets items to the keys' state at the server's head, and appends to
	// missing the indexes of those that it does not hold. The items' Data is valid until the backend's next call.
	LookupKeys(keys [][]byte, items []kv.Item, missing []int) []int
}

// TreeSource is the part of a Backend that tree walks use.
type TreeSource interface {
	// OpenView returns the subtree at locator in the snapshot at version. It fails
	// with kv.ErrNotFresh if the server must reach that version first, or with ErrNotPinned.
	OpenView(version uint64, locator wire.Locator) (tree.View, error)
	// CountFetch records that nodeCount nodes were sent to a child.
	CountFetch(nodeCount int)
	// Pin retains the snapshot at a version that the server has reached. It ignores request.Timeout.
	Pin(request wire.Pin, done func(Snapshot, error))
}
