package client

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
)

// maxPipelinedPages bounds the ReadValue requests that one call has in flight.
const maxPipelinedPages = 8

// fetchChunkedValues sets the value of each entry whose item is chunked.
func (s *Session) fetchChunkedValues(ctx context.Context, entries []Entry, items []kv.Item) error {
	if !slices.ContainsFunc(items, kv.Item.IsChunked) {
		return nil
	}
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(maxPipelinedPages)
	for index, item := range items {
		if !item.IsChunked() {
			continue
		}
		entry := &entries[index]
		entry.Value = make([]byte, item.Size)
		request := newValueRequest(*entry, item, 0)
		for page := range slices.Chunk(entry.Value, wire.ValuePageBytes) {
			pageRequest := request
			group.Go(func() error { return s.fetchPage(groupCtx, &pageRequest, page) })
			request.Offset += wire.ValuePageBytes
		}
		// Stop allocating after a failure. The context's own end may leave every started page complete.
		if groupCtx.Err() != nil {
			if err := group.Wait(); err != nil {
				return err
			}
			return fmt.Errorf("%w: the values of version %d were not transferred (%w)", ErrUnavailable, request.Version, ctx.Err())
		}
	}
	return group.Wait()
}

func newValueRequest(entry Entry, item kv.Item, offset uint32) wire.ReadValue {
	return wire.ReadValue{Version: entry.Snapshot.Version, Key: []byte(entry.Key), Manifest: wire.Hash(item.Data), Offset: offset}
}

// pageReply decodes a wire.ValueReply of size bytes into page, and keeps no reference to the frame.
type pageReply struct {
	page []byte
	size int
}

// Type implements wire.Message.
func (*pageReply) Type() wire.Type { return wire.TypeValueReply }

// Code implements wire.Layout.
func (p *pageReply) Code(c *wire.Codec) {
	var reply wire.ValueReply
	reply.Code(c)
	copy(p.page, reply.Data)
	p.size = len(reply.Data)
}

func (s *Session) fetchPage(ctx context.Context, request *wire.ReadValue, page []byte) error {
	required := requirement{freshness: wire.Freshness{Mode: wire.ModeExact, Version: request.Version}}
	_, err := s.runRead(ctx, required, func(connection *connection, timeout time.Duration) (uint64, error) {
		reply := pageReply{page: page}
		request.Timeout = timeout
		if err := connection.roundTrip(ctx, request, timeout, &reply); err != nil {
			return 0, err
		}
		if reply.size != len(page) {
			return 0, connection.rejectReply(
				fmt.Errorf("%w: value page has %d bytes, expected %d", wire.ErrMalformed, reply.size, len(page)))
		}
		return request.Version, nil
	})
	return err
}
