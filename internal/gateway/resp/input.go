package resp

import (
	"context"
	"fmt"
	"io"

	"holloway.example/rootcast/client"
)

const (
	minBufferBytes = 4 << 10
	// standardBufferBytes is the input or output that a connection holds without a reservation.
	standardBufferBytes = 64 << 10
	// maxArgumentCount and maxCommandBytes fit an MSET at the limits of a commit.
	maxArgumentCount = 1 + 2*client.MaxCommitOperations
	maxCommandBytes  = client.MaxCommitBytes + 16*maxArgumentCount
	maxHeaderDigits  = 10
	// maxIdleArguments bounds the capacity that the parser keeps between commands.
	maxIdleArguments = 1024
)

// span locates an argument relative to the start of its command.
type span struct{ start, end int32 }

// input parses commands, which are arrays of bulk strings. Parsing resumes where
// it stopped, so its cost is linear however the stream is split.
type input struct {
	// buffer[start:] is unconsumed, and begins with the current command.
	buffer      []byte
	start       int
	reservation reservation // for a buffer above standardBufferBytes

	// Of the current command. argumentCount is 0 until its header is parsed.
	argumentCount int
	parsedBytes   int
	spans         []span
	arguments     [][]byte
}

// parseHeader parses "<marker><digits>\r\n". size is 0 if data is only the beginning of a header.
func parseHeader(data []byte, marker byte) (number, size int, err error) {
	if len(data) == 0 {
		return 0, 0, nil
	}
	end := 1
	for ; end < len(data) && end <= maxHeaderDigits && data[end]-'0' <= 9; end++ {
		number = 10*number + int(data[end]-'0')
	}
	switch {
	case data[0] != marker:
	case end+2 > len(data):
		return 0, 0, nil
	case end > 1 && data[end] == '\r' && data[end+1] == '\n':
		return number, end + 2, nil
	}
	return 0, 0, fmt.Errorf("protocol error: expected %q, a length and CRLF, got %.32q", marker, data)
}

// parseCommand returns the next command, which is valid until the next call, or nil if
// it is incomplete. After an error the stream cannot be resynchronized.
func (in *input) parseCommand() ([][]byte, error) {
	if in.argumentCount == 0 {
		if err := in.parseArgumentCount(); err != nil || in.argumentCount == 0 {
			return nil, err
		}
	}
	data := in.buffer[in.start:]
	for len(in.spans) < in.argumentCount {
		length, size, err := parseHeader(data[in.parsedBytes:], '$')
		if size == 0 {
			return nil, err
		}
		start := in.parsedBytes + size
		end := start + length
		switch {
		case end+2 > maxCommandBytes:
			return nil, fmt.Errorf("protocol error: command size in bytes is at least %d, and the limit is %d", end+2, maxCommandBytes)
		case end+2 > len(data):
			return nil, nil
		case data[end] != '\r' || data[end+1] != '\n':
			return nil, fmt.Errorf("protocol error: expected CRLF after a bulk string of %d bytes, got %q", length, data[end:end+2])
		}
		in.spans, in.parsedBytes = append(in.spans, span{int32(start), int32(end)}), end+2
	}
	in.arguments = in.arguments[:0]
	for _, argument := range in.spans {
		in.arguments = append(in.arguments, data[argument.start:argument.end:argument.end])
	}
	in.start += in.parsedBytes
	in.argumentCount, in.spans = 0, in.spans[:0]
	return in.arguments, nil
}

func (in *input) parseArgumentCount() error {
	// redis-cli --pipe sends an empty line between commands.
	for in.start < len(in.buffer) && (in.buffer[in.start] == '\r' || in.buffer[in.start] == '\n') {
		in.start++
	}
	count, size, err := parseHeader(in.buffer[in.start:], '*')
	if size > 0 && (count == 0 || count > maxArgumentCount) {
		return fmt.Errorf("protocol error: argument count is %d: expected 1 to %d", count, maxArgumentCount)
	}
	in.argumentCount, in.parsedBytes = count, size
	return err
}

// makeRoom moves an incomplete command to the start of a buffer that has free space.
func (in *input) makeRoom(getContext func() context.Context) error {
	pending, capacity := in.buffer[in.start:], max(cap(in.buffer), minBufferBytes)
	switch {
	case len(pending) == capacity:
		// The excess holds the header that reveals an oversized command.
		capacity = min(2*capacity, maxCommandBytes+minBufferBytes)
		if capacity > standardBufferBytes {
			if err := in.reservation.grow(getContext(), capacity-in.reservation.byteCount); err != nil {
				return err
			}
		}
	case capacity > standardBufferBytes && len(pending) < standardBufferBytes:
		capacity = standardBufferBytes
		in.reservation.release()
	case len(in.buffer) == capacity && capacity < standardBufferBytes:
		capacity *= 2
	}
	if capacity != cap(in.buffer) {
		in.buffer, in.arguments = append(make([]byte, 0, capacity), pending...), nil
	} else if in.start > 0 {
		in.buffer = append(in.buffer[:0], pending...)
	}
	if in.start = 0; len(in.spans) == 0 && cap(in.spans) > maxIdleArguments {
		in.spans, in.arguments = nil, nil
	}
	return nil
}

// readFrom appends one read of source. It must follow makeRoom.
func (in *input) readFrom(source io.Reader) error {
	byteCount, err := source.Read(in.buffer[len(in.buffer):cap(in.buffer)])
	in.buffer = in.buffer[:len(in.buffer)+byteCount]
	return err
}
