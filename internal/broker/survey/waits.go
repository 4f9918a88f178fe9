package survey

import (
	"math/rand/v2"
	"slices"
	"time"

	"holloway.example/rootcast/internal/broker/upstream"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/usage"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/budget"
	"holloway.example/rootcast/internal/platform/event"
)

const (
	waitListingTimeout = time.Second
	// waitListingInterval separates the listings of one broker, since each costs every member a handshake.
	waitListingInterval = 100 * time.Millisecond
	maxQueuedPrefixes   = 16
)

// WaitLister lists awaited keys. Each member has the waits of its own subtree, so a request travels
// up to a child of a member, which asks all members. They ask only the children that wait under the prefix.
type WaitLister struct {
	Loop     event.Loop
	Upstream *upstream.Upstream
	Random   *rand.Rand
	// queue holds the listings that have not started. isBusy is set from a start until waitListingInterval after the end.
	queue  []*waitListing
	isBusy bool
}

// waitListing is shared by the requests of one user for one prefix.
type waitListing struct {
	prefix    string
	user      uint32 // against whose share it counts, or zero for full access
	callbacks []func(*wire.UsageReport, error)
}

// ListWaits implements server.BrokerBackend.
func (l *WaitLister) ListWaits(message *wire.ListWaits, done func(*wire.UsageReport, error)) {
	parent := l.Upstream.Parent()
	isBelowRelay := parent != nil && parent.IsToRelay()
	isShared := func(listing *waitListing) bool {
		return listing.prefix == message.Prefix && listing.user == message.User
	}
	switch index := slices.IndexFunc(l.queue, isShared); {
	case isBelowRelay, parent == nil:
		upstream.Call(parent, message, done)
	case index >= 0:
		l.queue[index].callbacks = append(l.queue[index].callbacks, done)
	case !budget.IsWithinShare(l.countListings(message.User)+1, len(l.queue), maxQueuedPrefixes):
		done(nil, kv.Errorf(kv.CodeOverloaded, "%d of at most %d listings of awaited keys are queued, %d of them from user %d",
			len(l.queue), maxQueuedPrefixes, l.countListings(message.User), message.User))
	default:
		l.queue = append(l.queue, &waitListing{message.Prefix, message.User, []func(*wire.UsageReport, error){done}})
		if !l.isBusy {
			l.startNextListing()
		}
	}
}

func (l *WaitLister) countListings(user uint32) (listingCount int) {
	for _, listing := range l.queue {
		if listing.user == user {
			listingCount++
		}
	}
	return listingCount
}

func (l *WaitLister) startNextListing() {
	if l.isBusy = len(l.queue) > 0; !l.isBusy {
		return
	}
	listing := l.queue[0]
	l.queue = slices.Delete(l.queue, 0, 1)
	CollectUsage(l.Loop, l.Upstream.ListMembers(), l.Random.Uint64()|1, usage.Query{Prefix: listing.prefix, User: listing.user}, waitListingTimeout, func(result *UsageResult) {
		l.Loop.NewTimer(l.startNextListing).Reset(waitListingInterval)
		for _, done := range listing.callbacks {
			done(&result.UsageReport, nil)
		}
	})
}
