package resp

import (
	"bytes"
	"fmt"
)

// discardedCommand is the unread rest of a command whose input got no memory. It is read and
// dropped, because a client resends its whole pipeline after a closed connection.
type discardedCommand struct {
	// refusal is the command's reply. It is nil unless a command is being discarded.
	refusal  error
	isInline bool
	// remainingBytes of the current argument include its CRLF. argumentCount arguments follow it.
	remainingBytes, argumentCount int
}

// skipInput consumes the command's bytes in the buffer of in. It leaves at most an incomplete header or CRLF of the command.
func (d *discardedCommand) skipInput(in *input) (isComplete bool, err error) {
	if d.isInline {
		_, following, isComplete := bytes.Cut(in.buffer[in.start:], []byte("\n"))
		in.start = len(in.buffer) - len(following)
		return isComplete, nil
	}
	for d.remainingBytes > 0 || d.argumentCount > 0 {
		switch data := in.buffer[in.start:]; {
		case d.remainingBytes == 0:
			length, size, err := parseHeader(data, '$')
			if size == 0 {
				return false, err
			}
			in.start, d.remainingBytes, d.argumentCount = in.start+size, length+2, d.argumentCount-1
		case len(data) < d.remainingBytes:
			byteCount := min(len(data), d.remainingBytes-2)
			in.start, d.remainingBytes = in.start+byteCount, d.remainingBytes-byteCount
			return false, nil
		case !bytes.HasSuffix(data[:d.remainingBytes], []byte("\r\n")):
			return false, fmt.Errorf("protocol error: expected CRLF after a bulk string, got %q", data[d.remainingBytes-2:d.remainingBytes])
		default:
			in.start, d.remainingBytes = in.start+d.remainingBytes, 0
		}
	}
	return true, nil
}

// startDiscard frees the memory of the incomplete, spilled command, whose reply will be refusal.
func (c *connection) startDiscard(refusal error) error {
	in := &c.input
	c.discarded = discardedCommand{refusal: refusal, isInline: in.argumentCount == 0, argumentCount: in.argumentCount - len(in.arguments)}
	_, err := c.discarded.skipInput(in)
	in.releaseBlocks()
	return err
}

// parseNextCommand is input.parseCommand, after the end and the reply of any discarded command.
func (c *connection) parseNextCommand() ([][]byte, error) {
	if refusal := c.discarded.refusal; refusal != nil {
		if isComplete, err := c.discarded.skipInput(&c.input); !isComplete {
			return nil, err
		}
		c.discarded, c.timeout.inputWait = discardedCommand{}, 0
		c.refuseCommand(refusal)
	}
	return c.input.parseCommand()
}
