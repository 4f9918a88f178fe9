package wire

import (
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"
	"time"
	"unsafe"
)

// ErrMalformed reports bytes that are not the encoding of the expected message.
var ErrMalformed = errors.New("malformed encoding")

// Layout is a value that can be encoded. Code lists its fields once, for both directions.
type Layout interface {
	Code(c *Codec)
}

// Codec encodes or decodes fields. The zero value is ready for use, and reusing
// one avoids an allocation for each message. It is not safe for concurrent use.
//
// Encoding never writes to the value. Decoding overwrites every field, reuses
// the capacity of slices, and makes byte slices alias the input.
type Codec struct {
	buffer     []byte
	isDecoding bool
	hasFailed  bool
	// isImmutable is set if decoded strings may alias buffer.
	isImmutable bool
	// While mayShare is set, SendFrame takes one large field as shared, which belongs at sharedOffset of buffer.
	mayShare     bool
	shared       []byte
	sharedOffset int
	// sink, if set, receives the encoding at each byte slice. See streamLayout.
	sink io.Writer
}

// Append appends the encoding of value to buffer.
func (c *Codec) Append(buffer []byte, value Layout) []byte {
	*c = Codec{buffer: buffer}
	value.Code(c)
	buffer, c.buffer = c.buffer, nil
	return buffer
}

// Parse decodes all of input into value, or returns ErrMalformed.
func (c *Codec) Parse(input []byte, value Layout) error {
	*c = Codec{buffer: input, isDecoding: true}
	return c.decodeAll(value)
}

// ParseImmutable is Parse for an input that never changes. Strings alias it too, so keeping one retains all of input.
func (c *Codec) ParseImmutable(input []byte, value Layout) error {
	*c = Codec{buffer: input, isDecoding: true, isImmutable: true}
	return c.decodeAll(value)
}

func (c *Codec) decodeAll(value Layout) error {
	value.Code(c)
	return c.finishDecoding()
}

func (c *Codec) finishDecoding() error {
	isMalformed := c.hasFailed || len(c.buffer) > 0
	c.buffer = nil
	if isMalformed {
		return ErrMalformed
	}
	return nil
}

// fail makes the remaining fields decode as zero.
func (c *Codec) fail() { c.buffer, c.hasFailed = nil, true }

func (c *Codec) take(size uint64) []byte {
	if size > uint64(len(c.buffer)) {
		c.fail()
		return nil
	}
	taken := c.buffer[:size:size]
	c.buffer = c.buffer[size:]
	return taken
}

// Uint64 codes an unsigned varint.
func (c *Codec) Uint64(value *uint64) {
	if !c.isDecoding {
		c.buffer = binary.AppendUvarint(c.buffer, *value)
		return
	}
	*value = c.takeUvarint()
}

func (c *Codec) takeUvarint() uint64 {
	if buffer := c.buffer; len(buffer) > 1 && buffer[0] < 0x80 {
		c.buffer = buffer[1:]
		return uint64(buffer[0])
	}
	decoded, size := binary.Uvarint(c.buffer)
	if size <= 0 {
		c.fail()
		return 0
	}
	c.buffer = c.buffer[size:]
	return decoded
}

// Uint codes an unsigned integer of any width as a varint.
func Uint[T ~uint8 | ~uint32 | ~uint64](c *Codec, value *T) {
	if !c.isDecoding {
		c.buffer = binary.AppendUvarint(c.buffer, uint64(*value))
		return
	}
	wide := c.takeUvarint()
	*value = T(wide)
	if uint64(*value) != wide {
		c.fail()
	}
}

// Int64 codes a signed integer as a zigzag varint.
func (c *Codec) Int64(value *int64) {
	zigzag := uint64(*value<<1) ^ uint64(*value>>63)
	c.Uint64(&zigzag)
	if c.isDecoding {
		*value = int64(zigzag>>1) ^ -int64(zigzag&1)
	}
}

// Duration codes whole milliseconds, rounded up and clamped to the range of a uint32.
func (c *Codec) Duration(value *time.Duration) {
	clamped := min(max(*value, 0), math.MaxUint32*time.Millisecond)
	milliseconds := uint32((clamped + time.Millisecond - 1) / time.Millisecond)
	Uint(c, &milliseconds)
	if c.isDecoding {
		*value = time.Duration(milliseconds) * time.Millisecond
	}
}

