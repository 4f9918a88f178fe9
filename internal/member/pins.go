package member

import (
	"slices"
	"time"

	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/server"
	"holloway.example/rootcast/internal/statemachine"
	"holloway.example/rootcast/internal/wire"
)

// This file makes a pinned snapshot readable through every member, so that brokers can change parents.
// Each member reports its pins to the others, which pin the same versions. A member that lacks
// the snapshot, as after a restart, forwards requests for it to a peer. See journal/shared-pins.md.

const (
	// forwardedFetchTimeout is below the timeout of a broker's request.
	forwardedFetchTimeout = 2 * time.Second
	// maxForwardedFetches bounds the replies, of about 1 MiB each, that share a peer's bulk link with log entries.
	// Further requests get kv.ErrOverloaded.
	maxForwardedFetches = 8
	maxReportedPins     = 1 << 16
)

// peerPins is what a member knows of a peer's pins. It belongs to the loop.
type peerPins struct {
	reported   []statemachine.PinStatus
	reportTime time.Duration
	// isAdopting is set while the background worker pins the versions of a report. Reports meanwhile are only recorded.
	isAdopting bool
	fetches    map[uint64]forwardedFetch
	// servedCount is the number of the peer's requests in the background worker.
	servedCount int
}

type forwardedFetch struct {
	timer event.Timer
	done  func(*server.ForwardedReply, error)
}

// pinReport answers each ping on channelControl while the sender has pins.
type pinReport struct{ pins []statemachine.PinStatus }

// Code implements wire.Layout.
func (m *pinReport) Code(c *wire.Codec) {
	wire.Slice(c, &m.pins, maxReportedPins, func(c *wire.Codec, pin *statemachine.PinStatus) {
		c.Uint64(&pin.Version)
		c.Duration(&pin.RequestedFor)
	})
}

// snapshotFetch renews the pin of a version, and asks for its root and for any nodes.
type snapshotFetch struct {
	id    uint64
	fetch wire.Fetch
}

// Code implements wire.Layout.
func (m *snapshotFetch) Code(c *wire.Codec) {
	c.Uint64(&m.id)
	m.fetch.Code(c)
}

// snapshotReply has a reply if refusal has CodeOK.
type snapshotReply struct {
	id      uint64
	refusal wire.Error
	reply   server.ForwardedReply
}

// Code implements wire.Layout.
func (m *snapshotReply) Code(c *wire.Codec) {
	c.Uint64(&m.id)
	m.refusal.Code(c)
	m.reply.Pin.Code(c)
	m.reply.Fetch.Code(c)
}

// sharesPins reports whether the history is of the peer's store, and every member knows the frames of this file.
func (p *peerConn) sharesPins() bool {
	applied := &p.replica.applied.snapshot
	return applied.Store == p.hello.identity.store && applied.Level >= statemachine.LevelIsolation
}

func (p *peerConn) reportPins() {
	if p.hello.channel != channelControl || !p.sharesPins() {
		return
	}
	r := p.replica
	if pins := r.history.ListPins(r.loop.Now()); len(pins) > 0 {
		p.peer.control.send(r.codec.encode(framePins, &pinReport{pins}))
	}
}

func (p *peerConn) handlePinReport(body []byte) error {
	r, state := p.replica, &p.peer.pins
	var report pinReport
	if err := r.codec.Parse(body, &report); err != nil {
		return err
	}
	now := r.loop.Now()
	state.reported, state.reportTime = report.pins, now
	// Renewals do not wait for the worker, which a slow disk can stall.
	if missing := r.history.ExtendPins(report.pins, now); len(missing) > 0 && !state.isAdopting {
		state.isAdopting = true
		r.backgroundWorker.Do(func() { r.history.AdoptPins(missing, now) }, func() { state.isAdopting = false })
	}
	return nil
}

// ForwardFetch sends message, which must not change, to a peer that has pinned its version. If there is none, it fails
// with cause. It is safe from any goroutine. It calls done on the Replica's loop, and done may keep the reply.
func (r *Replica) ForwardFetch(message *wire.Fetch, cause error, done func(*server.ForwardedReply, error)) {
	r.loop.Post(func() {
		holder := r.findPinHolder(message.Version)
		if holder == nil {
			done(nil, cause)
			return
		}
		r.sendSnapshotFetch(holder, message, func(reply *server.ForwardedReply, err error) {
			if kv.CodeOf(err) != kv.CodeSnapshotExpired {
				done(reply, err)
				return
			}
			// The report is outdated, and another peer may still have the version.
			holder.pins.reported = slices.DeleteFunc(holder.pins.reported, matchPinVersion(message.Version))
			r.ForwardFetch(message, cause, done)
		})
	})
}

