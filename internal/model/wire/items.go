package wire

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"holloway.example/rootcast/internal/model/kv"
)

// The functions of this file have the encoding of Slice with (*Codec).Bytes or codeItem. Each key that is read passes
// through up to eight of them, so they keep the buffer in registers and make no call for a field.

// codeKeys codes the keys of a read.
func codeKeys(c *Codec, keys *[][]byte) {
	if c.isDecoding {
		rest, decoded := takeElements(c, keys)
		for index := range decoded {
			var isValid bool
			decoded[index], rest, isValid = cutBytes(rest)
			if !isValid {
				clear(decoded)
				c.fail()
				return
			}
		}
		c.buffer = rest
	} else {
		buffer := binary.AppendUvarint(c.buffer, uint64(len(*keys)))
		for _, key := range *keys {
			buffer = append(binary.AppendUvarint(buffer, uint64(len(key))), key...)
		}
		c.buffer = buffer
	}
}

// codeItems codes the items of a reply.
func codeItems(c *Codec, items *[]kv.Item) {
	if c.isDecoding {
		rest, decoded := takeElements(c, items)
		for index := range decoded {
			version, versionBytes := binary.Uvarint(rest)
			size, sizeBytes := peekSize(rest[max(versionBytes, 0):])
			isValid, item := versionBytes > 0 && sizeBytes > 0 && size <= math.MaxUint32, &decoded[index]
			if isValid {
				item.Version, item.Size = version, uint32(size)
				item.Data, rest, isValid = cutBytes(rest[versionBytes+sizeBytes:])
			}
			if !isValid {
				clear(decoded)
				c.fail()
				return
			}
		}
		c.buffer = rest
	} else {
		c.buffer = AppendItems(c.buffer, *items)
	}
}

// AppendReplyHead appends the part of reply's frame that precedes the result of AppendItems.
func AppendReplyHead(buffer []byte, id uint64, reply *ReadReply) []byte {
	return binary.AppendUvarint(appendFrameHeader(buffer, id, reply), reply.Version)
}

// AppendItems appends the encoding of ReadReply.Items.
func AppendItems(buffer []byte, items []kv.Item) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(items)))
	for index := range items {
		item := &items[index]
		buffer = appendSize(binary.AppendUvarint(buffer, item.Version), uint64(item.Size))
		buffer = append(appendSize(buffer, uint64(len(item.Data))), item.Data...)
	}
	return buffer
}

// IsEncodingOf reports whether encoded, a result of AppendItems or empty, holds exactly items.
func IsEncodingOf(encoded []byte, items []kv.Item) bool {
	skipNumber := func(expected uint64) bool {
		actual, byteCount := binary.Uvarint(encoded)
		encoded = encoded[byteCount:]
		return byteCount > 0 && actual == expected
	}
	if !skipNumber(uint64(len(items))) {
		return false
	}
	for index := range items {
		item := &items[index]
		if !skipNumber(item.Version) || !skipNumber(uint64(item.Size)) || !skipNumber(uint64(len(item.Data))) || !bytes.HasPrefix(encoded, item.Data) {
			return false
		}
		encoded = encoded[len(item.Data):]
	}
	return true
}

// takeElements decodes a count of at most kv.MaxReadKeys, and resizes *values to it.
func takeElements[T any](c *Codec, values *[]T) (rest []byte, resized []T) {
	count := c.takeUvarint()
	if count > uint64(min(kv.MaxReadKeys, len(c.buffer))) {
		c.fail()
		count = 0
	}
	*values = slices.Grow((*values)[:0], int(count))[:count]
	return c.buffer, *values
}

// appendSize is binary.AppendUvarint. It has no branch between one byte and two, which values' sizes would mispredict.
func appendSize(buffer []byte, size uint64) []byte {
	if size >= 1<<14 {
		return binary.AppendUvarint(buffer, size)
	}
	isLong := (size>>7 + 0x7f) >> 7
	return append(buffer, byte(size|isLong<<7), byte(size>>7))[:len(buffer)+1+int(isLong)]
}

// peekSize is binary.Uvarint, likewise.
func peekSize(input []byte) (size uint64, byteCount int) {
	if len(input) < 2 || input[0]&input[1] >= 0x80 {
		return binary.Uvarint(input)
	}
	isLong := uint64(input[0] >> 7)
	return uint64(input[0]&0x7f) | uint64(input[1])<<7&-isLong, 1 + int(isLong)
}

func cutBytes(input []byte) (taken, rest []byte, isValid bool) {
	size, sizeBytes := peekSize(input)
	if sizeBytes <= 0 || size > uint64(len(input)-sizeBytes) {
		return nil, nil, false
	}
	end := sizeBytes + int(size)
	return input[sizeBytes:end:end], input[end:], true
}
