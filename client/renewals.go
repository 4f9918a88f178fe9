package client

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/bootclock"
)

// renewalSlotWidth is how much earlier than due a lease may be renewed, so that it shares a request with others.
const renewalSlotWidth = 10 * time.Millisecond

// maxLeasesPerRenewal keeps a renewal, whose other fields take less than 48 bytes, within maxUnbudgetedBytes.
const maxLeasesPerRenewal = (maxUnbudgetedBytes - 48) / binary.MaxVarintLen64

// renewalSlot identifies leases that are renewed together. They have one TTL, so that their retries have about the same deadline.
type renewalSlot struct {
	store   kv.StoreID
	ttl     time.Duration
	dueTime bootclock.Time
}

type renewalGroup struct {
	leases map[*Lease]struct{}
	timer  *bootclock.Timer
}

// renewalSchedule holds the leases of a client that wait for their next renewal. It is safe for concurrent use, and its zero value is empty.
type renewalSchedule struct {
	mutex  sync.Mutex
	groups map[renewalSlot]*renewalGroup
	// leasesByID also has the leases whose renewal is in progress.
	leasesByID map[LeaseID][]*Lease
}

// indexLease precedes the lease's first addLease. removeLease must follow.
func (s *renewalSchedule) indexLease(lease *Lease) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.leasesByID == nil {
		s.leasesByID = map[LeaseID][]*Lease{}
	}
	s.leasesByID[lease.id] = append(s.leasesByID[lease.id], lease)
}

func (s *renewalSchedule) findLeases(id LeaseID) []*Lease {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.leasesByID[id])
}

// addLease does nothing if lease has ended.
func (s *renewalSchedule) addLease(lease *Lease, dueTime bootclock.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if lease.lifetime.Err() != nil {
		return
	}
	if s.groups == nil {
		s.groups = map[renewalSlot]*renewalGroup{}
	}
	slot := renewalSlot{lease.session.Token().Store, lease.ttl, dueTime - dueTime%bootclock.Time(renewalSlotWidth)}
	group := s.groups[slot]
	if group == nil {
		group = &renewalGroup{leases: map[*Lease]struct{}{}}
		group.timer = bootclock.AfterFunc(slot.dueTime, func() {
			for leases := range slices.Chunk(s.takeLeases(slot), maxLeasesPerRenewal) {
				go renewTogether(leases)
			}
		})
		s.groups[slot] = group
	}
	group.leases[lease], lease.slot = struct{}{}, slot
}

func (s *renewalSchedule) removeLease(lease *Lease) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if others := slices.DeleteFunc(s.leasesByID[lease.id], func(other *Lease) bool { return other == lease }); len(others) > 0 {
		s.leasesByID[lease.id] = others
	} else {
		delete(s.leasesByID, lease.id)
	}
	if group := s.groups[lease.slot]; group != nil {
		if delete(group.leases, lease); len(group.leases) == 0 {
			group.timer.Stop()
			delete(s.groups, lease.slot)
		}
	}
}

func (s *renewalSchedule) takeLeases(slot renewalSlot) []*Lease {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	group := s.groups[slot]
	if group == nil {
		return nil
	}
	delete(s.groups, slot)
	return slices.Collect(maps.Keys(group.leases))
}

// renewTogether renews leases of one slot in one request. Each lease that this does not renew continues alone, and so gets its own error.
func renewTogether(leases []*Lease) {
	first := slices.MinFunc(leases, func(a, b *Lease) int { return cmp.Compare(a.getDeadline(), b.getDeadline()) })
	if len(leases) == 1 {
		first.renewOnce()
		return
	}
	ctx, cancel := bootclock.WithDeadline(first.session.client.lifetime, first.getDeadline())
	defer cancel()
	origin := bootclock.ReadOrigin()
	reply, sentAt, err := first.session.core.RenewLeases(ctx, func() (ids []LeaseID) {
		leases = slices.DeleteFunc(leases, func(lease *Lease) bool { return lease.lifetime.Err() != nil })
		for _, lease := range leases {
			ids = append(ids, lease.id)
		}
		return ids
	})
	for index, lease := range leases {
		if err == nil && reply.TTLs[index] > 0 {
			lease.scheduleRenewal(origin.Convert(sentAt))
		} else {
			go lease.renewOnce()
		}
	}
}
