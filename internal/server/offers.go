package server

import (
	"sync"
	"time"

	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/model/wire"
)

// offerTTL is how long a member keeps offered nodes. Nothing else bounds them.
const offerTTL = 30 * time.Second

// OfferForwarder is a BrokerBackend that passes a wire.Offer towards all members.
type OfferForwarder interface {
	ForwardOffer(message *wire.Offer, done func(*wire.ValueReply, error))
}

// offerTable is a tree.Source of the offered nodes. The servers of a member share it.
type offerTable struct{ nodes sync.Map }

// Node implements tree.Source.
func (t *offerTable) Node(hash tree.Hash) []byte {
	stored, _ := t.nodes.Load(hash)
	node, _ := stored.([]byte)
	return node
}

func (t *treeReader) serveOffer(r *Request, message *wire.Offer) {
	if forwarder, isBroker := t.backend.(OfferForwarder); isBroker {
		forwarder.ForwardOffer(message, forwardReply[*wire.ValueReply](r))
		return
	}
	var hashes []tree.Hash
	var err error
	r.retain()
	t.loop.NewWorker().Do(func() {
		for _, node := range message.Nodes {
			var hash tree.Hash
			if hash, err = tree.Verify(node); err != nil {
				return
			}
			hashes = append(hashes, hash)
			t.offers.nodes.Store(hash, node)
		}
	}, func() {
		r.Release()
		t.loop.NewTimer(func() {
			for _, hash := range hashes {
				t.offers.nodes.Delete(hash)
			}
		}).Reset(offerTTL)
		if r.proceed(err) {
			r.reply(&wire.ValueReply{})
		}
	})
}
