package resp

import (
	"bytes"
	"net"
	"slices"
)

const (
	// redis.asyncio and node-redis delay a command only behind at least minInterruptedWriteBytes, the smallest high-water mark of a Node.js socket.
	minInterruptedWriteBytes = 16 << 10
	// An event loop reads a short input once in each iteration, and then sends if the socket was writable. It may have polled before the socket
	// was empty for its first read. So it has sent any delayed commands, or minInterruptedWriteBytes of them, before its read number requiredProbeCount.
	requiredProbeCount = 3
	// maxWithheldBytes fits the refusals of about 15,000 tasks. Past it, a task's retry can restart the probes.
	maxWithheldBytes = 1 << 20
	// maxUnreservedWithheldBytes is part of connectionBytes.
	maxUnreservedWithheldBytes = 512
)

// withheldReplies makes the pipelineGuard exact for a client that reads while it sends, and cannot take the end line.
//
// After a write that may have been interrupted, the replies of a failed pipeline are withheld, which also keeps tasks from retrying.
// A probe is one byte of them, written once the client has read all output and the socket has no input. They are released
// when the client has read requiredProbeCount probes without another such write.
type withheldReplies struct {
	isActive    bool
	probeCount  int
	data        []byte // precedes the output's reply
	reservation reservation
}

// restartProbes follows each read of a failed pipeline.
func (c *connection) restartProbes() {
	if w := &c.output.withheld; c.burst.byteCount >= minInterruptedWriteBytes {
		w.isActive, w.probeCount, c.burst.byteCount = true, 0, 0
	}
}

// probeClient follows the replies to a read's commands. It ensures an event at which to continue.
func (c *connection) probeClient() {
	s, w := c.socket, &c.output.withheld
	s.setResumeOnRead(true)
	if !s.isOutputRead() || s.hasUnreadInput() || c.hasPartialCommand() {
		return
	}
	if w.probeCount < requiredProbeCount && len(w.data) > 1 {
		byteCount := s.tryWrite(w.data[:1])
		w.data, w.probeCount = w.data[byteCount:], w.probeCount+byteCount
		return
	}
	s.setResumeOnRead(false)
	if c.state == stateEnded {
		c.writeFinalReply()
		return
	}
	w.isActive, c.burst.byteCount = false, 0
	c.output.flush()
}

func (c *connection) isFinalReplyWithheld() bool {
	return c.state == stateEnded && c.output.withheld.isActive
}

// withholdFinalReply moves the output's buffer to withheld, and discards all later replies.
func (c *connection) withholdFinalReply() {
	o, w := &c.output, &c.output.withheld
	w.data, o.buffer, o.discardsReplies = bytes.Clone(o.buffer), o.buffer[:0], true
	w.isActive, w.probeCount, c.burst.byteCount = true, 0, 0
	o.reservation.release()
	if !w.reservation.tryGrowTo(len(w.data)) {
		w.shortenFinalReply()
	}
}

// shortenFinalReply frees the reservation, and keeps only the first refusal and the end line. Each of them is one line.
func (w *withheldReplies) shortenFinalReply() {
	lastLineIndex := bytes.LastIndexByte(w.data[:len(w.data)-1], '\n') + 1
	w.data = slices.Concat(w.data[:bytes.IndexByte(w.data[:lastLineIndex], '\n')+1], w.data[lastLineIndex:])
	w.reservation.release()
}

// withholdReply precedes a flush. It moves the reply to withheld, or else moves withheld before the reply.
func (o *output) withholdReply() {
	w := &o.withheld
	if o.discardsReplies {
		return
	}
	if !w.isActive {
		o.restoreWithheld(0)
		return
	}
	totalBytes := len(w.data) + countBytes(o.segments) + len(o.buffer)
	// append can double the capacity.
	if totalBytes > maxWithheldBytes || totalBytes > maxUnreservedWithheldBytes && !w.reservation.tryGrowTo(2*totalBytes) {
		o.restoreWithheld(requiredProbeCount)
		return
	}
	for _, segment := range append(o.segments, o.buffer) {
		w.data = append(w.data, segment...)
	}
	o.segments, o.buffer = nil, o.buffer[:0]
}

// restoreWithheld moves withheld and its reservation to the start of the reply, and then withholds the reply's last keptBytes.
func (o *output) restoreWithheld(keptBytes int) {
	w := &o.withheld
	if len(w.data) == 0 && keptBytes == 0 {
		return
	}
	o.segments, o.buffer, w.data = slices.Concat(net.Buffers{w.data}, o.segments, net.Buffers{o.buffer}), nil, nil
	o.reservation.byteCount += w.reservation.takeBytes()
	for index, segment := range slices.Backward(o.segments) {
		end := max(len(segment)-(keptBytes-len(w.data)), 0)
		o.segments[index], w.data = segment[:end], slices.Concat(segment[end:], w.data)
	}
	o.segments = slices.DeleteFunc(o.segments, func(segment []byte) bool { return len(segment) == 0 })
}

// flushWithheld writes all replies but their last keptBytes. With 0, another reply must follow.
func (o *output) flushWithheld(keptBytes int) {
	o.restoreWithheld(keptBytes)
	o.writeReply()
}
