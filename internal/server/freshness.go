package server

import (
	"maps"
	"time"

	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/mutation"
	"holloway.example/rootcast/internal/wire"
)

// maxClientPins keeps one client to half of a member's pins, so that it cannot evict the others'.
const maxClientPins = 2048

// confirmKey is the part of a wire.Confirm that merged requests share.
type confirmKey struct {
	barrier     string
	listMissing bool
}

// confirmedVersion covers every commit acknowledged before sentAt.
type confirmedVersion struct {
	version uint64
	sentAt  time.Duration
	isValid bool
}

// resolveFreshness sets the request's minimum version and then calls resume.
func (s *Server) resolveFreshness(r *request, freshness wire.Freshness, resume func()) {
	r.minVersion = freshness.Version
	confirmed := s.lastConfirmed
	switch {
	case freshness.Mode == wire.ModeAtLeast && mutation.Enabled(mutation.SkipTokenCheck):
		r.minVersion = 0
		resume()
	case freshness.Mode == wire.ModeAtLeast || freshness.Mode == wire.ModeExact:
		resume()
	case freshness.Mode == wire.ModeMaxStaleness && confirmed.isValid && s.loop.Now()-confirmed.sentAt <= freshness.Staleness:
		r.minVersion = max(r.minVersion, confirmed.version)
		resume()
	case freshness.Mode == wire.ModeMaxStaleness || freshness.Mode == wire.ModeLatest:
		r.enterStage(stageConfirmation)
		r.retain()
		s.confirmations.join(confirmKey{}, r.deadline, func(reply *wire.ConfirmReply, err error) {
			r.release()
			if r.proceed(err) {
				r.minVersion = max(r.minVersion, reply.Version)
				resume()
			}
		})
	default:
		r.fail(kv.Errorf(kv.CodeInvalidArgument, "unknown freshness mode %d", freshness.Mode))
	}
}

// walkFunc reads a snapshot. It calls retry with an error from the backend that stops it.
type walkFunc func(snapshot Snapshot, retry func(error))

// openSnapshot calls walk with a snapshot that satisfies freshness. Unless the
// version is exact, a snapshot that expires under the walk is replaced by a newer one.
func (s *Server) openSnapshot(r *request, freshness wire.Freshness, walk walkFunc) {
	s.resolveFreshness(r, freshness, func() {
		if freshness.Mode != wire.ModeExact {
			s.walkHead(r, r.minVersion, walk)
			return
		}
		if !r.proceed(r.connection.reservePin(freshness.Version)) {
			return
		}
		s.waitForVersion(r, freshness.Version, func() {
			r.enterStage(stagePin)
			r.retain()
			s.backend.Pin(freshness.Version, func(snapshot Snapshot, err error) {
				switch r.release(); {
				case r.isFinished:
				case err != nil:
					s.forwardOrFail(r, &wire.Fetch{Version: freshness.Version}, err)
				default:
					walk(snapshot, r.fail)
				}
			})
		})
	})
}

// reservePin counts version against a client's share of the pins, until the pin would expire.
func (c *connection) reservePin(version uint64) error {
	if c.isBroker() {
		return nil
	}
	now := c.server.loop.Now()
	if c.pinExpiries == nil {
		c.pinExpiries = map[uint64]time.Duration{}
	}
	if _, isPinned := c.pinExpiries[version]; !isPinned && len(c.pinExpiries) >= maxClientPins {
		maps.DeleteFunc(c.pinExpiries, func(_ uint64, expiry time.Duration) bool { return expiry <= now })
		if len(c.pinExpiries) >= maxClientPins {
			return kv.Errorf(kv.CodeOverloaded, "this connection has pinned %d versions within %s", maxClientPins, wire.PinDuration)
		}
	}
	c.pinExpiries[version] = now + wire.PinDuration
	return nil
}

func (s *Server) walkHead(r *request, minVersion uint64, walk walkFunc) {
	s.waitForVersion(r, minVersion, func() {
		head := s.head
		walk(head, func(err error) {
			if kv.CodeOf(err) == kv.CodeSnapshotExpired {
				s.walkHead(r, head.Root.Version+1, walk)
			} else {
				r.fail(err)
			}
		})
	})
}

func (s *Server) servePin(r *request, message *wire.Pin) {
	s.openSnapshot(r, wire.Freshness{Mode: wire.ModeExact, Version: message.Version}, func(snapshot Snapshot, _ func(error)) {
		r.reply(&wire.PinReply{Root: snapshot.Root})
	})
}

func (s *Server) serveConfirm(r *request, message *wire.Confirm) {
	if r.proceed(kv.CheckLimit("barrier name size in bytes", len(message.Barrier), kv.MaxKeyBytes)) {
		s.confirmations.join(confirmKey{message.Barrier, message.ListMissing}, r.deadline, forwardReply[*wire.ConfirmReply](r))
	}
}

func (s *Server) forwardConfirm(key confirmKey, group *mergedGroup[wire.ConfirmReply]) {
	sentAt, store := s.loop.Now(), s.store
	message := &wire.Confirm{Timeout: group.deadline - sentAt, Barrier: key.barrier, ListMissing: key.listMissing}
	s.backend.Confirm(message, func(reply *wire.ConfirmReply, err error) {
		if err == nil && store == s.store && sentAt >= s.lastConfirmed.sentAt {
			s.lastConfirmed = confirmedVersion{version: reply.Version, sentAt: sentAt, isValid: true}
		}
		group.complete(reply, err)
	})
}
