package client

import (
	"sync/atomic"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

func TestLeaseIDIsSentOnlyToItsStore(t *testing.T) {
	t.Parallel()
	broker := startBroker(t, func(request wire.Message) wire.Message {
		if request.Type() == wire.TypeRenew {
			return &wire.RenewReply{TTLs: []time.Duration{time.Hour}}
		}
		return &wire.CommitReply{Version: 9}
	})
	ctx, client := newContext(t, testTimeout), dialSession(t, broker).client
	checkNewSessions := func(expected error) {
		t.Helper()
		_, err := client.NewSession().RevokeLease(ctx, 9)
		expectError(t, err, expected)
		_, err = client.NewSession().ResumeLease(ctx, 9)
		expectError(t, err, expected)
		_, err = client.NewSession().Commit(ctx, Txn{Operations: []Operation{PutWithLeaseOperation("key", nil, 9)}})
		expectError(t, err, expected)
	}
	checkNewSessions(ErrInvalidArgument)
	_, err := client.NewSession().GrantLease(ctx, time.Hour)
	expectError(t, err, nil)
	checkNewSessions(nil)

	broker.setStore(otherStore)
	client.getPreferredConnection().Close(ErrClosed)
	time.Sleep(minDialInterval)
	checkNewSessions(ErrWrongStore)
	_, err = client.NewSession().GrantLease(ctx, time.Hour)
	expectError(t, err, nil)
	checkNewSessions(ErrInvalidArgument)
}

func TestAppliedGrantIsNotReportedAsRefused(t *testing.T) {
	t.Parallel()
	session := dialSession(t, startBroker(t, func(request wire.Message) wire.Message {
		if request.Type() == wire.TypeRenew {
			return newRefusal(kv.CodePermissionDenied)
		}
		time.Sleep(MinLeaseTTL / 2)
		return &wire.CommitReply{Version: 9}
	}))
	_, err := session.GrantLease(newContext(t, testTimeout), MinLeaseTTL)
	expectError(t, err, ErrOutcomeUnknown, "lease 9 was granted")
}

// This is an expected failure: see journal/bugs/late-grant-is-not-repeated.md.
func TestGrantThatExpiresBeforeItsReplyIsNotRepeated(t *testing.T) {
	t.Parallel()
	session := dialSession(t, startBroker(t, func(request wire.Message) wire.Message {
		if request.Type() == wire.TypeRenew {
			return &wire.RenewReply{TTLs: []time.Duration{0}}
		}
		time.Sleep(MinLeaseTTL / 2)
		return &wire.CommitReply{Version: 9}
	}))
	ctx := newContext(t, testTimeout)
	_, err := session.GrantLease(ctx, MinLeaseTTL)
	if ctx.Err() != nil {
		t.Fatal("the grant was repeated until its deadline: remove the known issue")
	}
	expectError(t, err, ErrOutcomeUnknown, "lease 9 was granted", "lease expired")
}

func TestInheritedLeaseNamesItsStore(t *testing.T) {
	t.Setenv("ROOTCAST_LEASE", newToken(5).String())
	var version atomic.Uint64
	broker := startBroker(t, func(wire.Message) wire.Message { return &wire.CommitReply{Version: version.Load()} })
	ctx, client := newContext(t, testTimeout), dialSession(t, broker).client
	_, err := client.NewSession().RevokeLease(ctx, 5)
	expectError(t, err, nil)

	broker.setStore(otherStore)
	session := dialSession(t, broker)
	// Only a grant of the same ID ends the check.
	for index, expected := range []error{ErrWrongStore, nil} {
		version.Store(uint64(4 + index))
		_, err = session.GrantLease(ctx, time.Hour)
		expectError(t, err, nil)
		for _, caller := range []*Session{session, session.client.NewSession()} {
			_, err = caller.RevokeLease(ctx, 5)
			expectError(t, err, expected)
		}
	}
}

func TestResumedLeaseNamesItsStore(t *testing.T) {
	t.Parallel()
	ctx, session := newContext(t, testTimeout), dialSession(t, startBroker(t, replyInOrder(&wire.RenewReply{TTLs: []time.Duration{time.Hour}})))
	expectError(t, session.Observe(newToken(9)), nil)
	for _, caller := range []*Session{session, session.client.NewSession()} {
		_, err := caller.ResumeLease(ctx, 9)
		expectError(t, err, nil)
	}
}

func TestResumeLeaseRaisesTokenToItsRenewal(t *testing.T) {
	session := dialSession(t, startBroker(t, replyInOrder(&wire.RenewReply{Version: 9, TTLs: []time.Duration{time.Hour}})))
	expectError(t, session.Observe(newToken(5)), nil)
	_, err := session.ResumeLease(newContext(t, testTimeout), 5)
	expectError(t, err, nil)
	expectEqual(t, "token", session.Token(), newToken(9))
}
