package client

import (
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/bootclock"
)

// The test is not parallel, because it changes the process's clock.
func TestLeaseCountsSuspension(t *testing.T) {
	renewals := make(chan struct{}, 100)
	session := dialSession(t, startBroker(t, func(request wire.Message) wire.Message {
		if request.Type() != wire.TypeRenew {
			return &wire.CommitReply{Version: 9}
		}
		renewals <- struct{}{}
		return nil
	}))
	ctx := newContext(t, testTimeout)
	awaitEvent := func(events <-chan struct{}, description string) {
		t.Helper()
		select {
		case <-events:
		case <-ctx.Done():
			t.Fatalf("expected %s after the suspension", description)
		}
	}
	lease, err := session.GrantLease(ctx, time.Hour)
	expectError(t, err, nil)
	bootclock.SimulateSuspension(time.Hour)
	expectError(t, lease.Err(), ErrLeaseUnconfirmed)

	lease, err = session.GrantLease(ctx, time.Hour)
	expectError(t, err, nil)
	bootclock.SimulateSuspension(time.Hour / 2)
	awaitEvent(renewals, "a renewal")
	expectError(t, lease.Err(), nil)
	bootclock.SimulateSuspension(time.Hour / 2)
	awaitEvent(lease.Done(), "the end of the lease")
	expectError(t, lease.Err(), ErrLeaseUnconfirmed)
}
