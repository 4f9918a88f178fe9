package transport

import "bytes"

// readAhead is the turn of a connection that delivers no frames. A local client may write all its requests before it reads,
// so while its output pauses it, it may buffer as many bytes of input. That at most doubles the memory of a slow reader.
// The bytes are outside the input budget, which they would otherwise keep from other clients.
func (c *conn) readAhead() (needsTurn bool) {
	s := c.socket
	freeBytes := c.outputBytes - s.readAheadBytes
	if !c.input.isPaused || s.tls != nil || freeBytes <= 0 {
		return false
	}
	buffer := c.loop.readBuffer[:min(freeBytes, len(c.loop.readBuffer))]
	byteCount, err := s.readKernel(buffer)
	if err != nil {
		s.isReadable = s.hasHangup // The read after the pause finds the end of the input again.
		return false
	}
	// A client that writes few bytes at a time must not get a chunk for each write.
	if last := len(s.readAhead) - 1; last >= 0 && len(s.readAhead[last]) < unbudgetedBytes {
		s.readAhead[last] = append(s.readAhead[last], buffer[:byteCount]...)
	} else {
		s.readAhead = append(s.readAhead, bytes.Clone(buffer[:byteCount]))
	}
	s.readAheadBytes += byteCount
	c.countReadAhead()
	c.loop.enforceBufferLimit()
	return s.isReadable && !c.isClosed
}

func (c *conn) countReadAhead() {
	c.loop.heldBytes += c.socket.readAheadBytes - c.input.readAheadBytes
	c.input.readAheadBytes = c.socket.readAheadBytes
}

func (s *socket) takeReadAhead(buffer []byte) int {
	byteCount := copy(buffer, s.readAhead[0])
	if s.readAhead[0] = s.readAhead[0][byteCount:]; len(s.readAhead[0]) == 0 {
		s.readAhead[0], s.readAhead = nil, s.readAhead[1:]
	}
	s.readAheadBytes -= byteCount
	return byteCount
}
