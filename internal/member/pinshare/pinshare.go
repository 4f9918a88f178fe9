// Package pinshare makes a pinned snapshot readable through every member, so that brokers can change parents.
// Each member reports its pins to the others, which pin the same versions. A member that lacks
// the snapshot, as after a restart, forwards requests for it to a peer. See journal/shared-pins.md.
package pinshare

import (
	"maps"
	"slices"
	"time"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/peernet"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/state/history"
	"holloway.example/rootcast/internal/state/statemachine"
)

const (
	// forwardedFetchTimeout is below the timeout of a broker's request.
	forwardedFetchTimeout = 2 * time.Second
	// maxForwardedFetches bounds the replies, of about 1 MiB each, that share a peer's bulk link with log entries.
	// Further requests get kv.ErrOverloaded.
	maxForwardedFetches = 8
	maxReportedPins     = 1 << 16
	// A peer is silent after silenceTicks without a ping, and has reported its pins reportTicks after its next one.
	silenceTicks, reportTicks = 20, 10
)

// MaxSilentPinDuration is how long the pins of a silent peer are renewed for it. It may be cut off, and still have their readers.
const MaxSilentPinDuration = 10 * time.Minute

// Reply is the root of a peer's snapshot, and the requested nodes.
type Reply struct {
	Pin   wire.PinReply
	Fetch wire.FetchReply
}

// AnswerFunc answers message from content, the tree at its version. It runs on the background worker.
type AnswerFunc func(message *wire.Fetch, content tree.Tree) (Reply, error)

// Sharer exchanges pins and fetches with the peers. It belongs to the loop.
type Sharer struct {
	*base.Env
	Network   *peernet.Network
	History   *history.History
	Applied   *statemachine.Snapshot // read-only
	IsServing func() bool
	Answer    AnswerFunc
	// StartTime is when the member began to accept connections.
	StartTime time.Duration
	peers     peernet.States[peerPins]
}

// peerPins is what a member knows of a peer's pins. It belongs to the loop.
type peerPins struct {
	reported   []history.PinStatus
	reportTime time.Duration
	// renewalTimer, which may be nil, runs renewSilentPins once the reports cease.
	renewalTimer event.Timer
	// pingTime is that of the last ping on ChannelControl, or zero. reportDeadline follows the first ping, and each that ended a silence.
	pingTime, reportDeadline time.Duration
	// isAdopting is set while the background worker pins the versions of a report. Reports meanwhile are only recorded.
	isAdopting bool
	fetches    map[uint64]forwardedFetch
	// servedCount is the number of the peer's requests in the background worker.
	servedCount int
}

type forwardedFetch struct {
	timer event.Timer
	done  func(*Reply, error)
}

// pinReport answers each ping on ChannelControl while the sender has pins.
type pinReport struct {
	// releasedPins needs statemachine.LevelCapacity.
	pins, releasedPins []history.PinStatus
	// hasReaders needs statemachine.LevelIntegrity. The Reader of each pin then follows both lists.
	hasReaders bool
}

// Code implements wire.Layout.
func (m *pinReport) Code(c *wire.Codec) {
	codePin := func(c *wire.Codec, pin *history.PinStatus) {
		c.Uint64(&pin.Version)
		c.Duration(&pin.RequestedFor)
	}
	wire.Slice(c, &m.pins, maxReportedPins, codePin)
	if c.HasTrailer(len(m.releasedPins) > 0 || m.hasReaders) {
		wire.Slice(c, &m.releasedPins, maxReportedPins, codePin)
	}
	if m.hasReaders = c.HasTrailer(m.hasReaders); !m.hasReaders {
		return
	}
	for _, pins := range [][]history.PinStatus{m.pins, m.releasedPins} {
		for index := range pins {
			wire.Uint(c, &pins[index].Reader)
		}
	}
}

// newPinReport reports a released pin as an ordinary one below statemachine.LevelCapacity.
func newPinReport(pins []history.PinStatus, level statemachine.FeatureLevel) *pinReport {
	report := &pinReport{hasReaders: level >= statemachine.LevelIntegrity}
	for _, pin := range pins {
		if pin.IsReleased && level >= statemachine.LevelCapacity {
			report.releasedPins = append(report.releasedPins, pin)
		} else {
			report.pins = append(report.pins, pin)
		}
	}
	return report
}

// listPins returns the ordinary pins first, so that they are adopted first.
func (m *pinReport) listPins() []history.PinStatus {
	for index := range m.releasedPins {
		m.releasedPins[index].IsReleased = true
	}
	pins := slices.Concat(m.pins, m.releasedPins)
	for index := range pins {
		pins[index].HasReader = m.hasReaders
	}
	return pins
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
	reply   Reply
}

