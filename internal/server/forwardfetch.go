package server

import (
	"math"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/model/wire"
)

// FetchForwarder is what a Backend also implements if its peers may hold a pinned snapshot that it lacks.
type FetchForwarder interface {
	// ForwardFetch has a peer renew the pin of message.Version and answer message, which may have no locators.
	// It fails with cause if no peer has pinned that version.
	ForwardFetch(message *wire.Fetch, cause error, done func(*ForwardedReply, error))
}

// ForwardedReply is the root of a peer's snapshot, and the requested nodes.
type ForwardedReply struct {
	Pin   wire.PinReply
	Fetch wire.FetchReply
}

// forwardOrFail passes a Pin or a Fetch to a peer if cause is the expiry of its snapshot. Otherwise it fails the request.
// A broker sends no other request for an exact version.
func (t *treeReader) forwardOrFail(r *Request, message *wire.Fetch, cause error) {
	forwarder, hasPeers := t.backend.(FetchForwarder)
	isPin := r.messageType == wire.TypePin
	if !hasPeers || kv.CodeOf(cause) != kv.CodeSnapshotExpired || !isPin && r.messageType != wire.TypeFetch {
		t.failAtVersion(r, message.Version, cause)
		return
	}
	r.enterStage(stageBackend)
	reply := forwardReply[wire.Message](r)
	forwarder.ForwardFetch(message, cause, func(forwarded *ForwardedReply, err error) {
		switch {
		case err != nil:
			reply(nil, err)
		case isPin:
			reply(&forwarded.Pin, nil)
		default:
			reply(&forwarded.Fetch, nil)
		}
	})
}

// AnswerForwardedFetch answers message from content, the tree at its version.
func AnswerForwardedFetch(message *wire.Fetch, content tree.Tree) (ForwardedReply, error) {
	nodes, _, err := collectNodes(message, math.MaxInt, func(locator wire.Locator) (tree.View, error) {
		return LocateNode(content, message.Version, locator)
	})
	return ForwardedReply{Pin: wire.PinReply{Root: wire.Root{Version: message.Version, Hash: content.Root()}}, Fetch: nodes}, err
}

// LocateNode returns the subtree at locator in content, the tree at version.
func LocateNode(content tree.Tree, version uint64, locator wire.Locator) (tree.View, error) {
	view, isFound := content.Locate(locator.Hash, locator.Key)
	if !isFound {
		return view, kv.Errorf(kv.CodeInvalidArgument, "node %x is not on the path of key %q at version %d", locator.Hash, locator.Key, version)
	}
	return view, nil
}
