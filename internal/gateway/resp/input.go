package resp

import (
	"bytes"
	"fmt"
	"slices"

	"holloway.example/rootcast/client"
)

const (
	// maxArgumentCount and maxCommandBytes fit an MSET at the limits of a commit.
	maxArgumentCount = 1 + 2*client.MaxCommitOperations
	maxCommandBytes  = client.MaxCommitBytes + 16*maxArgumentCount
	maxHeaderDigits  = 10
	// maxIdleArguments bounds the capacity that the parser keeps between commands.
	maxIdleArguments = 1024
	// argumentCostBytes covers an argument's slice header, and its share of a step and of an operation.
	argumentCostBytes = 96
	// An argument above maxPackedBytes gets a block of its own, with blockSlackBytes for the next
	// key. Smaller ones share blocks of at most maxSharedBlockBytes.
	maxPackedBytes      = 16 << 10
	blockSlackBytes     = client.MaxKeyBytes + 64
	maxSharedBlockBytes = 128 << 10
)

// input parses commands, which are arrays of bulk strings or inline. Parsing resumes where
// it stopped, so its cost is linear however the stream is split.
//
// A command that does not fit base is spilled to a series of reserved blocks. They
// are never overwritten or grown, so a large value is read in place and exists once.
type input struct {
	// buffer is base, or the last block if isSpilled is set. buffer[start:] is not parsed yet.
	buffer, base []byte
	start        int
	isSpilled    bool
	reservation  reservation

	// Of the current command. argumentCount is 0 until its header is parsed. parsedBytes
	// precede start. awaitedBytes is the encoded size of the argument at start, if it is known.
	argumentCount             int
	parsedBytes, awaitedBytes int
	arguments                 [][]byte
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

// parseCommand returns the next command, whose bytes are valid until ensureFreeSpace, or nil if
// it is incomplete. After an error the stream cannot be resynchronized.
func (in *input) parseCommand() ([][]byte, error) {
	if in.argumentCount == 0 {
		// redis-cli --pipe sends an empty line between commands.
		for in.start < len(in.buffer) && isSpace(in.buffer[in.start]) {
			in.start++
		}
		if in.start < len(in.buffer) && in.buffer[in.start] != '*' {
			return in.parseInlineCommand()
		}
		if err := in.parseArgumentCount(); err != nil || in.argumentCount == 0 {
			return nil, err
		}
	}
	for len(in.arguments) < in.argumentCount {
		data := in.buffer[in.start:]
		length, size, err := parseHeader(data, '$')
		if size == 0 {
			return nil, err
		}
		end := size + length
		switch {
		case in.parsedBytes+end+2 > maxCommandBytes:
			return nil, fmt.Errorf("protocol error: command size in bytes is at least %d, and the limit is %d", in.parsedBytes+end+2, maxCommandBytes)
		case end+2 > len(data):
			in.awaitedBytes = end + 2
			return nil, nil
		case data[end] != '\r' || data[end+1] != '\n':
			return nil, fmt.Errorf("protocol error: expected CRLF after a bulk string of %d bytes, got %q", length, data[end:end+2])
		}
		in.arguments = append(in.arguments, data[size:end:end])
		in.start, in.parsedBytes, in.awaitedBytes = in.start+end+2, in.parsedBytes+end+2, 0
	}
	in.argumentCount, in.parsedBytes = 0, 0
	return in.arguments, nil
}

func (in *input) parseArgumentCount() error {
	count, size, err := parseHeader(in.buffer[in.start:], '*')
	if size > 0 && (count == 0 || count > maxArgumentCount) {
		return fmt.Errorf("protocol error: argument count is %d: expected 1 to %d", count, maxArgumentCount)
	}
	in.argumentCount, in.parsedBytes, in.start, in.arguments = count, size, in.start+size, in.arguments[:0]
	return err
}

// restartCommand makes buffer, which begins with the current command, the input.
func (in *input) restartCommand(buffer []byte) {
	in.buffer, in.start, in.argumentCount, in.parsedBytes, in.awaitedBytes = buffer, 0, 0, 0, 0
}

func (in *input) getFreeSpace() []byte { return in.buffer[len(in.buffer):cap(in.buffer)] }

// ensureFreeSpace moves or spills an incomplete command, so that buffer can take more input. reserve waits until the reservation has totalBytes.
func (in *input) ensureFreeSpace(reserve func(totalBytes int) error) error {
	if in.isSpilled && in.argumentCount == 0 && in.isLastSpilledCommand() {
		in.releaseBlocks() // white space followed the last spilled command
	}
	if !in.isSpilled {
		pending := in.buffer[in.start-in.parsedBytes:]
		if len(pending) < len(in.buffer) {
			in.restartCommand(append(in.base, pending...))
		}
		if cap(in.arguments) > maxIdleArguments && in.argumentCount == 0 {
			in.arguments = nil
		}
		if len(pending) < cap(in.base) {
			return nil
		}
		// The arguments so far must not alias base, which the commands after this one overwrite.
		in.isSpilled, in.arguments = true, nil
		in.restartCommand(slices.Clip(bytes.Clone(pending)))
		if _, err := in.parseCommand(); err != nil {
			return err
		}
	}
	if len(in.getFreeSpace()) > 0 {
		return nil
	}
	return in.addBlock(reserve)
}

func (in *input) addBlock(reserve func(totalBytes int) error) error {
	blockBytes := in.awaitedBytes + blockSlackBytes
	if in.awaitedBytes <= maxPackedBytes {
		blockBytes = min(blockBytes+in.parsedBytes, maxSharedBlockBytes)
	}
	totalBytes := max(in.reservation.byteCount, len(in.buffer)+in.argumentCount*argumentCostBytes) + blockBytes
	if err := reserve(totalBytes); err != nil {
		return err
	}
	in.reservation.account.pool.rebalance(blockBytes)
	in.arguments = slices.Grow(in.arguments, in.argumentCount-len(in.arguments))
	in.buffer, in.start = append(make([]byte, 0, blockBytes), in.buffer[in.start:]...), 0
	return nil
}

// discardAll drops the buffered input, and frees any blocks.
func (in *input) discardAll() {
	in.start = len(in.buffer)
	in.releaseBlocks()
}

// isLastSpilledCommand reports whether the input after the command that was just parsed fits base.
func (in *input) isLastSpilledCommand() bool { return len(in.buffer)-in.start < cap(in.base) }

// releaseBlocks follows each spilled command.
func (in *input) releaseBlocks() {
	in.arguments = nil
	if in.isLastSpilledCommand() {
		in.isSpilled = false
		in.restartCommand(append(in.base, in.buffer[in.start:]...))
		in.reservation.release()
	} else {
		in.reservation.shrinkTo(cap(in.buffer))
	}
}