// Code implements wire.Layout.
func (m *snapshotReply) Code(c *wire.Codec) {
	c.Uint64(&m.id)
	m.refusal.Code(c)
	m.reply.Pin.Code(c)
	m.reply.Fetch.Code(c)
}

// RegisterHandlers makes Network pass pings and the frames of this package to s.
func (s *Sharer) RegisterHandlers() {
	s.Network.OnPing = s.reportPins
	s.Network.Handlers[peernet.FramePins] = peernet.NewHandler(s.handleReport)
	s.Network.Handlers[peernet.FrameSnapshotFetch] = peernet.NewHandler(s.handleFetch)
	s.Network.Handlers[peernet.FrameSnapshotReply] = peernet.NewHandler(s.handleReply)
}

// sharesPins reports whether History is of the peer's store.
func (s *Sharer) sharesPins(inbound *peernet.Inbound) bool {
	return s.Applied.Store == inbound.Hello.Identity.Store
}

// reportPins also releases the state of removed peers.
func (s *Sharer) reportPins(inbound *peernet.Inbound) {
	maps.DeleteFunc(s.peers, func(peer *peernet.Peer, _ *peerPins) bool { return !slices.Contains(s.Network.Peers, peer) })
	if inbound.Hello.Channel != peernet.ChannelControl || !s.sharesPins(inbound) {
		return
	}
	state, now := s.peers.Get(inbound.Peer), s.Loop.Now()
	if state.pingTime == 0 || s.measureSilence(state) > silenceTicks*s.Config.TickInterval {
		state.reportDeadline = now + reportTicks*s.Config.TickInterval
	}
	state.pingTime = now
	if pins := s.History.ListPins(now); len(pins) > 0 {
		inbound.Peer.Control.SendMessage(peernet.FramePins, newPinReport(pins, s.Applied.Level))
	}
}

func (s *Sharer) handleReport(inbound *peernet.Inbound, report *pinReport) {
	state, now := s.peers.Get(inbound.Peer), s.Loop.Now()
	state.reported, state.reportTime = report.listPins(), now
	if state.renewalTimer == nil {
		state.renewalTimer = s.Loop.NewTimer(func() { s.renewSilentPins(inbound.Peer, state) })
	}
	state.renewalTimer.Reset(2 * silenceTicks * s.Config.TickInterval)
	// Renewals do not wait for the worker, which a slow disk can stall.
	if missing := s.History.ExtendPins(state.reported, now); len(missing) > 0 && !state.isAdopting {
		state.isAdopting = true
		s.BackgroundWorker.Do(func() { s.History.AdoptPins(missing, now) }, func() { state.isAdopting = false })
	}
}

// renewSilentPins renews the pins of the last report of peer, until it pings again or is removed. That includes those without a reader,
// since the brokers that are cut off with peer move to it. All are evicted before the pins of this member's readers.
func (s *Sharer) renewSilentPins(peer *peernet.Peer, state *peerPins) {
	silence, interval := s.measureSilence(state), silenceTicks*s.Config.TickInterval
	if silence <= interval || silence >= MaxSilentPinDuration || !slices.Contains(s.Network.Peers, peer) {
		return
	}
	s.History.ExtendSilentMemberPins(state.reported, s.Loop.Now())
	state.renewalTimer.Reset(interval)
}

// ForwardFetch sends message, which must not change, to a peer that has pinned its version. If there is none, it fails
// with cause, or see classifyExpiry. It is safe from any goroutine. It calls done on the member's loop, and done may keep the reply.
func (s *Sharer) ForwardFetch(message *wire.Fetch, cause error, done func(*Reply, error)) {
	s.Loop.Post(func() {
		holder := s.findPinHolder(message.Version)
		if holder == nil {
			done(nil, s.classifyExpiry(message, cause))
			return
		}
		s.sendSnapshotFetch(holder, message, func(reply *Reply, err error) {
			if kv.CodeOf(err) != kv.CodeSnapshotExpired {
				done(reply, err)
				return
			}
			// The report is outdated, and another peer may still have the version.
			state := s.peers.Get(holder)
			state.reported = slices.DeleteFunc(state.reported, matchPinVersion(message.Version))
			s.ForwardFetch(message, cause, done)
		})
	})
}

func (s *Sharer) measureSilence(state *peerPins) time.Duration {
	return s.Loop.Now() - max(state.pingTime, s.StartTime)
}

