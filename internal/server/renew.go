package server

import (
	"slices"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

// renewalInterval is the least time between forwarded batches of renewals. It bounds
// the log entries that renewals take, however many leases there are.
const renewalInterval = 25 * time.Millisecond

// renewalMerger concatenates the renewals of all connections into one request. A renewal
// joins only a request that is not yet sent, so it is applied after it arrived.
type renewalMerger struct {
	loop     event.Loop
	renew    func(*wire.Renew, func(*wire.RenewReply, error))
	pending  []pendingRenewal
	throttle throttle
}

type pendingRenewal struct {
	request *Request
	*wire.Renew
}

func newRenewalMerger(loop event.Loop, renew func(*wire.Renew, func(*wire.RenewReply, error))) *renewalMerger {
	m := &renewalMerger{loop: loop, renew: renew}
	m.throttle.init(loop, renewalInterval, func() {
		pending := m.pending
		m.pending = nil
		for len(pending) > 0 {
			pending = m.forwardGroup(pending)
		}
	})
	return m
}

func (m *renewalMerger) serveRenew(r *Request, message *wire.Renew) {
	if c := r.connection; c.account != nil {
		message.Users = slices.Repeat([]uint32{c.account.user}, len(message.Leases))
	} else if !c.isBroker() {
		message.Users = nil
	}
	m.pending = append(m.pending, pendingRenewal{r, message})
	m.throttle.trigger()
}

// forwardGroup forwards the renewals that fit in one request, and returns the others.
func (m *renewalMerger) forwardGroup(pending []pendingRenewal) []pendingRenewal {
	var group []pendingRenewal
	message, now := &wire.Renew{}, m.loop.Now()
	for ; len(pending) > 0 && len(message.Leases)+len(pending[0].Leases) <= wire.MaxRenewLeases; pending = pending[1:] {
		// A finished request may belong to another store.
		if next := pending[0]; !next.request.isFinished {
			group = append(group, next)
			message.Merge(next.Renew)
			message.Timeout = max(message.Timeout, next.request.deadline-now)
		}
	}
	if len(group) == 0 {
		return pending
	}
	m.renew(message, func(reply *wire.RenewReply, err error) {
		if err == nil && len(reply.TTLs) != len(message.Leases) {
			err = kv.Errorf(kv.CodeUnavailable, "the parent returned %d TTLs for %d leases", len(reply.TTLs), len(message.Leases))
		}
		offset := 0
		for _, renewal := range group {
			if renewal.request.proceed(err) {
				renewal.answer(&wire.RenewReply{Version: reply.Version, TTLs: reply.TTLs[offset:][:len(renewal.Leases)]})
			}
			offset += len(renewal.Leases)
		}
	})
	return pending
}

func (p pendingRenewal) answer(reply *wire.RenewReply) {
	if user, index := p.request.connection.account, slices.Index(reply.TTLs, wire.DeniedTTL); user != nil && index >= 0 {
		p.request.Fail(kv.Errorf(kv.CodePermissionDenied,
			"user %d may not renew lease %d: it belongs to another user, or holds a key outside the user's read-write grants", user.user, p.Leases[index]))
	} else {
		p.request.reply(reply)
	}
}
