package frontend

import (
	"errors"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/flow"
	"holloway.example/rootcast/internal/server"
	"holloway.example/rootcast/internal/state/history"
)

// A user's replay gets kv.ErrOverloaded beyond maxQueuedReplays, or once it has waited for maxReplayWait.
const maxQueuedReplays, maxReplayWait = 8192, wire.PinDuration

// replay is a pin of a version that the member has not published. Computing its tree repeats commits of any size.
type replay struct {
	user uint32
	// key orders the replays of one user, as in a flow.FairQueue.
	key      string
	pin      func(history.Pinner) (tree.Tree, error)
	done     func(tree.Tree, error)
	deadline time.Duration
}

// replayQueue runs one replay at a time off the loop, for each user in turn.
type replayQueue struct {
	loop       event.Loop
	getHistory func() *history.History
	worker     event.Worker // nil until the first replay
	waiting    flow.FairQueue[replay]
	userCounts map[uint32]int // of waiting
	isRunning  bool
}

// pinVersion passes the result of next.pin to next.done: at once, unless that needs a replay.
func (q *replayQueue) pinVersion(next replay) {
	switch content, err := next.pin(q.getHistory().WithoutReplay()); {
	case !errors.Is(err, history.ErrNeedsReplay):
		next.done(content, err)
	case q.userCounts[next.user] >= maxQueuedReplays:
		next.done(tree.Tree{}, kv.Errorf(kv.CodeOverloaded, "%d reads of exact versions wait for the member to compute them", maxQueuedReplays))
	default:
		if q.worker == nil {
			q.worker, q.userCounts = q.loop.NewWorker(), map[uint32]int{}
		}
		q.userCounts[next.user]++
		next.deadline = q.loop.Now() + maxReplayWait
		q.waiting.Push(next.user, []byte(next.key), 1, next)
		q.startReplay()
	}
}

func (q *replayQueue) startReplay() {
	if q.isRunning || q.waiting.IsEmpty() {
		return
	}
	next, pinner := q.waiting.Pop(), q.getHistory().Pinner
	if q.userCounts[next.user]--; q.userCounts[next.user] == 0 {
		delete(q.userCounts, next.user)
	}
	q.isRunning = true
	var content tree.Tree
	var err error
	q.worker.Do(func() {
		if q.loop.Now() < next.deadline {
			content, err = next.pin(pinner)
		} else {
			err = kv.Errorf(kv.CodeOverloaded, "a read of an exact version waited %s for the member to compute earlier ones", maxReplayWait)
		}
	}, func() {
		q.isRunning = false
		q.startReplay()
		next.done(content, err)
	})
}

// pendingHold describes the calls of Pin for one version that will make the frontend its holder.
type pendingHold struct {
	callCount int
	// isReleased is set if Unpin has followed the last of them.
	isReleased bool
}

// Pin implements server.Backend.
func (s *Frontend) Pin(request wire.Pin, done func(server.Snapshot, error)) {
	version, isHeld := request.Version, !request.IsTransient && !request.IsReleased
	if isHeld {
		s.pendingHolds[version] = pendingHold{callCount: s.pendingHolds[version].callCount + 1}
	}
	s.replays.pinVersion(replay{user: request.User, pin: func(pinner history.Pinner) (tree.Tree, error) {
		switch {
		case request.IsTransient:
			return pinner.PinTransiently(version, s.loop.Now())
		case request.IsReleased:
			return pinner.PinForRead(version, request.User, s.loop.Now())
		default:
			return pinner.PinForHolder(version, s, request.User, s.loop.Now())
		}
	}, done: func(content tree.Tree, err error) {
		if isHeld {
			s.finishHold(version)
		}
		if err != nil {
			done(server.Snapshot{}, err)
			return
		}
		s.justPinned = pinnedTree{version, content}
		done(newSnapshot(version, content), nil)
		s.justPinned = pinnedTree{}
	}})
}

func (s *Frontend) finishHold(version uint64) {
	hold := s.pendingHolds[version]
	if hold.callCount--; hold.callCount > 0 {
		s.pendingHolds[version] = hold
		return
	}
	if delete(s.pendingHolds, version); hold.isReleased {
		s.Unpin(version)
	}
}

// Unpin implements server.PinReleaser. It takes effect after the earlier calls of Pin.
func (s *Frontend) Unpin(version uint64) {
	if hold, isPending := s.pendingHolds[version]; isPending {
		s.pendingHolds[version] = pendingHold{callCount: hold.callCount, isReleased: true}
	} else {
		s.replica.History().Unpin(version, s, s.loop.Now())
	}
}

// pinnedTree is the tree at a version above zero, or is zero.
type pinnedTree struct {
	version uint64
	content tree.Tree
}

// OpenView implements server.Backend. Most nodes of a recent snapshot are still in the newest tree.
func (s *Frontend) OpenView(version uint64, locator wire.Locator) (tree.View, error) {
	if view, isFound := s.applied.Tree.Locate(locator.Hash, locator.Key); isFound {
		return view, nil
	}
	if version > s.applied.Version {
		return tree.View{}, kv.Errorf(kv.CodeNotFresh, "version %d is required, and the member has version %d", version, s.applied.Version)
	}
	content, isFound := s.replica.History().Lookup(version)
	if !isFound && version != 0 && version == s.justPinned.version {
		content, isFound = s.justPinned.content, true
	}
	if !isFound {
		return tree.View{}, server.ErrNotPinned
	}
	return server.LocateNode(content, version, locator)
}