// classifyExpiry makes the expiry of a pin retryable while a peer may have pins that it has not reported. That lasts for
// at most wire.PinDuration of its silence. A peer that has closed its connection has exited, and lost its pins.
// A fetch of nodes keeps cause, on which a read at the head starts again.
func (s *Sharer) classifyExpiry(message *wire.Fetch, cause error) error {
	if len(message.Locators) > 0 {
		return cause
	}
	for _, peer := range s.Network.Peers {
		state := s.peers.Get(peer)
		silence := s.measureSilence(state)
		isSilent := state.pingTime == 0 || peer.IsConnected() && silence > silenceTicks*s.Config.TickInterval
		if isSilent && silence < wire.PinDuration || s.Loop.Now() < state.reportDeadline {
			return kv.Errorf(kv.CodeUnavailable, "version %d has expired on member %s, and member %s, which may have pinned it, has not reported its pins",
				message.Version, s.Config.Name, peer.Name)
		}
	}
	return cause
}

func matchPinVersion(version uint64) func(history.PinStatus) bool {
	return func(pin history.PinStatus) bool { return pin.Version == version }
}

// findPinHolder returns the peer that has reported version most recently, or nil. A silent peer counts for
// as long as its pin may last, so the brokers of a member that is cut off get a retryable error and can move.
func (s *Sharer) findPinHolder(version uint64) (holder *peernet.Peer) {
	newestTime := s.Loop.Now() - wire.PinDuration
	for _, peer := range s.Network.Peers {
		if state := s.peers.Get(peer); state.reportTime > newestTime && slices.ContainsFunc(state.reported, matchPinVersion(version)) {
			holder, newestTime = peer, state.reportTime
		}
	}
	return holder
}

func (s *Sharer) sendSnapshotFetch(holder *peernet.Peer, message *wire.Fetch, done func(*Reply, error)) {
	state := s.peers.Get(holder)
	if len(state.fetches) >= maxForwardedFetches {
		done(nil, kv.Errorf(kv.CodeOverloaded, "%d requests for pinned snapshots already wait for member %s", len(state.fetches), holder.Name))
		return
	}
	if state.fetches == nil {
		state.fetches = map[uint64]forwardedFetch{}
	}
	id := s.Config.Random.Uint64()
	timer := s.Loop.NewTimer(func() {
		state.finishFetch(id, nil, kv.Errorf(kv.CodeUnavailable, "member %s has pinned version %d, and did not answer within %s",
			holder.Name, message.Version, forwardedFetchTimeout))
	})
	timer.Reset(forwardedFetchTimeout)
	state.fetches[id] = forwardedFetch{timer, done}
	holder.Bulk.SendMessage(peernet.FrameSnapshotFetch, &snapshotFetch{id, *message})
}

// finishFetch ignores a request that has already timed out.
func (s *peerPins) finishFetch(id uint64, reply *Reply, err error) {
	if fetch, isOpen := s.fetches[id]; isOpen {
		delete(s.fetches, id)
		fetch.timer.Stop()
		fetch.done(reply, err)
	}
}

func (s *Sharer) handleFetch(inbound *peernet.Inbound, request *snapshotFetch) {
	state, answer := s.peers.Get(inbound.Peer), snapshotReply{id: request.id}
	sendAnswer := func(err error) {
		if err != nil {
			answer.refusal = *wire.NewError(err)
		}
		inbound.Peer.Bulk.SendMessage(peernet.FrameSnapshotReply, &answer)
	}
	if !s.sharesPins(inbound) || !s.IsServing() || state.servedCount >= maxForwardedFetches {
		sendAnswer(kv.Errorf(kv.CodeUnavailable, "member %s cannot serve version %d now", s.Config.Name, request.fetch.Version))
		return
	}
	state.servedCount++
	now := s.Loop.Now()
	var err error
	s.BackgroundWorker.Do(func() {
		var content tree.Tree
		content, err = s.History.PinForPeer(request.fetch.Version, now)
		if err == nil {
			answer.reply, err = s.Answer(&request.fetch, content)
		}
	}, func() {
		state.servedCount--
		sendAnswer(err)
	})
}

func (s *Sharer) handleReply(inbound *peernet.Inbound, answer *snapshotReply) {
	switch state, refusal := s.peers.Get(inbound.Peer), &answer.refusal.Cause; {
	case !s.sharesPins(inbound):
	case refusal.Code != kv.CodeOK:
		state.finishFetch(answer.id, nil, refusal)
	default:
		state.finishFetch(answer.id, &answer.reply, nil)
	}
}
