package client

import (
	"context"
	"errors"
	"io"
	"os"
	"slices"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"holloway.example/rootcast/internal/client/clientcore"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/prefetch"
	"holloway.example/rootcast/internal/platform/rawio"
)

const (
	// maxLinkOutputBytes bounds the unwritten requests of a link. One request may pass it.
	maxLinkOutputBytes = 4 << 20
	// replyGroupSize is the number of replies whose cache misses overlap.
	replyGroupSize = 16
	// linkDialInterval is the least time between the dials of one link.
	linkDialInterval = 100 * time.Millisecond
)

// link is a Pipeline's own connection to an endpoint. Its descriptor is not in
// Go's network poller, which would wake a thread for each reply.
type link struct {
	client   *Client
	endpoint *endpoint
	// nextDial is the earliest start of another dial, once isDialing is false.
	nextDial   time.Time
	isDialing  bool
	cancelDial context.CancelFunc

	// connection is nil unless the link is open. It holds the broker's store and log index, and its own socket is closed.
	connection *clientcore.Connection
	descriptor uintptr
	isActive   bool // it is in Pipeline.activeLinks
	// silenceCount is the endpoint's when the link was opened.
	silenceCount uint64
	// isAwaitingInput is set by a request and cleared by input, so it outlasts an abandoned attempt.
	isAwaitingInput bool
	// failure is why Poll must close the link.
	failure error
	// pending[index] has the ID lastRetiredID+1+index, and is nil once its attempt has ended.
	pending []*pipelinedCall
	// No byte of a request with an ID above lastWrittenID was written.
	lastRetiredID, lastWrittenID uint64
	output                       []byte
	input                        wire.FrameBuffer
}

// getLink returns the link to the client's preferred endpoint, or nil if it cannot take a request now.
func (p *Pipeline) getLink(client *Client) *link {
	endpoint := client.endpoints[client.core.PreferredIndex.Load()]
	found := p.links[endpoint]
	switch {
	case client.lifetime.Err() != nil:
		return nil
	case found == nil:
		found = &link{client: client, endpoint: endpoint}
		p.links[endpoint] = found
	case found.connection != nil && len(found.output) < maxLinkOutputBytes:
		return found
	}
	if found.connection == nil && !found.isDialing && time.Now().After(found.nextDial) {
		p.dialLink(found)
	}
	return nil
}

// getSessionLink is getLink for a call of session with token, which may be zero.
func (p *Pipeline) getSessionLink(session *Session, token Token) *link {
	found := p.getLink(session.client)
	if found != nil && session.core.CheckConnection(found.connection, token) != nil {
		// A broker closes its connections when its store changes. Poll notices that only on an active link.
		p.activateLink(found)
		return nil
	}
	return found
}

// dialLink drops a dial's error. The blocking calls, which serve meanwhile, report their own.
func (p *Pipeline) dialLink(l *link) {
	ctx, cancel := context.WithCancel(l.client.lifetime)
	l.isDialing, l.nextDial, l.cancelDial = true, time.Now().Add(linkDialInterval), cancel
	p.runInBackground(func() func() {
		defer cancel()
		connection, err := l.endpoint.openConnection(ctx)
		var descriptor int
		if err == nil {
			descriptor, err = connection.detachDescriptor()
		}
		return func() {
			l.isDialing = false
			if err == nil {
				l.connection, l.descriptor, l.silenceCount = &connection.Connection, uintptr(descriptor), l.endpoint.silenceCount.Load()
			}
		}
	})
}

// detachDescriptor closes an unused connection, and returns a non-blocking duplicate of its descriptor.
func (c *connection) detachDescriptor() (duplicate int, err error) {
	defer c.Close(ErrClosed)
	controlErr := c.output.rawSocket.Control(func(descriptor uintptr) {
		duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	})
	return duplicate, errors.Join(err, controlErr)
}

// updateLogIndex reports whether the link has a recent log index, or could take one from the client's own connection.
func (l *link) updateLogIndex(now time.Time) bool {
	if l.connection.HasRecentLogIndex(now) {
		return true
	}
	if shared := l.endpoint.current.Load(); shared != nil {
		l.connection.CopyLogIndex(&shared.Connection)
	}
	return l.connection.HasRecentLogIndex(now)
}

func (l *link) getLastID() uint64 { return l.lastRetiredID + uint64(len(l.pending)) }

// retireEndedCalls shortens pending. The oldest attempt ends by its timeout, which bounds the length.
func (l *link) retireEndedCalls() {
	count := slices.IndexFunc(l.pending, func(call *pipelinedCall) bool { return call != nil })
	if count < 0 {
		count = len(l.pending)
	}
	if 2*count >= len(l.pending) {
		l.pending, l.lastRetiredID = slices.Delete(l.pending, 0, count), l.lastRetiredID+uint64(count)
	}
}

func (p *Pipeline) activateLink(l *link) {
	if !l.isActive {
		l.isActive, p.activeLinks = true, append(p.activeLinks, l)
	}
}

// failLink makes the next pruneActiveLinks close l, if it is open.
func (p *Pipeline) failLink(l *link, cause error) {
	if l.connection != nil {
		l.failure = cause
		p.activateLink(l)
	}
}

func (p *Pipeline) queueCall(l *link, call *pipelinedCall, request wire.Request, now time.Time) {
	p.activateLink(l)
	l.pending, l.isAwaitingInput = append(l.pending, call), true
	l.output = appendRequest(l.output, &p.codec, l.getLastID(), request)
	call.overdueTime = now.Add(request.GetTimeout() + watchdogInterval)
}

