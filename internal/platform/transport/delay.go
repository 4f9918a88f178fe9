package transport

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"holloway.example/rootcast/internal/platform/event"
)

const (
	maxDelay = time.Hour
	// maxDelayedBytes bounds the queue of a DelayedHandler, counting delayedFrameOverhead for each frame.
	maxDelayedBytes      = 256 << 20
	delayedFrameOverhead = 64
)

// Delay is an injected latency: Base plus a uniform random part of up to Jitter.
// The zero value is no delay. A *Delay is a pflag.Value.
type Delay struct{ Base, Jitter time.Duration }

// Set parses "200ms" or "200ms+50ms".
func (d *Delay) Set(text string) error {
	baseText, jitterText, hasJitter := strings.Cut(text, "+")
	if !hasJitter {
		jitterText = "0"
	}
	base, baseErr := time.ParseDuration(baseText)
	jitter, jitterErr := time.ParseDuration(jitterText)
	if baseErr != nil || jitterErr != nil || min(base, jitter) < 0 || max(base, jitter) > maxDelay {
		return fmt.Errorf("invalid delay %q: expected BASE or BASE+JITTER, each from 0 to %v, such as 200ms+50ms", text, maxDelay)
	}
	*d = Delay{Base: base, Jitter: jitter}
	return nil
}

// String returns the form that Set parses.
func (d Delay) String() string {
	if d.Jitter == 0 {
		return d.Base.String()
	}
	return d.Base.String() + "+" + d.Jitter.String()
}

// Type names the value in flag help.
func (Delay) Type() string { return "delay" }

// Sample draws one latency.
func (d Delay) Sample(random *rand.Rand) time.Duration {
	if d.Jitter == 0 {
		return d.Base
	}
	return d.Base + time.Duration(random.Int64N(int64(d.Jitter)+1))
}

// DelayedHandler passes a connection's events to another handler after a delay, in
// order and without limiting throughput. With a zero Delay it calls the handler directly.
//
// If the queue passes maxDelayedBytes, the handler gets HandleClose while the
// connection is still open, so a handler behind a delay closes its connection in HandleClose.
type DelayedHandler struct {
	loop        event.Loop
	delay       Delay
	random      *rand.Rand
	handler     event.Handler
	timer       event.Timer // set for queue[0].due whenever queue is not empty
	queue       []delayedEvent
	queuedBytes int
	isStopped   bool
}

type delayedEvent struct {
	due   time.Duration
	frame []byte // nil for the close event
	err   error
}

// NewDelayedHandler wraps handler. Call it, and the result's methods, on loop.
func NewDelayedHandler(loop event.Loop, delay Delay, random *rand.Rand, handler event.Handler) *DelayedHandler {
	h := &DelayedHandler{loop: loop, delay: delay, random: random, handler: handler}
	h.timer = loop.NewTimer(h.deliverDue)
	return h
}

// HandleFrame queues a copy of frame.
func (h *DelayedHandler) HandleFrame(frame []byte) {
	switch {
	case h.isStopped:
	case h.delay == Delay{}:
		h.handler.HandleFrame(frame)
	case h.queuedBytes > maxDelayedBytes:
		h.Stop()
		h.handler.HandleClose(fmt.Errorf("delay %v queued more than %d bytes", h.delay, maxDelayedBytes))
	default:
		h.enqueue(delayedEvent{frame: bytes.Clone(frame)})
	}
}

// HandlePartialFrame implements event.PartialFrameHandler, without a delay.
func (h *DelayedHandler) HandlePartialFrame(byteCount, missingBytes int) {
	if handler, isObserver := h.handler.(event.PartialFrameHandler); isObserver && !h.isStopped {
		handler.HandlePartialFrame(byteCount, missingBytes)
	}
}

// HandleClose queues the close event behind the frames.
func (h *DelayedHandler) HandleClose(err error) {
	switch {
	case h.isStopped:
	case h.delay == Delay{}:
		h.handler.HandleClose(err)
	default:
		h.enqueue(delayedEvent{err: err})
	}
}

// Stop drops the queued events. The wrapped handler receives no further call.
func (h *DelayedHandler) Stop() {
	h.isStopped, h.queue, h.queuedBytes = true, nil, 0
	h.timer.Stop()
}

func (h *DelayedHandler) enqueue(delayed delayedEvent) {
	latency := h.delay.Sample(h.random)
	delayed.due = h.loop.Now() + latency
	h.queue = append(h.queue, delayed)
	h.queuedBytes += len(delayed.frame) + delayedFrameOverhead
	if len(h.queue) == 1 {
		h.timer.Reset(latency)
	}
}

func (h *DelayedHandler) deliverDue() {
	now := h.loop.Now()
	for len(h.queue) > 0 && h.queue[0].due <= now {
		delayed := h.queue[0]
		h.queue[0] = delayedEvent{}
		h.queue = h.queue[1:]
		h.queuedBytes -= len(delayed.frame) + delayedFrameOverhead
		if delayed.frame == nil {
			h.handler.HandleClose(delayed.err)
		} else {
			h.handler.HandleFrame(delayed.frame)
		}
	}
	if len(h.queue) > 0 {
		h.timer.Reset(h.queue[0].due - now)
	}
}
