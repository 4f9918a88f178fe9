package transport

import (
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"sync"
	"time"

	"holloway.example/rootcast/internal/wire"
)

const (
	// maxFramesPerTurn bounds how long one connection keeps the others from the loop.
	maxFramesPerTurn = 256
	// idleBufferBytes is the largest input buffer that an idle connection keeps.
	idleBufferBytes = 4 << 10
	// A frame above largeFrameBytes on an accepted connection counts against the input budget,
	// and must advance by largeFrameBytes within limits.stalledCheckCount input checks.
	largeFrameBytes = 128 << 10
)

// ErrInputStalled closes a connection that holds input budget and sends too slowly.
var ErrInputStalled = errors.New("large frame stalled")

// frameSource is the state of a connection's reader goroutine.
type frameSource struct {
	conn   *conn
	buffer wire.FrameBuffer
	frame  []byte // the next frame to deliver, or nil
	err    error  // ends the input once frame is nil

	isClosed, isPaused bool // of conn, as of the last turn
	hasDeadline        bool
	chargedBytes       int // held in the loop's inputBudget
	progressBytes      int // of the large frame, when stalledChecks was last reset
	stalledChecks      int
}

// readFrames is the reader goroutine.
func (c *conn) readFrames() {
	source := &frameSource{conn: c}
	deliverFrames := source.deliverFrames
	for !source.isClosed {
		if source.frame == nil && !source.readFrame() {
			break
		}
		if !c.loop.runTurn(deliverFrames) {
			break
		}
		if source.isPaused {
			<-c.resume
		} else if source.frame != nil {
			runtime.Gosched() // on a single processor, other readers run only if this one yields
		}
	}
	err := source.err
	source.releaseBudget()
	source.buffer, source.frame = wire.FrameBuffer{}, nil
	if err == nil {
		_ = c.socket.stream.SetReadDeadline(time.Time{})
		_, _ = io.Copy(io.Discard, c.socket.stream) // until the peer closes or the linger timer expires
	}
	c.loop.runTurn(func() {
		c.isInputDone = true
		c.scheduleFlush()
		if err != nil && !c.isReleased {
			c.reportClose(err)
		}
	})
}

// deliverFrames runs on the loop.
func (s *frameSource) deliverFrames() {
	c := s.conn
	c.isPaused = false
	for range maxFramesPerTurn {
		if s.frame == nil || c.isClosed {
			break
		}
		if c.isAccepted && c.outputBytes > c.loop.limits.pauseBytes {
			c.isPaused = true
			break
		}
		c.handler.HandleFrame(s.frame)
		s.parseFrame()
	}
	s.isClosed, s.isPaused = c.isClosed, c.isPaused
}

func (s *frameSource) parseFrame() {
	var err error
	if s.frame, err = s.buffer.NextFrame(); err != nil {
		s.err = err
	}
}

// readFrame blocks until s.frame is set, and returns false if the input ends first.
func (s *frameSource) readFrame() bool {
	s.releaseBudget()
	for s.frame == nil && s.err == nil {
		received, total := s.buffer.IncompleteBytes()
		if s.conn.isAccepted && total > largeFrameBytes {
			s.conn.loop.inputBudget.charge(s, min(total, 2*received))
		}
		space := s.buffer.Reserve()
		if !s.hasDeadline && (s.chargedBytes > 0 || received+len(space) > idleBufferBytes) {
			s.hasDeadline = true
			// This fails only on a closed socket, and then the read fails too.
			_ = s.conn.socket.stream.SetReadDeadline(time.Now().Add(s.conn.loop.limits.inputCheckInterval))
		}
		byteCount, err := s.conn.socket.reader.Read(space)
		s.buffer.Advance(byteCount)
		if errors.Is(err, os.ErrDeadlineExceeded) {
			err = s.checkInput()
		}
		s.err = err
		s.parseFrame()
	}
	return s.frame != nil
}

// checkInput releases an unused buffer, or checks that a large frame is advancing.
func (s *frameSource) checkInput() error {
	s.hasDeadline = false
	received, total := s.buffer.IncompleteBytes()
	switch {
	case received == 0:
		s.buffer = wire.FrameBuffer{}
	case s.chargedBytes == 0:
	case received-s.progressBytes >= largeFrameBytes:
		s.progressBytes, s.stalledChecks = received, 0
	default:
		limits := &s.conn.loop.limits
		if s.stalledChecks++; s.stalledChecks >= limits.stalledCheckCount {
			return fmt.Errorf("%w at %d of %d bytes: expected %d more within %v", ErrInputStalled,
				received, total, largeFrameBytes, time.Duration(limits.stalledCheckCount)*limits.inputCheckInterval)
		}
	}
	return s.conn.socket.stream.SetReadDeadline(time.Time{})
}

func (s *frameSource) releaseBudget() {
	if s.chargedBytes > 0 {
		s.conn.loop.inputBudget.release(s)
		s.progressBytes, s.stalledChecks = 0, 0
	}
}

// inputBudget bounds the buffers of incomplete large frames on a loop's accepted connections.
//
// Readers are charged as their bytes arrive, so a length prefix alone reserves nothing.
// They could then all wait with half a frame each, so one at a time may exceed the limit
// to finish its frame. usedBytes is at most limitBytes plus one frame.
type inputBudget struct {
	limitBytes int

	mutex      sync.Mutex
	released   *sync.Cond
	usedBytes  int
	overdrawer *frameSource
}

func newInputBudget(limitBytes int) *inputBudget {
	b := &inputBudget{limitBytes: limitBytes}
	b.released = sync.NewCond(&b.mutex)
	return b
}

// charge raises source.chargedBytes to totalBytes, and blocks while that is not allowed.
func (b *inputBudget) charge(source *frameSource, totalBytes int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	addedBytes := totalBytes - source.chargedBytes
	for b.overdrawer != source && b.usedBytes+addedBytes > b.limitBytes {
		if b.overdrawer == nil {
			b.overdrawer = source
		} else {
			b.released.Wait()
		}
	}
	b.usedBytes += addedBytes
	source.chargedBytes = totalBytes
}

func (b *inputBudget) release(source *frameSource) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.usedBytes -= source.chargedBytes
	source.chargedBytes = 0
	if b.overdrawer == source {
		b.overdrawer = nil
	}
	b.released.Broadcast()
}