// writeOutput makes at most one write.
func (l *link) writeOutput() {
	if len(l.output) == 0 || l.failure != nil {
		return
	}
	switch byteCount, errno := rawio.Send(l.descriptor, l.output); {
	case errno == syscall.EAGAIN:
	case errno != 0:
		l.failure = os.NewSyscallError("write", errno)
	case byteCount == len(l.output) && cap(l.output) <= maxIdleBufferBytes:
		l.output, l.lastWrittenID = l.output[:0], l.getLastID()
	default:
		l.output, l.lastWrittenID = l.output[byteCount:], l.getLastID()
	}
}

// receiveReplies finishes the attempts whose replies have arrived. An error ends the link.
func (p *Pipeline) receiveReplies(l *link) error {
	defer l.retireEndedCalls()
	for {
		space := l.input.Reserve()
		byteCount, errno := rawio.Receive(l.descriptor, space)
		switch {
		case errno == syscall.EAGAIN:
			return nil
		case errno != 0:
			return os.NewSyscallError("read", errno)
		case byteCount == 0:
			return io.EOF
		}
		l.input.Advance(byteCount)
		l.isAwaitingInput = false
		if err := p.handleFrames(l); err != nil || byteCount < len(space) {
			return err
		}
	}
}

// handleFrames handles the replies in groups, because calls in flight and their sessions rarely stay in the CPU cache.
func (p *Pipeline) handleFrames(l *link) error {
	var group [replyGroupSize]replyFrame
	for {
		replies, endErr := l.takeReplies(group[:0])
		l.prefetchCalls(replies)
		for index := range replies {
			reply := &replies[index]
			call := l.findCall(reply.id)
			if call == nil {
				continue // abandoned
			}
			err := clientcore.DecodeReply(&p.codec, reply.messageType, reply.body, p.getReplyBuffer(call))
			if errors.Is(err, wire.ErrMalformed) {
				return err
			}
			l.pending[reply.id-l.lastRetiredID-1] = nil
			p.finishAttempt(call, l.connection, err)
		}
		if endErr != nil || len(replies) < len(group) {
			return endErr
		}
	}
}

// takeReplies fills the capacity of replies with buffered frames. An error follows them.
func (l *link) takeReplies(replies []replyFrame) ([]replyFrame, error) {
	for len(replies) < cap(replies) {
		frame, err := l.input.NextFrame()
		if frame == nil {
			return replies, err
		}
		reply, err := splitReply(frame)
		if err != nil {
			return replies, err
		}
		replies = append(replies, reply)
	}
	return replies, nil
}

// findCall returns nil unless the attempt with id is pending.
func (l *link) findCall(id uint64) *pipelinedCall {
	// The index wraps around for a retired ID.
	if index := id - l.lastRetiredID - 1; index < uint64(len(l.pending)) {
		return l.pending[index]
	}
	return nil
}

func (l *link) prefetchCalls(replies []replyFrame) {
	addresses := make([]prefetch.Address, 0, 2*replyGroupSize)
	for index := range replies {
		if call := l.findCall(replies[index].id); call != nil {
			addresses = append(addresses, prefetch.Locate(call, 0))
		}
	}
	prefetch.Each(addresses, int(unsafe.Sizeof(pipelinedCall{}))/prefetch.LineBytes+1)
	addresses = addresses[:0]
	for index := range replies {
		if call := l.findCall(replies[index].id); call != nil && len(call.keys) > 0 {
			addresses = append(addresses, prefetch.Locate(call.session, 0), prefetch.Locate(&call.keys[0], 0))
		}
	}
	prefetch.EachForWrite(addresses)
}

// sweepLinks abandons the attempts that are overdue or whose context has ended, and closes the links of closed clients and silent brokers.
func (p *Pipeline) sweepLinks(now time.Time) {
	for endpoint, l := range p.links {
		switch {
		case l.client.lifetime.Err() != nil && !l.isDialing:
			p.failLink(l, ErrClosed)
			delete(p.links, endpoint)
		case l.silenceCount != endpoint.silenceCount.Load():
			p.failLink(l, errBrokerSilent)
		case l.isAwaitingInput || len(l.pending) > 0:
			endpoint.requestLivenessCheck()
		}
		for index, call := range l.pending {
			if call == nil {
				continue
			}
			cause := call.ctx.Err()
			if cause == nil && now.After(call.overdueTime) {
				cause = errReplyOverdue
			}
			if cause != nil {
				l.pending[index] = nil
				p.finishAttempt(call, l.connection, l.connection.NewNoReplyError(cause))
			}
		}
		l.retireEndedCalls()
	}
	p.pruneActiveLinks()
}

// pruneActiveLinks removes idle links. It closes failed ones, and continues their calls as blocking ones.
func (p *Pipeline) pruneActiveLinks() {
	p.activeLinks = slices.DeleteFunc(p.activeLinks, func(l *link) bool {
		if l.failure == nil {
			l.isActive = len(l.pending)+len(l.output) > 0
			return !l.isActive
		}
		failed := *l
		*l = link{client: l.client, endpoint: l.endpoint, nextDial: l.nextDial, cancelDial: l.cancelDial}
		_ = unix.Close(int(failed.descriptor))
		for index, call := range failed.pending {
			if call == nil {
				continue
			}
			err := failed.connection.NewNoReplyError(failed.failure)
			if failed.lastRetiredID+uint64(index) >= failed.lastWrittenID {
				err = kv.Errorf(kv.CodeUnavailable, "the connection to endpoint %q was closed", l.endpoint.path)
			}
			p.finishAttempt(call, failed.connection, err)
		}
		return true
	})
}
