package clientcore

import (
	"context"
	"fmt"
	"slices"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// FetchValue returns the value of key, whose item was read from snapshot.
func (s *Session) FetchValue(ctx context.Context, key string, item kv.Item, snapshot kv.Token) ([]byte, error) {
	entries := []kv.Entry{newEntry(key, item, snapshot)}
	if err := s.fetchChunkedValues(ctx, entries, []kv.Item{item}); err != nil {
		return nil, err
	}
	return entries[0].Value, nil
}

// fetchChunkedValues sets the value of each entry whose item is chunked. All entries are of one snapshot.
func (s *Session) fetchChunkedValues(ctx context.Context, entries []kv.Entry, items []kv.Item) error {
	if !slices.ContainsFunc(items, kv.Item.IsChunked) {
		return nil
	}
	defer s.schedulePins(entries[0].Snapshot, transferPinDelay)()
	group, groupCtx := s.Client.NewGroup(ctx)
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
			return fmt.Errorf("%w: the values of version %d were not transferred (%w)", kv.ErrUnavailable, request.Version, ctx.Err())
		}
	}
	return group.Wait()
}

// ReadSuffix is ReadKey for the bytes of the value from offset on.
func (s *Session) ReadSuffix(ctx context.Context, required Requirement, key string, offset int) (kv.Entry, error) {
	if err := kv.ValidateKey(key); err != nil {
		return kv.Entry{}, err
	}
	var entry kv.Entry
	if err := s.RunRead(ctx, required, func() error {
		item, snapshot, err := s.readItem(ctx, required, key)
		entry = newEntry(key, item, snapshot)
		if entry.Found {
			entry.Value, err = s.fetchSuffix(ctx, entry, item, offset)
		}
		return err
	}); err != nil {
		return kv.Entry{}, err
	}
	return requireFound(entry)
}

// fetchSuffix returns the bytes of a present entry's item from offset on.
func (s *Session) fetchSuffix(ctx context.Context, entry kv.Entry, item kv.Item, offset int) ([]byte, error) {
	if offset < 0 || offset > int(item.Size) {
		return nil, kv.Errorf(kv.CodeInvalidArgument, "offset %d is outside the %d bytes of key %q at version %d",
			offset, item.Size, entry.Key, entry.Snapshot.Version)
	}
	return s.fetchRange(ctx, entry, item, offset, int(item.Size))
}

// fetchRange returns the bytes of item from start to end, which must be within its size.
func (s *Session) fetchRange(ctx context.Context, entry kv.Entry, item kv.Item, start, end int) ([]byte, error) {
	if !item.IsChunked() {
		return item.Data[start:end], nil
	}
	defer s.schedulePins(entry.Snapshot, transferPinDelay)()
	// A broker sends whole pages, so the last one may pass end.
	pageCount := (end - start + wire.ValuePageBytes - 1) / wire.ValuePageBytes
	data := make([]byte, min(pageCount*wire.ValuePageBytes, int(item.Size)-start))
	request := newValueRequest(entry, item, uint32(start))
	for page := range slices.Chunk(data, wire.ValuePageBytes) {
		if err := s.fetchPage(ctx, &request, page); err != nil {
			return nil, err
		}
		request.Offset += wire.ValuePageBytes
	}
	return data[:end-start], nil
}

func newValueRequest(entry kv.Entry, item kv.Item, offset uint32) wire.ReadValue {
	return wire.ReadValue{Version: entry.Snapshot.Version, Key: []byte(entry.Key), Manifest: wire.Hash(item.Data), Offset: offset}
}

// PageReply decodes a wire.ValueReply of size bytes into page, and keeps no reference to the frame.
type PageReply struct {
	page []byte
	size int
}

// Type implements wire.Message.
func (*PageReply) Type() wire.Type { return wire.TypeValueReply }

// Code implements wire.Layout.
func (p *PageReply) Code(c *wire.Codec) {
	var reply wire.ValueReply
	reply.Code(c)
	copy(p.page, reply.Data)
	p.size = len(reply.Data)
}

func (s *Session) fetchPage(ctx context.Context, request *wire.ReadValue, page []byte) error {
	required := Requirement{Freshness: wire.Freshness{Mode: wire.ModeExact, Version: request.Version}}
	reply := PageReply{page: page}
	_, err := s.sendRead(ctx, required, exchange{request, &request.Timeout, &reply}, &request.Version, func() error {
		if reply.size != len(page) {
			return fmt.Errorf("%w: value page has %d bytes, expected %d", wire.ErrMalformed, reply.size, len(page))
		}
		return nil
	})
	return err
}
