package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"time"

	"golang.org/x/sys/unix"

	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

// deadClientTimeout is how long a client's frames are delivered after a write to it has failed.
// The sockets of a few hundred overloading clients hold seconds of work that nobody awaits.
const deadClientTimeout = 100 * time.Millisecond

// ErrOutputOverflow closes a connection whose unwritten output passed a hard bound.
var ErrOutputOverflow = errors.New("too much unwritten output")

// conn implements event.Conn. Its fields belong to the loop.
//
// A connection is open, then closed (no frames in either direction, queued output
// drains), then released (the socket is closed and nothing is counted).
type conn struct {
	loop       *Loop
	handler    event.Handler
	socket     *socket // nil while dialing
	cancelDial context.CancelFunc
	linger     event.Timer // releases a closed or unwritable connection
	input      input
	coalescer  writeCoalescer
	segments   segmentCounts // at the last Loop.IsLosingPackets

	output          outputQueue
	sentSharedBytes int // the written part of a shared frame that output still refers to
	outputBytes     int // plaintext in output, or in the socket's unwritten chunk

	isAccepted, isTouched     bool
	isFull, isOutputWatched   bool // the last write was short; the poller reports output space
	isInputDone, isOutputDone bool
	isClosed, isReleased      bool
	isDetached                bool // the handler receives no further call

	// restrictedUser is the Unix user that admitPeer has counted, or zero. It holds no input budget until the handler's first Send.
	restrictedUser         uint32
	isUnansweredRestricted bool
	// connectTime is set only if ListenTCP accepted the connection.
	connectTime time.Duration
}

// GetConnectTime implements event.HandshakeConn.
func (c *conn) GetConnectTime() time.Duration { return c.connectTime }

// attachSocket starts I/O on s. On failure the caller closes s.
func (c *conn) attachSocket(s *socket) error {
	l := c.loop
	if s.session != nil {
		if err := s.session.authenticator.authorizeConn(c, s); err != nil {
			return err
		}
	}
	if err := l.poller.addDescriptor(s.descriptor); err != nil {
		return err
	}
	if missingCount := s.descriptor + 1 - len(l.connsByFD); missingCount > 0 {
		l.connsByFD = append(l.connsByFD, make([]*conn, missingCount)...)
	}
	c.socket, l.connsByFD[s.descriptor], l.conns[c] = s, c, struct{}{}
	c.scheduleRead()
	c.scheduleFlush()
	return nil
}

// adoptSocket consumes an authenticated socket, and gives it to accept. Call it off the loop.
func (l *Loop) adoptSocket(s *socket, peer event.Peer, connectTime time.Duration, accept event.Acceptor) error {
	err := net.ErrClosed
	l.PostAndWait(func() {
		c := &conn{loop: l, isAccepted: true, connectTime: connectTime}
		if err = c.admitPeer(peer); err != nil {
			return
		}
		if err = c.attachSocket(s); err == nil {
			c.handler = accept(c, peer)
		} else {
			c.releaseRestrictedUser()
		}
	})
	if err != nil {
		s.close()
	}
	return err
}

// Dial implements event.Loop, over TCP with TLS.
func (l *Loop) Dial(endpoint event.Endpoint, handler event.Handler) event.Conn {
	ctx, cancel := context.WithTimeout(l.lifetime, l.limits.dialTimeout)
	c := &conn{loop: l, handler: handler, cancelDial: cancel, coalescer: writeCoalescer{roundTripCount: endpoint.WriteIntervalRoundTrips}}
	l.conns[c] = struct{}{}
	l.goroutines.Go(func() {
		defer cancel()
		s, err := dialSocket(ctx, l.authenticator, endpoint)
		isAttached := false
		l.PostAndWait(func() {
			if err == nil && !c.isReleased {
				err = c.attachSocket(s)
				isAttached = err == nil
			}
			if err != nil {
				c.abort(fmt.Errorf("dial node %q at %q: %w", endpoint.Name, endpoint.Address, err))
			}
		})
		if s != nil && !isAttached {
			s.close()
		}
	})
	return c
}

// recordReadiness schedules the work that epoll events allow.
func (c *conn) recordReadiness(events uint32) {
	if events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
		c.socket.hasHangup = true
	}
	if events&^unix.EPOLLOUT != 0 {
		c.socket.isReadable, c.socket.mayHaveInput = true, true
		c.scheduleRead()
	}
	if c.isFull && events&(unix.EPOLLOUT|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
		c.isFull = false
		c.scheduleFlush()
	}
}

func dialSocket(ctx context.Context, authenticator *Authenticator, endpoint event.Endpoint) (*socket, error) {
	if authenticator == nil {
		return nil, errors.New("the event loop has no authenticator")
	}
	config, outcome := authenticator.newClientSession(endpoint)
	stream, err := newDialer(endpoint.Service).DialContext(ctx, "tcp", endpoint.Address)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	return newTLSSocket(ctx, stream.(streamConn), tls.Client, config, outcome)
}

func (c *conn) Send(frame []byte) {
	if len(frame) > event.MaxCopiedFrameBytes {
		c.SendParts(nil, frame, nil)
	} else {
		c.SendParts(frame, nil, nil)
	}
}