func matchPinVersion(version uint64) func(statemachine.PinStatus) bool {
	return func(pin statemachine.PinStatus) bool { return pin.Version == version }
}

// findPinHolder returns the peer that has reported version most recently, or nil. A silent peer counts for
// as long as its pin may last, so the brokers of a member that is cut off get a retryable error and can move.
func (r *Replica) findPinHolder(version uint64) (holder *peerState) {
	newestTime := r.loop.Now() - wire.PinDuration
	for _, peer := range r.peers {
		if peer.pins.reportTime > newestTime && slices.ContainsFunc(peer.pins.reported, matchPinVersion(version)) {
			holder, newestTime = peer, peer.pins.reportTime
		}
	}
	return holder
}

func (r *Replica) sendSnapshotFetch(holder *peerState, message *wire.Fetch, done func(*server.ForwardedReply, error)) {
	state := &holder.pins
	if len(state.fetches) >= maxForwardedFetches {
		done(nil, kv.Errorf(kv.CodeOverloaded, "%d requests for pinned snapshots already wait for member %s", len(state.fetches), holder.Name))
		return
	}
	if state.fetches == nil {
		state.fetches = map[uint64]forwardedFetch{}
	}
	id := r.config.Random.Uint64()
	timer := r.loop.NewTimer(func() {
		state.finishFetch(id, nil, kv.Errorf(kv.CodeUnavailable, "member %s has pinned version %d, and did not answer within %s",
			holder.Name, message.Version, forwardedFetchTimeout))
	})
	timer.Reset(forwardedFetchTimeout)
	state.fetches[id] = forwardedFetch{timer, done}
	holder.bulk.send(r.codec.encode(frameSnapshotFetch, &snapshotFetch{id, *message}))
}

// finishFetch ignores a request that has already timed out.
func (s *peerPins) finishFetch(id uint64, reply *server.ForwardedReply, err error) {
	if fetch, isOpen := s.fetches[id]; isOpen {
		delete(s.fetches, id)
		fetch.timer.Stop()
		fetch.done(reply, err)
	}
}

func (p *peerConn) handleSnapshotFetch(body []byte) error {
	r, peer := p.replica, p.peer
	var request snapshotFetch
	if err := r.codec.Parse(slices.Clone(body), &request); err != nil {
		return err
	}
	answer := snapshotReply{id: request.id}
	sendAnswer := func(err error) {
		if err != nil {
			answer.refusal = *wire.NewError(err)
		}
		peer.bulk.send(r.codec.encode(frameSnapshotReply, &answer))
	}
	if !p.sharesPins() || !r.health.IsServing || peer.pins.servedCount >= maxForwardedFetches {
		sendAnswer(kv.Errorf(kv.CodeUnavailable, "member %s cannot serve version %d now", r.config.Name, request.fetch.Version))
		return nil
	}
	peer.pins.servedCount++
	now := r.loop.Now()
	var err error
	r.backgroundWorker.Do(func() { answer.reply, err = r.readPinnedNodes(&request.fetch, now) }, func() {
		peer.pins.servedCount--
		sendAnswer(err)
	})
	return nil
}

func (r *Replica) readPinnedNodes(message *wire.Fetch, now time.Duration) (server.ForwardedReply, error) {
	content, err := r.history.Pin(message.Version, now)
	if err != nil {
		return server.ForwardedReply{}, err
	}
	return server.AnswerForwardedFetch(message, content)
}

func (p *peerConn) handleSnapshotReply(body []byte) error {
	var answer snapshotReply
	if err := p.replica.codec.Parse(slices.Clone(body), &answer); err != nil || !p.sharesPins() {
		return err
	}
	if refusal := &answer.refusal.Cause; refusal.Code != kv.CodeOK {
		p.peer.pins.finishFetch(answer.id, nil, refusal)
	} else {
		p.peer.pins.finishFetch(answer.id, &answer.reply, nil)
	}
	return nil
}
