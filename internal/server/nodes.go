package server

import (
	"errors"
	"math"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/model/wire"
)

// maxFetchReplyBytes is the size at which a reply stops taking further locators.
const maxFetchReplyBytes = 1 << 20

// maxFetchPathBytes is the size at which a reply stops even within a path, so that it fits in a frame however deep the tree is.
const maxFetchPathBytes = 32 << 20

// maxSmallReplyBytes is the size above which a reply is background traffic.
// The segments of a listing are that above maxSmallSegmentBytes, because several are requested at once.
const maxSmallReplyBytes, maxSmallSegmentBytes = 128 << 10, 16 << 10

// maxUnretainedFetches is more than a request needs unless the cache evicts its nodes while it fetches others:
// one for a manifest, one for its chunks, and one if it has joined a fetch of only some of them.
const maxUnretainedFetches = 4

// fetchViewNodes is fetchNodes for a request that needs all its nodes at once, and reads them through openView.
// After maxUnretainedFetches the request keeps the nodes that it finds, so that it ends however small the cache is.
func (t *treeReader) fetchViewNodes(r *Request, version uint64, misses []Miss, readAheadBytes uint32, resume func()) {
	r.nodeFetchCount++
	if r.nodeFetchCount == maxUnretainedFetches {
		r.retention = new(tree.Retention)
	} else if r.retention != nil {
		if !r.raiseCost(r.retention.AddedBytes) {
			return
		}
		r.retention.AddedBytes = 0
	}
	t.fetchNodes(r, version, misses, readAheadBytes, resume, func(err error) { t.failAtVersion(r, version, err) })
}

// failAtVersion fails a request for exactly version. If that has expired, a broker first pulls a newer one,
// because the client's restarted read would otherwise get the same version until an announcement arrives.
func (t *treeReader) failAtVersion(r *Request, version uint64, err error) {
	if t.broker != nil && !r.connection.isBroker() && kv.CodeOf(err) == kv.CodeSnapshotExpired && version == t.head.Version() {
		t.waiters.WaitForVersion(r, version+1, func() { r.Fail(err) })
	} else {
		r.Fail(err)
	}
}

// openView returns the subtree at locator, which reads through the request's retention if it has one.
func (t *treeReader) openView(r *Request, version uint64, locator wire.Locator) (tree.View, error) {
	view, err := t.backend.OpenView(version, locator)
	if err == nil && r.retention != nil {
		view = r.retention.Wrap(view)
	}
	return view, err
}

// pinAndResume follows ErrNotPinned for the version of message.
func (t *treeReader) pinAndResume(r *Request, message *wire.Fetch, resume func()) {
	t.pinSnapshot(r, wire.Pin{Version: message.Version, IsTransient: true}, message, func(Snapshot, func(error)) { resume() })
}

// isBehind reports whether err, from openView, ends once the server has reached version.
func (t *treeReader) isBehind(version uint64, err error) bool {
	return kv.CodeOf(err) == kv.CodeNotFresh && version > t.head.Version()
}

func (t *treeReader) serveFetch(r *Request, message *wire.Fetch) {
	if !r.connection.isBroker() {
		r.Fail(kv.Errorf(kv.CodePermissionDenied, "role %q may not fetch tree nodes", r.connection.peer.Role))
		return
	}
	t.answerFetch(r, message, false)
}

// answerFetch sends a large reply only in a background task.
func (t *treeReader) answerFetch(r *Request, message *wire.Fetch, isBackgroundTask bool) {
	maxBytes := maxSmallReplyBytes
	if isBackgroundTask {
		maxBytes = math.MaxInt
	} else if message.ReadAheadBytes >= tree.SegmentBytes {
		maxBytes = maxSmallSegmentBytes
	}
	var encoding []byte
	if t.broker != nil {
		encoding = t.broker.FindFetchReply(message)
	}
	postpone := func() { t.background.Push(r.Postpone(func() { t.answerFetch(r, message, true) })) }
	if len(encoding) > maxBytes {
		postpone()
		return
	} else if encoding != nil {
		r.reply(&wire.EncodedFetchReply{Encoding: encoding})
		return
	}
	// After a second fetch the reply does not wait again, since a small cache may evict its nodes each time.
	resume := func() { t.answerFetch(r, message, r.nodeFetchCount > 1) }
	reply, misses, err := collectNodes(message, maxBytes, func(locator wire.Locator) (tree.View, error) {
		return t.openView(r, message.Version, locator)
	})
	switch {
	case t.isBehind(message.Version, err):
		t.waiters.WaitForVersion(r, message.Version, resume)
	case errors.Is(err, ErrNotPinned):
		t.pinAndResume(r, message, func() { t.answerFetch(r, message, isBackgroundTask) })
	case errors.Is(err, errLargeReply):
		postpone()
	case err != nil:
		t.forwardOrFail(r, message, err)
	case len(misses) > 0:
		t.fetchViewNodes(r, message.Version, misses, message.ReadAheadBytes, resume)
	default:
		t.backend.CountFetch(len(reply.Nodes))
		r.reply(&reply)
	}
}

