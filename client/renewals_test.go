package client

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/bootclock"
)

func TestLeasesShareRenewalsAndEndSeparately(t *testing.T) {
	t.Parallel()
	const leaseCount, expiredID, deniedID, closedID = 1000, 1, 2, 3
	var isDenied atomic.Bool
	broker := startBroker(t, func(request wire.Message) wire.Message {
		renew, isRenewal := request.(*wire.Renew)
		if !isRenewal {
			return &wire.CommitReply{Version: 1}
		} else if isDenied.Load() && slices.Contains(renew.Leases, deniedID) {
			return newRefusal(kv.CodePermissionDenied)
		}
		ttls := slices.Repeat([]time.Duration{time.Hour}, len(renew.Leases))
		if index := slices.Index(renew.Leases, expiredID); index >= 0 {
			ttls[index] = 0
		}
		return &wire.RenewReply{TTLs: ttls}
	})
	session := dialSession(t, broker)
	_, err := session.Put(newContext(t, testTimeout), "key", nil)
	expectError(t, err, nil)
	leases, startTime := map[LeaseID]*Lease{}, bootclock.Now()
	for id := LeaseID(1); id <= leaseCount; id++ {
		leases[id] = session.startLease(id, time.Hour, startTime)
	}
	leases[closedID].Close()
	renewAll := func(endedID LeaseID) {
		schedule := &session.client.renewals
		for _, lease := range leases {
			schedule.removeLease(lease)
			schedule.addLease(lease, startTime.Add(time.Hour))
		}
		renewTogether(schedule.takeLeases(leases[endedID].slot))
		select {
		case <-leases[endedID].Done():
		case <-time.After(testTimeout):
			t.Fatalf("lease %d has not ended", endedID)
		}
	}
	renewAll(expiredID)
	expectError(t, leases[expiredID].Err(), ErrLeaseExpired)
	if requests := getRequests[*wire.Renew](broker); len(requests) != 2 || len(requests[0].Leases) != leaseCount-1 || slices.Contains(requests[0].Leases, closedID) {
		t.Fatalf("the broker got %d renewals, expected one of every open lease and one of the expired lease", len(requests))
	}
	if leases[leaseCount].getDeadline() <= startTime.Add(time.Hour) {
		t.Error("the shared renewal did not extend a lease")
	}
	isDenied.Store(true)
	renewAll(deniedID)
	expectError(t, leases[deniedID].Err(), ErrPermissionDenied)
	for id := LeaseID(closedID + 1); id <= leaseCount; id++ {
		expectError(t, leases[id].Err(), nil)
	}
}

func TestRenewalsPassLargeRequestThatBrokerPostpones(t *testing.T) {
	t.Parallel()
	for name, sendLargeRequest := range map[string]func(*Session){
		"commit": func(session *Session) { _, _ = session.Put(t.Context(), "key", make([]byte, maxUnbudgetedBytes)) },
		"read":   func(session *Session) { _, _ = session.GetMany(t.Context(), slices.Repeat([]string{"key"}, 1000)) },
	} {
		postponed := make(chan struct{}, 1)
		broker := startBroker(t, func(request wire.Message) wire.Message {
			if request.Type() == wire.TypeRenew {
				return &wire.RenewReply{TTLs: []time.Duration{time.Hour}}
			}
			postponed <- struct{}{}
			<-t.Context().Done() // The broker reads no more of this connection.
			return nil
		})
		session, ctx := dialSession(t, broker), newContext(t, testTimeout)
		expectError(t, session.Observe(newToken(5)), nil)
		go sendLargeRequest(session)
		<-postponed
		_, err := session.ResumeLease(ctx, 5)
		expectError(t, err, nil)
		expectEqual(t, "count of connections after a large "+name, broker.connectionCount.Load(), 2)
	}
}

func TestRenewalFailsOverFromUnansweredHandshake(t *testing.T) {
	t.Parallel()
	answer := replyInOrder(&wire.RenewReply{TTLs: []time.Duration{time.Hour}})
	paused, fallback := startBroker(t, answer), startBroker(t, answer)
	session, ctx := dialSession(t, paused, fallback), newContext(t, testTimeout)
	session.client.getPreferredConnection().hasSentLargeRequest.Store(true)
	expectError(t, session.Observe(newToken(5)), nil)
	paused.handshakeDelay.Store(int64(handshakeTimeout))
	_, err := session.ResumeLease(ctx, 5)
	expectError(t, err, nil)
	expectEqual(t, "count of renewals at the paused broker", len(getRequests[*wire.Renew](paused)), 0)
}
