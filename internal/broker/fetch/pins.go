package fetch

import (
	"maps"
	"slices"
	"time"

	"holloway.example/rootcast/internal/broker/upstream"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/server"
)

const (
	// pinReuseInterval is how long a pin is served without renewing it upstream.
	pinReuseInterval = wire.PinDuration / 15
	// maxPins is twice the pins that every member keeps.
	maxPins = 8192
)

// pinnedRoot is the last successful renewal of a pin.
type pinnedRoot struct {
	root      wire.Root
	renewedAt time.Duration
	// heldUntil is when a request of holderUser that holds the pin needs a renewal upstream.
	// Another user's needs one at once, or else the member would evict the pin as holderUser's alone.
	heldUntil  time.Duration
	holderUser uint32
	// parentNumber is upstream.LinkCounters.ParentConnections at the renewal.
	parentNumber uint64
}

// pinTable holds up to maxPins roots by version.
type pinTable map[uint64]pinnedRoot

// pinCall is an open wire.Pin.
type pinCall struct {
	request   wire.Pin
	callbacks []func(server.Snapshot, error)
	// isHeld is cleared if an Unpin follows the request. The parent then holds no pin for its reply.
	isHeld bool
}

// Pin implements server.Backend. Concurrent calls for one version, user and kind of pin share a request.
func (n *Nodes) Pin(requested wire.Pin, done func(server.Snapshot, error)) {
	now, version, pins := n.loop.Now(), requested.Version, n.pins
	request := requested
	request.Timeout = upstream.SharedRequestTimeout
	isHeld := !request.IsTransient && !request.IsReleased
	if requested.IsTransient {
		pins = n.transientPins
	}
	if pin, isKnown := pins[version]; isKnown && now-pin.renewedAt < pinReuseInterval && (!isHeld || now < pin.heldUntil && pin.holderUser == request.User) {
		done(n.OpenSnapshot(pin.root), nil)
		return
	}
	for _, open := range n.pinCalls[version] {
		if open.request == request {
			open.callbacks = append(open.callbacks, done)
			return
		}
	}
	call := &pinCall{request, []func(server.Snapshot, error){done}, isHeld}
	n.pinCalls[version] = append(n.pinCalls[version], call)
	upstream.Call(n.upstream.Parent(), &request, func(reply *wire.PinReply, err error) {
		var snapshot server.Snapshot
		if err == nil {
			pin := pins[version]
			pin.root, pin.renewedAt, pin.parentNumber = reply.Root, now, n.upstream.GetCounters().ParentConnections
			if call.isHeld {
				pin.heldUntil, pin.holderUser = now+pinReuseInterval, request.User
			}
			pins.recordPin(pin)
			snapshot = n.OpenSnapshot(reply.Root)
		}
		n.removePinCalls(version, func(open *pinCall) bool { return open == call })
		err = n.classifyExpiry(version, err)
		for _, callback := range call.callbacks {
			callback(snapshot, err)
		}
	})
}

func (n *Nodes) removePinCalls(version uint64, isRemoved func(*pinCall) bool) {
	if n.pinCalls[version] = slices.DeleteFunc(n.pinCalls[version], isRemoved); len(n.pinCalls[version]) == 0 {
		delete(n.pinCalls, version)
	}
}

// Unpin implements server.PinReleaser. The pin at an earlier parent lasts until it expires.
func (n *Nodes) Unpin(version uint64) {
	if parent := n.upstream.Parent(); parent != nil {
		if pin, isKnown := n.pins[version]; isKnown {
			pin.heldUntil = 0
			n.pins[version] = pin
		}
		n.removePinCalls(version, func(open *pinCall) (wasHeld bool) {
			wasHeld, open.isHeld = open.isHeld, false
			return wasHeld
		})
		parent.SendUnpin(version)
	}
}

func (t pinTable) recordPin(pin pinnedRoot) {
	if len(t) >= maxPins {
		maps.DeleteFunc(t, func(_ uint64, old pinnedRoot) bool { return pin.renewedAt-old.renewedAt >= wire.PinDuration })
		if len(t) > maxPins*3/4 {
			clear(t)
		}
	}
	t[pin.root.Version] = pin
}

// classifyExpiry makes the expiry of version retryable while an earlier parent may still have its pin. The current
// parent's member knows only the pins of the peers that it has heard from, which excludes a paused or cut-off one.
func (n *Nodes) classifyExpiry(version uint64, err error) error {
	if kv.CodeOf(err) != kv.CodeSnapshotExpired {
		return err
	}
	pin, isKnown := n.pins[version]
	age := n.loop.Now() - pin.renewedAt
	if !isKnown || age >= wire.PinDuration || pin.parentNumber == n.upstream.GetCounters().ParentConnections {
		return err
	}
	return kv.Errorf(kv.CodeUnavailable, "version %d was pinned through another parent %s ago, and the current parent cannot reach that pin",
		version, age.Round(time.Millisecond))
}
