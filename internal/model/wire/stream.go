package wire

import (
	"bufio"
	"io"
)

// streamBufferBytes is the size of the writes that combine small fields.
const streamBufferBytes = 64 << 10

// streamData writes the fields that are encoded so far, and then data. The writer keeps its first error.
func (c *Codec) streamData(data []byte) {
	_, _ = c.sink.Write(c.buffer)
	_, _ = c.sink.Write(data)
	c.buffer = c.buffer[:0]
}

// streamLayout writes prefix and the encoding of value to sink. It copies no byte slice of value.
func streamLayout(sink io.Writer, prefix []byte, value Layout) {
	c := Codec{buffer: prefix, sink: sink}
	value.Code(&c)
	c.streamData(nil)
}

type byteCounter int

func (c *byteCounter) Write(data []byte) (int, error) {
	*c += byteCounter(len(data))
	return len(data), nil
}

// streamedCommit encodes like a Commit whose Body is the encoding of body, which has bodyBytes bytes.
type streamedCommit struct {
	request   *Commit
	body      *CommitBody
	bodyBytes uint64
}

func (m *streamedCommit) Code(c *Codec) {
	c.Duration(&m.request.Timeout)
	c.Uint64(&m.bodyBytes)
	m.body.Code(c)
	c.Uint64(&m.request.MaxIndexAge)
}

// WriteCommit writes the length prefix and the frame of request, with the encoding of body
// in place of request.Body. Its memory does not depend on the size of body.
func WriteCommit(destination io.Writer, id uint64, request *Commit, body *CommitBody) error {
	var bodyBytes, frameBytes byteCounter
	streamLayout(&bodyBytes, nil, body)
	message, header := &streamedCommit{request, body, uint64(bodyBytes)}, appendFrameHeader(nil, id, request)
	streamLayout(&frameBytes, nil, message)
	writer := bufio.NewWriterSize(destination, streamBufferBytes)
	streamLayout(writer, append(AppendLength(nil, len(header)+int(frameBytes)), header...), message)
	return writer.Flush()
}