var errLargeReply = errors.New("the reply exceeds maxBytes")

// collectNodes returns the reply to message, which is complete unless there are misses. It stops with errLargeReply above maxBytes.
func collectNodes(
	message *wire.Fetch, maxBytes int, openView func(wire.Locator) (tree.View, error),
) (reply wire.FetchReply, misses []Miss, err error) {
	// A read-ahead of maxBytes already shows that the reply is large.
	readAheadBytes := min(int(message.ReadAheadBytes), tree.SegmentBytes, maxBytes)
	replyBytes, isIncluded := 0, map[tree.Hash]bool{}
	include := func(hash tree.Hash, node []byte) {
		if !isIncluded[hash] && len(reply.Nodes) < wire.MaxFetchNodes && replyBytes < maxFetchPathBytes {
			if len(message.Locators) > 1 {
				isIncluded[hash] = true
			}
			reply.Nodes = append(reply.Nodes, node)
			replyBytes += len(node)
		}
	}
	for _, locator := range message.Locators[:min(len(message.Locators), maxMissesPerFetch)] {
		if replyBytes >= maxFetchReplyBytes {
			break
		}
		view, err := openView(locator)
		if err != nil {
			return wire.FetchReply{}, nil, err
		}
		if miss, isComplete := view.Collect(locator.Key, readAheadBytes, include); !isComplete && replyBytes < maxFetchPathBytes {
			if readAheadBytes == 0 {
				locator.Hash = miss.Hash
			}
			misses = append(misses, Miss{miss.Hash, locator})
		}
		if replyBytes > maxBytes {
			return wire.FetchReply{}, nil, errLargeReply
		}
	}
	return reply, misses, nil
}

func (t *treeReader) serveReadValue(r *Request, message *wire.ReadValue) {
	if r.proceed(kv.ValidateKey(message.Key)) {
		t.answerReadValue(r, message, false)
	}
}

// answerReadValue treats a large page as answerFetch does a large reply.
func (t *treeReader) answerReadValue(r *Request, message *wire.ReadValue, isBackgroundTask bool) {
	resume := func() { t.answerReadValue(r, message, false) }
	if !isBackgroundTask && !t.pages.canProceed(r) {
		t.pages.pushRequest(r, message.Key, func() { t.answerReadValue(r, message, true) })
		return
	}
	view, err := t.openView(r, message.Version, wire.Locator{Hash: message.Manifest, Key: message.Key})
	if t.isBehind(message.Version, err) {
		t.waiters.WaitForVersion(r, message.Version, resume)
		return
	}
	if errors.Is(err, ErrNotPinned) {
		t.pinAndResume(r, &wire.Fetch{Version: message.Version}, func() { t.answerReadValue(r, message, isBackgroundTask) })
		return
	}
	if !r.proceed(err) {
		return
	}
	data, missing, err := readValuePage(view, t.valuePage[:0], message.Offset)
	t.pages.chargeWork(len(data))
	switch {
	case err != nil:
		r.Fail(kv.Errorf(kv.CodeInvalidArgument, "value of key %q: %v", message.Key, err))
	case len(missing) > 0:
		misses := make([]Miss, len(missing))
		for index, hash := range missing {
			misses[index] = Miss{hash, wire.Locator{Hash: hash, Key: message.Key}}
		}
		t.fetchViewNodes(r, message.Version, misses, 0, resume)
	case !isBackgroundTask && len(data) > maxSmallReplyBytes:
		t.valuePage = data
		t.background.Push(r.Postpone(func() { t.answerReadValue(r, message, true) }))
	default:
		t.valuePage = data
		r.reply(&wire.ValueReply{Data: data})
	}
}

func readValuePage(view tree.View, buffer []byte, offset uint32) ([]byte, []tree.Hash, error) {
	if offset == wire.ManifestOffset {
		return view.ReadManifest(buffer)
	}
	return view.ReadValue(buffer, int(offset), wire.ValuePageBytes)
}
