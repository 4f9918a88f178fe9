package simulated

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"time"

	"holloway.example/rootcast/internal/platform/event"
)

var errRefused = errors.New("connection refused")

type listenerKey struct {
	address string
	service event.Service
}

type listener struct {
	loop   *Loop
	accept event.Acceptor
}

type direction struct{ from, to string }

// Listen accepts the connections for service at the process's name. If several
// loops of the process listen, each connection goes to a random one.
func (l *Loop) Listen(service event.Service, accept event.Acceptor) {
	w, key := l.process.world, listenerKey{l.process.peer.Name, service}
	siblings := slices.DeleteFunc(w.listeners[key], func(other listener) bool { return other.loop.process != l.process })
	w.listeners[key] = slices.Insert(siblings, 0, listener{l, accept})
}

// SetBlocked starts or heals a one-way partition. As in TCP, what was sent meanwhile arrives after it heals.
func (w *World) SetBlocked(from, to string, isBlocked bool) {
	key := direction{from, to}
	held, wasBlocked := w.blocked[key]
	if isBlocked {
		w.blocked[key] = held
	} else if wasBlocked {
		delete(w.blocked, key)
		for _, deliver := range held {
			deliver()
		}
	}
}

// ResetConnections fails both ends of the process's connections to the named peer, losing the frames in flight.
func (p *Process) ResetConnections(peerName string) {
	for _, c := range p.conns {
		if c.remoteName == peerName {
			c.isReset = true
			c.fail(io.ErrUnexpectedEOF)
			c.transmit(0, func() { c.remote.fail(io.ErrUnexpectedEOF) })
		}
	}
}

// conn is one end of a connection. Its output counts as queued while it is in flight.
type conn struct {
	loop       *Loop // nil until the connection is accepted
	world      *World
	handler    event.Handler
	remote     *conn
	localName  string
	remoteName string
	socket     *socket // nil unless both ends have a Machine

	lastArrival time.Duration
	queuedBytes int
	isClosed    bool
	isReset     bool // its frames in flight are lost
}

// Dial implements event.Loop.
func (l *Loop) Dial(endpoint event.Endpoint, handler event.Handler) event.Conn {
	w, peer := l.process.world, l.process.peer
	local := &conn{world: w, handler: handler, localName: peer.Name, remoteName: endpoint.Address}
	remote := &conn{world: w, remote: local, localName: endpoint.Address, remoteName: peer.Name}
	local.remote = remote
	if from, to := l.process.machine, w.Machines[endpoint.Address]; from != nil && to != nil {
		writeInterval := min(time.Duration(endpoint.WriteIntervalRoundTrips)*from.LeastRoundTrip, maxWriteInterval)
		local.socket, remote.socket = &socket{local: from, remote: to, writeInterval: writeInterval}, &socket{local: to, remote: from}
	}
	local.attach(l)
	local.isClosed = l.process.isDead
	if local.isClosed {
		return local
	}
	local.transmit(0, func() {
		targets := w.listeners[listenerKey{endpoint.Address, endpoint.Service}]
		if len(targets) == 0 || targets[0].loop.process.isDead {
			remote.isClosed = true
			remote.transmit(0, func() { local.fail(errRefused) })
			return
		}
		target := targets[0]
		if len(targets) > 1 {
			target = targets[w.Random.IntN(len(targets))]
		}
		remote.attach(target.loop)
		target.loop.Post(func() { remote.handler = target.accept(remote, peer) })
	})
	return local
}

func (c *conn) attach(l *Loop) {
	c.loop = l
	l.process.conns = append(slices.DeleteFunc(l.process.conns, func(other *conn) bool { return other.isClosed }), c)
}

// transmit runs arrive at the other end, after everything transmitted before.
func (c *conn) transmit(size int, arrive func()) {
	c.queuedBytes += size
	if c.socket == nil {
		c.propagate(size, 0, arrive)
		return
	}
	c.socket.unwritten = append(c.socket.unwritten, transmission{size, arrive})
	c.scheduleWrite()
}

// propagate runs arrive after the network's latency and delay, and then no longer counts size as queued.
func (c *conn) propagate(size int, delay time.Duration, arrive func()) {
	w := c.world
	c.lastArrival = max(c.lastArrival, w.now+delay+w.NetworkLatency(c.localName, c.remoteName))
	deliver := func() {
		c.queuedBytes -= size
		arrive()
	}
	w.Schedule(c.lastArrival-w.now, func() {
		key := direction{c.localName, c.remoteName}
		if held, isBlocked := w.blocked[key]; isBlocked {
			w.blocked[key] = append(held, deliver)
		} else {
			deliver()
		}
	})
}

func (c *conn) Send(frame []byte) {
	if c.isClosed {
		return
	}
	isCopied := len(frame) <= event.MaxCopiedFrameBytes
	if isCopied {
		frame = bytes.Clone(frame)
	}
	remote := c.remote
	c.loop.chargeFrame(len(frame))
	c.transmit(len(frame), func() {
		if c.isReset {
			return
		}
		if remote.isClosed {
			remote.transmit(0, func() { c.fail(io.ErrClosedPipe) })
			return
		}
		remote.loop.Post(func() {
			if !remote.isClosed {
				remote.loop.chargeFrame(len(frame))
				remote.handler.HandleFrame(frame)
				// A handler that keeps the frame then sees garbage, as it would with real buffers.
				if isCopied {
					clear(frame)
				}
			}
		})
	})
}

func (c *conn) SendParts(head, shared, tail []byte) { c.Send(slices.Concat(head, shared, tail)) }

// PrepareSend has nothing to free, because a simulated process has no memory limit.
func (*conn) PrepareSend(int) {}

func (c *conn) LimitWriteInterval(limit time.Duration) {
	if c.socket != nil {
		c.socket.writeIntervalLimit = limit
	}
}

func (c *conn) QueuedBytes() int { return c.queuedBytes }

func (c *conn) Close() {
	if !c.isClosed {
		c.isClosed = true
		c.transmit(0, func() { c.remote.fail(io.EOF) })
	}
}

func (c *conn) fail(err error) {
	if c.isClosed {
		return
	}
	c.loop.Post(func() {
		if !c.isClosed {
			c.isClosed = true
			c.handler.HandleClose(err)
		}
	})
}
