package client

import (
	"context"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
)

// KeyPage is a result of ListKeyPage.
type KeyPage struct {
	Keys []string
	// Next is the start of the next page, or empty after the last page.
	Next string
}

// ListKeyPage returns, in order, at most maxKeyCount of the keys that have prefix and are not
// below start. Unlike List it pins nothing, so each page may come from a newer snapshot.
func (s *Session) ListKeyPage(ctx context.Context, prefix, start string, maxKeyCount int, options ...ReadOption) (KeyPage, error) {
	required, err := s.parseRequirement(options)
	if err != nil {
		return KeyPage{}, err
	}
	if maxKeyCount < 1 {
		return KeyPage{}, kv.Errorf(kv.CodeInvalidArgument, "maxKeyCount is %d: expected at least 1", maxKeyCount)
	}
	if err := kv.CheckLimit("size in bytes of the prefix or start key", max(len(prefix), len(start)), kv.MaxKeyBytes); err != nil {
		return KeyPage{}, err
	}
	l := listing{session: s, request: wire.List{
		Prefix: []byte(prefix), Start: []byte(start), KeysOnly: true, MaxEntries: uint32(min(maxKeyCount, wire.MaxPageEntries)),
	}}
	if err := s.finishRead(required, restartOnExpiry(ctx, required, func() error { return l.readPage(ctx, required) })); err != nil {
		return KeyPage{}, err
	}
	page := KeyPage{Next: string(l.request.Start)}
	for _, entry := range l.entries {
		page.Keys = append(page.Keys, entry.Key)
	}
	return page, nil
}
