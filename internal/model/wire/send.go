package wire

import "holloway.example/rootcast/internal/platform/event"

// SendFrame sends the frame of message on conn. It encodes into buffer, and returns that for reuse.
// A field above event.MaxCopiedFrameBytes is not copied, so nobody may modify it afterwards.
func (c *Codec) SendFrame(conn event.Conn, buffer []byte, id uint64, message Message) (reusable []byte, frameBytes int) {
	*c = Codec{buffer: appendFrameHeader(buffer[:0], id, message), mayShare: true}
	message.Code(c)
	frame, shared, offset := c.buffer, c.shared, c.sharedOffset
	*c = Codec{}
	if shared == nil {
		conn.Send(frame)
	} else {
		conn.SendParts(frame[:offset], shared, frame[offset:])
	}
	return frame, len(frame) + len(shared)
}

// appendData encodes data, by reference if SendFrame can do that.
func (c *Codec) appendData(data []byte) {
	if len(data) > event.MaxCopiedFrameBytes && c.mayShare {
		c.shared, c.sharedOffset, c.mayShare = data, len(c.buffer), false
	} else {
		c.buffer = append(c.buffer, data...)
	}
}