// Bool codes one byte.
func (c *Codec) Bool(value *bool) {
	var number uint8
	if *value {
		number = 1
	}
	Uint(c, &number)
	if c.isDecoding {
		*value = number != 0
	}
}

// Flags codes up to eight flags as the bits of a varint, lowest first. Decoding ignores further bits.
func (c *Codec) Flags(flags ...*bool) {
	var bits uint8
	for index, flag := range flags {
		if *flag {
			bits |= 1 << index
		}
	}
	Uint(c, &bits)
	if c.isDecoding {
		for index, flag := range flags {
			*flag = bits>>index&1 != 0
		}
	}
}

// OptionalUint32 codes a last field that is omitted if it is zero, which earlier releases do not know.
func (c *Codec) OptionalUint32(value *uint32) {
	if c.isDecoding {
		*value = 0
	}
	if c.isDecoding && len(c.buffer) > 0 || *value != 0 {
		Uint(c, value)
		if *value == 0 {
			c.fail()
		}
	}
}

// OptionalLogTime codes a last field, in nanoseconds, that is omitted if it is zero.
func (c *Codec) OptionalLogTime(value *time.Duration) {
	if c.isDecoding {
		*value = 0
	}
	if c.HasTrailer(*value != 0) {
		c.Int64((*int64)(value))
		if *value == 0 {
			c.fail()
		}
	}
}

// HasTrailer reports whether to code last fields that are omitted unless isSet, which earlier releases do not know.
func (c *Codec) HasTrailer(isSet bool) bool {
	if c.isDecoding {
		return len(c.buffer) > 0
	}
	return isSet
}

// Array codes exactly len(value) bytes.
func (c *Codec) Array(value []byte) {
	if c.isDecoding {
		copy(value, c.take(uint64(len(value))))
	} else {
		c.buffer = append(c.buffer, value...)
	}
}

// Bytes codes a length and that many bytes.
func (c *Codec) Bytes(value *[]byte) {
	switch {
	case c.isDecoding:
		*value = c.take(c.takeUvarint())
	case c.sink == nil:
		c.buffer = append(binary.AppendUvarint(c.buffer, uint64(len(*value))), *value...)
	default:
		c.buffer = binary.AppendUvarint(c.buffer, uint64(len(*value)))
		c.streamData(*value)
	}
}

// String codes a length and that many bytes. Parse copies them.
func (c *Codec) String(value *string) {
	size := uint64(len(*value))
	c.Uint64(&size)
	switch {
	case c.isImmutable:
		taken := c.take(size)
		*value = unsafe.String(unsafe.SliceData(taken), len(taken))
	case c.isDecoding:
		*value = string(c.take(size))
	default:
		c.buffer = append(c.buffer, *value...)
	}
}

// minReservedElements is the element count from which a message reserves its buffer. Growing a
// large buffer step by step allocates five times its size.
const minReservedElements = 64

// elementOverheadBytes covers the lengths and numbers of a typical key, condition or operation.
const elementOverheadBytes = 12

// reserveElements grows the buffer for many values, each of about measure's size.
func reserveElements[T any](c *Codec, values []T, measure func(*T) int) {
	if c.isDecoding || len(values) < minReservedElements || c.sink != nil {
		return
	}
	totalBytes := 0
	for index := range values {
		totalBytes += measure(&values[index])
	}
	c.buffer = slices.Grow(c.buffer, totalBytes)
}

// takeCount decodes the number of the elements that follow.
func (c *Codec) takeCount(limit int) int {
	count := c.takeUvarint()
	if count > uint64(min(limit, len(c.buffer))) {
		c.fail()
		return 0
	}
	return int(count)
}

// Slice codes a count and that many elements, each at least one byte long.
// Decoding fails on a count above limit, which bounds what it allocates.
func Slice[T any](c *Codec, values *[]T, limit int, codeElement func(*Codec, *T)) {
	if c.isDecoding {
		count := c.takeCount(limit)
		*values = slices.Grow((*values)[:0], count)[:count]
	} else {
		c.Uint64(new(uint64(len(*values))))
	}
	for index := range *values {
		codeElement(c, &(*values)[index])
	}
}
