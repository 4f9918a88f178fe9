package client

import (
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/wire"
)

func TestRenewalsPassTheLimitOfRequestsInFlight(t *testing.T) {
	const commitCount = maxInFlightBytes / MaxValueBytes
	received := make(chan struct{}, commitCount)
	session := dialSession(t, startBroker(t, func(request wire.Message) wire.Message {
		switch request.(type) {
		case *wire.Commit:
			received <- struct{}{}
			return nil
		case *wire.Renew:
			return &wire.RenewReply{TTLs: []time.Duration{time.Minute}}
		case *wire.Pin:
			return &wire.PinReply{}
		}
		return echoKeys(request)
	}))
	ctx, connection := t.Context(), session.client.getPreferredConnection()
	commit := &wire.Commit{Timeout: time.Hour, Body: make([]byte, MaxValueBytes)}
	for range commitCount {
		go func() { _ = connection.RoundTrip(ctx, commit, &wire.CommitReply{}) }()
		<-received
	}
	expectError(t, connection.RoundTrip(ctx, commit, &wire.CommitReply{}), ErrOverloaded)
	expectError(t, connection.RoundTrip(ctx, &wire.Renew{Timeout: time.Hour, Leases: []LeaseID{1}}, &wire.RenewReply{}), nil)
	expectError(t, connection.RoundTrip(ctx, &wire.Pin{Timeout: time.Hour}, &wire.PinReply{}), nil)
}
