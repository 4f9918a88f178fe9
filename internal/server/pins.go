package server

import (
	"cmp"
	"maps"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

// A connection holds a pin from its wire.Pin until its wire.Unpin, or for wire.PinDuration. Closing it releases
// nothing, because its readers may continue on another connection.
//
// An exact read has no end that a server sees, so it takes a transient pin. It holds the pin only if its client is
// still reading that version after holdDelay. So no limit refuses an exact read, and finished ones take no share.
const (
	// maxClientPins keeps one client to half of the pins that every member keeps, so that it cannot evict the others'.
	maxClientPins = 2048
	// maxReadPins is the part of maxClientPins that exact reads may take.
	maxReadPins = maxClientPins / 4
	holdDelay   = time.Second
)

// PinReleaser is what a Backend also implements to release pins before they expire.
type PinReleaser interface {
	// Unpin makes transient what Pin has retained at version for this server.
	Unpin(version uint64)
}

// versionTimes maps versions to times. It belongs to the loop, and its zero value is empty.
type versionTimes map[uint64]time.Duration

// setTime reports false if version is new, and maxCount others have a time within wire.PinDuration of now.
func (v *versionTimes) setTime(version uint64, now time.Duration, maxCount int) bool {
	if _, isKnown := (*v)[version]; !isKnown && len(*v) >= maxCount {
		maps.DeleteFunc(*v, func(_ uint64, setAt time.Duration) bool { return now-setAt >= wire.PinDuration })
		if len(*v) >= maxCount {
			return false
		}
	}
	if *v == nil {
		*v = versionTimes{}
	}
	(*v)[version] = now
	return true
}

// clientPins is the part of a share that concerns pins.
type clientPins struct {
	// renewalTimes has the versions that count against the share.
	renewalTimes versionTimes
	// firstReadTimes and olderReadTimes have the first exact read of recent versions. The first replaces the second when it is full.
	firstReadTimes, olderReadTimes versionTimes
}

// recordRead reports whether an exact read of version holds its pin.
func (p *clientPins) recordRead(version uint64, now time.Duration) bool {
	if _, isHeld := p.renewalTimes[version]; !isHeld {
		firstTime, isKnown := p.firstReadTimes[version]
		if !isKnown {
			if firstTime, isKnown = p.olderReadTimes[version]; !isKnown {
				firstTime = now
			}
			if p.firstReadTimes == nil || len(p.firstReadTimes) >= maxClientPins {
				p.firstReadTimes, p.olderReadTimes = versionTimes{}, p.firstReadTimes
			}
			p.firstReadTimes[version] = firstTime
		}
		if now-firstTime < holdDelay {
			return false
		}
	}
	return p.renewalTimes.setTime(version, now, maxReadPins)
}

// pinHolders has, by version, when each connection last renewed its pin. It belongs to the loop.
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
	delete(c.pins.renewalTimes, version)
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
	switch c := r.connection; {
	case c.isBroker() && message.User == kv.UnmappedUser:
		// A relay of release 0.8.0 names this user for a child of 0.3.0, which would show the snapshot to later users of a prefix.
		r.Fail(wire.NewOldReleaseError("a broker below the child"))
		return
	case c.isBroker():
		r.forwardedUser = message.User
	case !message.IsTransient && !c.pins.renewalTimes.setTime(message.Version, t.loop.Now(), maxClientPins):
		r.Fail(kv.Errorf(kv.CodeOverloaded, "this connection holds pins of %d versions: close snapshot handles and end listings", maxClientPins))
		return
	}
	t.openSnapshot(r, wire.Freshness{Mode: wire.ModeExact, Version: message.Version, IsTransient: message.IsTransient}, func(snapshot Snapshot, _ func(error)) {
		r.reply(&wire.PinReply{Root: snapshot.Root})
	})
}

// walkVersion pins the version of freshness, and calls walk with its snapshot.
func (t *treeReader) walkVersion(r *Request, freshness wire.Freshness, walk walkFunc) {
	c, isRead := r.connection, r.messageType != wire.TypePin
	pin := wire.Pin{
		Version: freshness.Version, User: cmp.Or(r.GetRestrictedUser(), r.forwardedUser),
		IsTransient: freshness.IsTransient || isRead && !c.pins.recordRead(freshness.Version, t.loop.Now()),
	}
	if !pin.IsTransient {
		t.pins.addHolder(t.loop, c, pin.Version)
	}
	var requestPin func()
	requestPin = func() {
		r.enterStage(stagePin)
		r.retain()
		t.backend.Pin(pin, func(snapshot Snapshot, err error) {
			r.Release()
			switch {
			case r.isFinished:
			case err == nil:
				walk(snapshot, r.Fail)
			case isRead && !pin.IsTransient && kv.CodeOf(err) == kv.CodeOverloaded:
				pin.IsTransient = true
				requestPin()
			default:
				t.forwardOrFail(r, &wire.Fetch{Version: pin.Version}, err)
			}
		})
	}
	t.waiters.WaitForVersion(r, pin.Version, requestPin)
}
