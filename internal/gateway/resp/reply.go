package resp

import (
	"net"
	"strconv"
	"strings"
	"unicode"

	"holloway.example/rootcast/internal/model/kv"
)

// minSharedValueBytes is the size from which a segment costs less than a copy.
const minSharedValueBytes = 512

// reply encodes replies. Users' bytes are sent only as bulk strings, or quoted in errors.
type reply struct {
	// segments precede buffer. They are the values that appendSharedValue did not copy, and the bytes between them.
	segments net.Buffers
	buffer   []byte
	isRESP3  bool
}

func (r *reply) appendHeader(marker byte, number int64) {
	r.buffer = append(strconv.AppendInt(append(r.buffer, marker), number, 10), '\r', '\n')
}

// appendStatus takes only constants.
func (r *reply) appendStatus(status string) {
	r.buffer = append(append(append(r.buffer, '+'), status...), '\r', '\n')
}

func (r *reply) appendInteger(number int64) { r.appendHeader(':', number) }

func (r *reply) appendArrayHeader(count int) { r.appendHeader('*', int64(count)) }

func (r *reply) appendMapHeader(pairCount int) {
	if r.isRESP3 {
		r.appendHeader('%', int64(pairCount))
	} else {
		r.appendArrayHeader(2 * pairCount)
	}
}

func (r *reply) appendBulk(value []byte) {
	r.appendHeader('$', int64(len(value)))
	r.buffer = append(append(r.buffer, value...), '\r', '\n')
}

func (r *reply) appendString(value string) { r.appendBulk([]byte(value)) }

// appendVerbatim appends text for people to read, which RESP3 marks as such.
func (r *reply) appendVerbatim(text string) {
	if !r.isRESP3 {
		r.appendString(text)
		return
	}
	text = "txt:" + text
	r.appendHeader('=', int64(len(text)))
	r.buffer = append(append(r.buffer, text...), '\r', '\n')
}

// appendNull appends a null, which in RESP2 has the marker of the type that it replaces.
func (r *reply) appendNull(marker byte) {
	if r.isRESP3 {
		r.buffer = append(r.buffer, "_\r\n"...)
	} else {
		r.appendHeader(marker, -1)
	}
}

// appendValue appends value, or a null for an absent key.
func (r *reply) appendValue(value []byte, exists bool) {
	if exists {
		r.appendBulk(value)
	} else {
		r.appendNull('$')
	}
}

// appendSharedValue is appendValue for a value that never changes, so never one in a workspace: it may be written after the command has ended.
func (r *reply) appendSharedValue(value []byte, exists bool) {
	if len(value) < minSharedValueBytes {
		r.appendValue(value, exists)
		return
	}
	r.appendHeader('$', int64(len(value)))
	r.segments = append(r.segments, r.buffer, value)
	r.buffer = append(r.buffer[len(r.buffer):], '\r', '\n')
}

// redisError is an error with a prefix that Redis defines.
type redisError struct{ prefix, message string }

func (e *redisError) Error() string { return e.message }

var errorPrefixes = map[kv.Code]string{
	kv.CodeNotFresh:         "TRYAGAIN",
	kv.CodeUnavailable:      "TRYAGAIN",
	kv.CodeOverloaded:       "TRYAGAIN",
	kv.CodeOutcomeUnknown:   "OUTCOMEUNKNOWN",
	kv.CodeWrongStore:       "WRONGSTORE",
	kv.CodeSnapshotExpired:  "SNAPSHOTEXPIRED",
	kv.CodeBarrierAborted:   "BARRIERABORTED",
	kv.CodeQuotaExceeded:    "OOM",
	kv.CodePermissionDenied: "NOPERM",
}

func (r *reply) appendError(err error) {
	prefix, isKnown := errorPrefixes[kv.CodeOf(err)]
	if prefixed, ok := err.(*redisError); ok { //nolint:errorlint // it is never wrapped.
		prefix = prefixed.prefix
	} else if !isKnown {
		prefix = "ERR"
	}
	// A line break would start a second reply.
	message := strings.Map(func(character rune) rune {
		if unicode.IsControl(character) {
			return ' '
		}
		return character
	}, err.Error())
	r.buffer = append(r.buffer, "-"+prefix+" "+message+"\r\n"...)
}
