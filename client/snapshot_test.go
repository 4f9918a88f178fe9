package client_test

import (
	"context"
	"testing"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

func TestFinishedReadsDoNotExhaustThePins(t *testing.T) {
	const versionCount, key = 2200, "pins/key"
	ctx, session, _ := openTestSessions(t)
	readers := map[string]func(context.Context, client.Token) error{
		"List": func(ctx context.Context, _ client.Token) error {
			for _, err := range session.List(ctx, "pins/") {
				if err != nil {
					return err
				}
			}
			return nil
		},
		"SnapshotAt": func(ctx context.Context, token client.Token) error {
			snapshot, err := session.SnapshotAt(ctx, token)
			if err == nil {
				_, err = snapshot.Get(ctx, key)
				snapshot.Close()
			}
			return err
		},
		"ReadAt": func(ctx context.Context, token client.Token) error { return session.NewBatch().ReadAt(ctx, token) },
	}
	for range versionCount {
		token, err := session.Put(ctx, key, make([]byte, kv.MaxInlineBytes+1))
		if err != nil {
			t.Fatal(err)
		}
		for name, read := range readers {
			// A refused read would be retried until earlier pins expire.
			readCtx, cancel := context.WithTimeout(ctx, wire.PinDuration/3)
			err := read(readCtx, token)
			cancel()
			if err != nil {
				t.Fatalf("%s at version %d: %v", name, token.Version, err)
			}
		}
	}
}