func (c *conn) SendParts(head, shared, tail []byte) {
	if c.isClosed || c.isOutputDone {
		return
	}
	frameBytes := len(head) + len(shared) + len(tail)
	if err := wire.CheckLength(frameBytes); err != nil {
		c.abort(fmt.Errorf("send: %w", err))
		return
	}
	c.isUnansweredRestricted = false
	var prefix [wire.LengthBytes]byte
	c.output.appendBytes(wire.AppendLength(prefix[:0], frameBytes))
	c.output.appendBytes(head)
	c.output.shareBytes(shared)
	c.output.appendBytes(tail)
	c.addOutputBytes(len(prefix) + frameBytes)
	c.scheduleFlush()
	if limit := c.loop.limits.connOutputBytes; c.outputBytes > limit {
		c.abortOverflow("connection", limit)
	}
	for limit := c.loop.limits.loopOutputBytes; c.loop.outputBytes > limit; {
		c.loop.selectLargestConn((*conn).QueuedBytes).abortOverflow("event loop", limit)
	}
	c.loop.enforceBufferLimit()
}

func (c *conn) QueuedBytes() int { return c.outputBytes }

func (c *conn) Close() {
	c.isDetached = true
	if c.isClosed {
		return
	}
	c.isClosed = true
	if c.socket == nil && c.outputBytes == 0 {
		c.release()
		return
	}
	c.scheduleFlush()
	c.startLinger(net.ErrClosed)
	c.dropInput()
	c.scheduleRead() // to discard input
}

func (c *conn) abortOverflow(scope string, limit int) {
	c.abortSlowConn(fmt.Errorf("%w: %d bytes on this connection, and the limit per %s is %d", ErrOutputOverflow, c.outputBytes, scope, limit))
}

// abort releases the connection and reports err. The report is posted, because
// no Conn method may call a Handler.
func (c *conn) abort(err error) {
	if c.isReleased {
		return
	}
	c.release()
	c.loop.Post(func() { c.reportClose(err) })
}

func (c *conn) reportClose(err error) {
	if !c.isDetached {
		c.Close()
		c.handler.HandleClose(err)
	}
}

func (c *conn) release() {
	c.isClosed, c.isReleased = true, true
	c.dropInput()
	c.dropOutput()
	delete(c.loop.conns, c)
	c.releaseRestrictedUser()
	if c.linger != nil {
		c.linger.Stop()
	}
	if c.socket == nil {
		c.cancelDial()
	} else {
		c.loop.connsByFD[c.socket.descriptor] = nil
		c.socket.close()
	}
}

// startLinger aborts the connection with err unless it is released within lingerTimeout.
func (c *conn) startLinger(err error) {
	if c.linger == nil {
		c.linger = c.loop.NewTimer(func() { c.abort(err) })
		c.linger.Reset(c.loop.limits.lingerTimeout)
	}
}

func (c *conn) dropOutput() {
	c.isOutputDone, c.output = true, outputQueue{}
	if c.socket != nil {
		c.socket.unwritten = nil
	}
	c.addOutputBytes(-c.outputBytes)
}

func (c *conn) addOutputBytes(byteCount int) {
	c.outputBytes += byteCount
	c.loop.outputBytes += byteCount
	if !c.isAccepted {
		c.loop.dialedOutputBytes += byteCount
	}
	if c.outputBytes == 0 {
		c.setSentSharedBytes(0)
	}
	if c.input.isPaused && c.outputBytes <= c.loop.limits.pauseBytes {
		c.input.isPaused = false
		c.scheduleRead()
	}
}

func (c *conn) scheduleFlush() {
	if !c.isTouched {
		c.isTouched = true
		c.loop.touched.conns = append(c.loop.touched.conns, c)
	}
}

// flush writes without blocking, and finishes a close once the output is written.
func (c *conn) flush() {
	c.isTouched = false
	if c.socket == nil || c.isReleased || c.postponeWrite() {
		return
	}
	if err := c.writeOutput(); err != nil {
		// The input reports the failure, after the frames that the peer sent before it closed.
		c.dropOutput()
		c.startLinger(err)
		if c.isAccepted {
			c.linger.Reset(deadClientTimeout)
		}
	}
	switch {
	case !c.isClosed || c.outputBytes > 0:
	case c.isInputDone:
		c.release()
	case !c.isOutputDone:
		// Closing a socket with unread input resets it, and the peer may lose our last frames.
		// Input is discarded until the peer has closed too.
		c.isOutputDone = true
		_ = unix.Shutdown(c.socket.descriptor, unix.SHUT_WR)
	}
}

func (c *conn) writeOutput() error {
	for chunkCount := 0; c.outputBytes > 0 && !c.isFull; chunkCount++ {
		if chunkCount == c.socket.session.getShare().chunkCount {
			c.scheduleFlush()
			return nil
		}
		if c.socket.unwritten == nil {
			if err := c.socket.stageChunk(c.popChunk()); err != nil {
				return err
			}
		}
		plaintextBytes, err := c.socket.writeChunk()
		if err != nil {
			return err
		}
		c.isFull = plaintextBytes == 0
		c.addOutputBytes(-plaintextBytes)
	}
	if c.isOutputWatched == c.isFull {
		return nil
	}
	c.isOutputWatched = c.isFull
	return c.loop.poller.watchOutput(c.socket.descriptor, c.isFull)
}
