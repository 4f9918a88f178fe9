package server

import (
	"cmp"
	"maps"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

// maxClientPins keeps one client to half of the pins that every member keeps, so that it cannot evict the others'.
const maxClientPins = 2048

// PinReleaser is what a Backend also implements to release pins before they expire.
type PinReleaser interface {
	// Unpin releases what Pin has retained at version for this server.
	Unpin(version uint64)
}

// clientPins has, by version, when a client last renewed each pin that counts against its share. Its zero value is empty.
type clientPins map[uint64]time.Duration

func (p *clientPins) removeExpired(now time.Duration) {
	maps.DeleteFunc(*p, func(_ uint64, renewedAt time.Duration) bool { return now-renewedAt >= wire.PinDuration })
}

// reservePin counts version against the share, until it is released or expires.
func (p *clientPins) reservePin(version uint64, now time.Duration) error {
	if _, isHeld := (*p)[version]; !isHeld && len(*p) >= maxClientPins {
		if p.removeExpired(now); len(*p) >= maxClientPins {
			return kv.Errorf(kv.CodeOverloaded, "this connection holds pins of %d versions: close snapshot handles and end listings", maxClientPins)
		}
	}
	if *p == nil {
		*p = clientPins{}
	}
	(*p)[version] = now
	return nil
}

// pinHolders has, by version, when each connection last renewed its pin. It belongs to the loop.
//
// A connection holds a pin from its wire.Pin until its wire.Unpin, or for wire.PinDuration. Closing
// it releases nothing, because its readers may continue on another connection.
type pinHolders struct {
	renewalTimes map[uint64]map[*connection]time.Duration
	// expiryTimer is pending while renewalTimes is not empty.
	expiryTimer event.Timer
}

func (h *pinHolders) addHolder(loop event.Loop, c *connection, version uint64) {
	if h.renewalTimes == nil {
		h.renewalTimes = map[uint64]map[*connection]time.Duration{}
		h.expiryTimer = loop.NewTimer(func() { h.removeExpired(loop.Now()) })
	}
	if len(h.renewalTimes) == 0 {
		h.expiryTimer.Reset(wire.PinDuration)
	}
	if h.renewalTimes[version] == nil {
		h.renewalTimes[version] = map[*connection]time.Duration{}
	}
	h.renewalTimes[version][c] = loop.Now()
}

func (h *pinHolders) removeExpired(now time.Duration) {
	maps.DeleteFunc(h.renewalTimes, func(_ uint64, holders map[*connection]time.Duration) bool {
		maps.DeleteFunc(holders, func(_ *connection, renewedAt time.Duration) bool { return now-renewedAt >= wire.PinDuration })
		return len(holders) == 0
	})
	if len(h.renewalTimes) > 0 {
		h.expiryTimer.Reset(wire.PinDuration)
	}
}

// removeHolder reports whether c was the last holder of version.
func (h *pinHolders) removeHolder(c *connection, version uint64, now time.Duration) (wasLast bool) {
	holders := h.renewalTimes[version]
	if _, isHolder := holders[c]; !isHolder {
		return false
	}
	delete(holders, c)
	wasLast = true
	for holder, renewedAt := range holders {
		if now-renewedAt >= wire.PinDuration {
			continue
		} else if holder.share == c.share {
			return false
		}
		wasLast = false
	}
	delete(c.pins, version)
	if wasLast {
		delete(h.renewalTimes, version)
	}
	return wasLast
}

func (t *treeReader) handleUnpin(c *connection, codec *wire.Codec, body []byte) error {
	var message wire.Unpin
	if err := codec.Parse(body, &message); err != nil {
		return err
	}
	if releaser, canRelease := t.backend.(PinReleaser); t.pins.removeHolder(c, message.Version, t.loop.Now()) && canRelease {
		releaser.Unpin(message.Version)
	}
	return nil
}

func (t *treeReader) servePin(r *Request, message *wire.Pin) {
	c, pin := r.connection, *message
	if !c.isBroker() {
		pin.User = 0
	}
	pin.User = cmp.Or(r.GetRestrictedUser(), pin.User)
	if !pin.IsTransient && !pin.IsReleased {
		if !c.isBroker() && !r.proceed(c.pins.reservePin(pin.Version, t.loop.Now())) {
			return
		}
		t.pins.addHolder(t.loop, c, pin.Version)
	}
	t.confirmer.resolveFreshness(r, wire.Freshness{Mode: wire.ModeExact, Version: pin.Version}, func() {
		t.walkPinned(r, pin, func(snapshot Snapshot, _ func(error)) { r.reply(&wire.PinReply{Root: snapshot.Root}) })
	})
}

// walkVersion calls walk with the snapshot of an exact read. A server does not see
// when a client's reads of a version end, so they hold no pin, and no limit refuses them.
func (t *treeReader) walkVersion(r *Request, freshness wire.Freshness, walk walkFunc) {
	t.walkPinned(r, wire.Pin{Version: freshness.Version, User: r.GetRestrictedUser(), IsTransient: freshness.IsTransient, IsReleased: !freshness.IsTransient}, walk)
}

func (t *treeReader) walkPinned(r *Request, pin wire.Pin, walk walkFunc) {
	t.waiters.WaitForVersion(r, pin.Version, func() { t.pinSnapshot(r, pin, &wire.Fetch{Version: pin.Version}, walk) })
}

// pinSnapshot calls walk with the snapshot of pin. If that has expired, it may forward fallback to a peer.
func (t *treeReader) pinSnapshot(r *Request, pin wire.Pin, fallback *wire.Fetch, walk walkFunc) {
	r.enterStage(stagePin)
	r.retain()
	t.backend.Pin(pin, func(snapshot Snapshot, err error) {
		r.Release()
		switch {
		case r.isFinished:
		case err != nil:
			t.forwardOrFail(r, fallback, err)
		default:
			walk(snapshot, r.Fail)
		}
	})
}
