package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"

	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/wire"
)

// maxChunksPerWrite bounds the encryption and copying that one connection does in a flush, and
// the output that its writer goroutine takes at a time.
const maxChunksPerWrite = 4

// ErrOutputOverflow closes a connection whose unwritten output passed a hard bound.
var ErrOutputOverflow = errors.New("too much unwritten output")

// conn implements event.Conn. Its fields belong to the loop.
//
// A connection is open, then closed (no frames in either direction, queued output
// drains), then released (the socket is closed and nothing is counted). The socket's
// write side belongs to the writer goroutine while isWriting, and otherwise to the loop.
type conn struct {
	loop       *Loop
	handler    event.Handler
	socket     *socket // nil while dialing
	cancelDial context.CancelFunc
	resume     chan struct{} // wakes a paused reader
	linger     event.Timer   // releases a closed or unwritable connection

	output      outputQueue
	outputBytes int // in output, or held by the writer goroutine

	isAccepted, isTouched, isWriting, isPaused bool
	isInputDone, isOutputDone                  bool
	isClosed, isReleased                       bool
	isDetached                                 bool // the handler receives no further call
}

func (l *Loop) newConn() *conn {
	c := &conn{loop: l, resume: make(chan struct{}, 1)}
	l.conns[c] = struct{}{}
	return c
}

// adoptSocket gives an authenticated socket to accept. Call it off the loop. On failure the caller closes s.
func (l *Loop) adoptSocket(s *socket, peer event.Peer, accept event.Acceptor) error {
	err := net.ErrClosed
	l.runTurn(func() {
		if len(l.conns) >= l.limits.connCount {
			err = fmt.Errorf("event loop has its maximum of %d connections", l.limits.connCount)
			return
		}
		err = nil
		c := l.newConn()
		c.socket, c.isAccepted = s, true
		c.handler = accept(c, peer)
		l.goroutines.Go(c.readFrames)
	})
	return err
}

// Dial implements event.Loop, over TCP with TLS.
func (l *Loop) Dial(endpoint event.Endpoint, handler event.Handler) event.Conn {
	c := l.newConn()
	ctx, cancel := context.WithTimeout(l.lifetime, l.limits.dialTimeout)
	c.handler, c.cancelDial = handler, cancel
	l.goroutines.Go(func() {
		defer cancel()
		s, err := dialSocket(ctx, l.dialConfig, endpoint)
		if err != nil {
			l.runTurn(func() { c.abort(fmt.Errorf("dial node %q at %q: %w", endpoint.Name, endpoint.Address, err)) })
			return
		}
		isAttached := false
		l.runTurn(func() {
			if isAttached = !c.isReleased; isAttached {
				c.socket = s
				c.scheduleFlush()
				l.goroutines.Go(c.readFrames) // a new goroutine, without the handshake's large stack
			}
		})
		if !isAttached {
			_ = s.stream.Close()
		}
	})
	return c
}

func dialSocket(ctx context.Context, base *tls.Config, endpoint event.Endpoint) (*socket, error) {
	if base == nil {
		return nil, errors.New("the event loop has no dialConfig")
	}
	config := cloneTLSConfig(base, endpoint.Service)
	config.ServerName = endpoint.Name
	stream, err := new(net.Dialer).DialContext(ctx, "tcp", endpoint.Address)
	if err != nil {
		return nil, err
	}
	s, _, _, err := newTLSSocket(ctx, stream.(streamConn), tls.Client, config)
	if err != nil {
		_ = stream.Close()
		return nil, err
	}
	return s, nil
}

func (c *conn) Send(frame []byte) {
	if c.isClosed || c.isOutputDone {
		return
	}
	if err := wire.CheckLength(len(frame)); err != nil {
		c.abort(fmt.Errorf("send: %w", err))
		return
	}
	var prefix [wire.LengthBytes]byte
	c.output.appendBytes(wire.AppendLength(prefix[:0], len(frame)))
	c.output.appendBytes(frame)
	c.addOutputBytes(len(prefix) + len(frame))
	c.scheduleFlush()
	if limit := c.loop.limits.connOutputBytes; c.outputBytes > limit {
		c.abortOverflow("connection", limit)
	}
	for limit := c.loop.limits.loopOutputBytes; c.loop.outputBytes > limit; {
		largest := c
		for other := range c.loop.conns {
			if other.outputBytes > largest.outputBytes {
				largest = other
			}
		}
		largest.abortOverflow("event loop", limit)
	}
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
	signalChannel(c.resume) // a paused reader goes on to discard input
}

