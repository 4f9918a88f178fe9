package clientcore

import (
	"context"
	"fmt"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/model/wire"
)

// AllgatherByHash is an Allgather that commits only the item of a chunked value, and offers its nodes outside the log.
// Brokers verify each node against its hash, so a lost node fails the call and never yields other data.
func (s *Session) AllgatherByHash(ctx context.Context, name string, rank, size int, value []byte, runFence FenceRunner) ([][]byte, error) {
	editor := tree.New(0).Edit()
	editor.Put(name, value, 1)
	content, _ := editor.Finish()
	item, _, _ := content.View().Get([]byte(name))
	if item.IsChunked() {
		offer := new(wire.Offer)
		manifest, _ := content.Locate(tree.Hash(item.Data), []byte(name))
		manifest.Collect(nil, 2*len(value), func(_ tree.Hash, node []byte) { offer.Nodes = append(offer.Nodes, node) })
		if _, err := s.sendRequest(ctx, kv.Token{}, 0, exchange{offer, &offer.Timeout, new(wire.ValueReply)}, skipValidation); err != nil {
			return nil, err
		}
	}
	var codec wire.Codec
	values, err := s.Allgather(ctx, name, rank, size, codec.Append(nil, &wire.ReadReply{Items: []kv.Item{item}}), runFence)
	if err != nil {
		return nil, err
	}
	entries, items := make([]kv.Entry, size), make([]kv.Item, size)
	for index, encoded := range values {
		var decoded wire.ReadReply
		if codec.Parse(encoded, &decoded) != nil || validateItems(decoded.Items, 1) != nil {
			return nil, fmt.Errorf("%w: rank %d committed no item", wire.ErrMalformed, index)
		}
		entries[index], items[index] = newEntry(name, decoded.Items[0], s.Token()), decoded.Items[0]
	}
	if err := s.fetchChunkedValues(ctx, entries, items); err != nil {
		return nil, err
	}
	for index := range entries {
		values[index] = entries[index].Value
	}
	return values, nil
}
