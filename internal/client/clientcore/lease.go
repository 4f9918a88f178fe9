package clientcore

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// grantHistory records the store in which a client's sessions were granted leases, or resumed them.
type grantHistory struct {
	firstStore       atomic.Uint64
	hasSeveralStores atomic.Bool
	// isInheritedIDReused is set once another store has granted the ID of Client.InheritedLease to this client.
	isInheritedIDReused atomic.Bool
}

// RecordLease follows the session's grant or resumption of id.
func (s *Session) RecordLease(id kv.LeaseID) {
	grants, store := &s.Client.grants, s.store.Load()
	if !grants.firstStore.CompareAndSwap(0, store) && grants.firstStore.Load() != store {
		grants.hasSeveralStores.Store(true)
	}
	if inherited := s.Client.InheritedLease; inherited.Version == uint64(id) && uint64(inherited.Store) != store {
		grants.isInheritedIDReused.Store(true)
	}
}

// bindLeaseStore must succeed before the session sends id. With a wrong clock, a later store can repeat a lease ID, so a session without
// a token must not adopt the broker's store. It takes the store of the inherited lease, or of the client's leases if there is exactly one.
func (s *Session) bindLeaseStore(id kv.LeaseID) error {
	grants := &s.Client.grants
	if inherited := s.Client.InheritedLease; inherited.Store != 0 && inherited.Version == uint64(id) && !grants.isInheritedIDReused.Load() {
		if !s.bindStore(inherited.Store) {
			return kv.Errorf(kv.CodeWrongStore, "lease %s of ROOTCAST_LEASE does not belong to the store of session token %s", inherited, s.Token())
		}
		return nil
	}
	if s.store.Load() != 0 {
		return nil
	}
	store := grants.firstStore.Load()
	if store == 0 || grants.hasSeveralStores.Load() {
		return kv.Errorf(kv.CodeInvalidArgument, "the store of lease %d is unknown: expected a session that has observed a token of that store", id)
	}
	s.bindStore(kv.StoreID(store))
	return nil
}

// Renewal describes a successful renewal.
type Renewal struct {
	TTL time.Duration
	// SentAt is when the successful attempt was sent, and Version is the store's version when it was applied.
	SentAt  time.Time
	Version uint64
}

// ResumeLease is RenewLease for a call of the application, whose session then reads at least the renewal's version.
// Background renewals leave the token unchanged, because they would make each session's cached entries too old.
func (s *Session) ResumeLease(ctx context.Context, id kv.LeaseID) (Renewal, error) {
	renewal, err := s.RenewLease(ctx, id)
	if err == nil {
		s.RecordLease(id)
		s.raiseToken(renewal.Version, false)
	}
	return renewal, err
}

// RenewLease renews one lease.
func (s *Session) RenewLease(ctx context.Context, id kv.LeaseID) (Renewal, error) {
	if err := s.bindLeaseStore(id); err != nil {
		return Renewal{}, err
	}
	reply, sentAt, err := s.RenewLeases(ctx, func() []kv.LeaseID { return []kv.LeaseID{id} })
	if err != nil {
		return Renewal{}, err
	}
	if reply.TTLs[0] == 0 {
		s.raiseToken(reply.Version, false)
		return Renewal{}, kv.Errorf(kv.CodeLeaseExpired, "lease %d does not exist at version %d", id, reply.Version)
	}
	return Renewal{reply.TTLs[0], sentAt, reply.Version}, nil
}

// RenewLeases renews up to wire.MaxRenewLeases leases of the store to which the session is bound. Each attempt calls listIDs.
// sentAt is when the successful attempt was sent.
func (s *Session) RenewLeases(ctx context.Context, listIDs func() []kv.LeaseID) (reply wire.RenewReply, sentAt time.Time, err error) {
	err = s.runAttempts(ctx, func(connection *Connection, timeout time.Duration) error {
		ids := listIDs()
		if len(ids) == 0 {
			return nil
		}
		connection, err := connection.selectRenewalConnection(ctx)
		if err != nil {
			return err
		}
		sentAt = s.Client.Now()
		if err := connection.RoundTrip(ctx, &wire.Renew{Timeout: timeout, Leases: ids}, &reply); err != nil {
			return err
		}
		if len(reply.TTLs) != len(ids) {
			return connection.rejectReply(fmt.Errorf("%w: renewal reply has %d TTLs, expected %d", wire.ErrMalformed, len(reply.TTLs), len(ids)))
		}
		return s.bindConnection(connection)
	})
	return reply, sentAt, err
}