func (c *conn) abortOverflow(scope string, limit int) {
	err := fmt.Errorf("%w: %d bytes on this connection, and the limit per %s is %d", ErrOutputOverflow, c.outputBytes, scope, limit)
	slog.Warn("closing a slow connection", "error", err)
	c.abort(err)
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
	c.dropOutput()
	delete(c.loop.conns, c)
	if c.linger != nil {
		c.linger.Stop()
	}
	if c.socket == nil {
		c.cancelDial()
	} else {
		_ = c.socket.stream.Close()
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
	c.addOutputBytes(-c.outputBytes)
}

func (c *conn) addOutputBytes(byteCount int) {
	c.outputBytes += byteCount
	c.loop.outputBytes += byteCount
	if c.isPaused && c.outputBytes <= c.loop.limits.pauseBytes {
		c.isPaused = false
		signalChannel(c.resume)
	}
}

func (c *conn) scheduleFlush() {
	if !c.isTouched {
		c.isTouched = true
		c.loop.touched = append(c.loop.touched, c)
	}
}

// flush writes without blocking, and leaves the rest to a writer goroutine.
func (c *conn) flush() {
	if c.socket == nil || c.isReleased {
		return
	}
	for chunkCount := 0; !c.isWriting && !c.output.isEmpty(); chunkCount++ {
		if chunkCount == maxChunksPerWrite {
			c.startWriter(nil, 0)
		} else if err := c.tryWriteChunk(); err != nil {
			c.failOutput(err)
		}
	}
	switch {
	case !c.isClosed || c.outputBytes > 0:
	case c.isInputDone:
		c.release()
	case !c.isOutputDone:
		// Closing a socket with unread input resets it, and the peer may lose our last frames.
		// The reader discards input until the peer has closed too.
		c.isOutputDone = true
		_ = c.socket.stream.CloseWrite()
	}
}

func (c *conn) tryWriteChunk() error {
	plaintext := c.output.popChunk()
	byteCount := len(plaintext.data)
	encrypted, err := c.socket.encryptChunk(plaintext)
	if err != nil {
		return err
	}
	unwritten, err := c.socket.tryWrite(encrypted.data)
	if err == nil && len(unwritten) > 0 {
		c.startWriter(unwritten, byteCount) // encrypted is left to the garbage collector
		return nil
	}
	encrypted.release()
	c.addOutputBytes(-byteCount)
	return err
}

// failOutput leaves the report to the reader, which first delivers the frames that the peer sent before it closed.
func (c *conn) failOutput(err error) {
	c.dropOutput()
	c.startLinger(err)
}

// startWriter writes unwritten, which stands for byteCount of outputBytes, and then the queue until it is empty.
func (c *conn) startWriter(unwritten []byte, byteCount int) {
	c.isWriting = true
	c.loop.goroutines.Go(func() {
		var err error
		if len(unwritten) > 0 {
			_, err = c.socket.stream.Write(unwritten)
		}
		for {
			var chunks []*chunk
			c.loop.runTurn(func() { chunks = c.finishWrite(byteCount, err) })
			if len(chunks) == 0 {
				return
			}
			byteCount = 0
			for index := 0; index < len(chunks) && err == nil; index++ {
				byteCount += len(chunks[index].data)
				err = c.socket.writeChunk(chunks[index])
			}
		}
	})
}

// finishWrite records the writer goroutine's result, and returns its next chunks, if any.
func (c *conn) finishWrite(byteCount int, err error) (chunks []*chunk) {
	switch {
	case c.isReleased:
		return nil
	case err != nil:
		c.failOutput(err)
	default:
		c.addOutputBytes(-byteCount)
	}
	for len(chunks) < maxChunksPerWrite && !c.output.isEmpty() {
		chunks = append(chunks, c.output.popChunk())
	}
	if len(chunks) == 0 {
		c.isWriting = false
		c.scheduleFlush()
	}
	return chunks
}
