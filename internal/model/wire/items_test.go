package wire

import (
	"bytes"
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"holloway.example/rootcast/internal/model/kv"
)

type layoutFunc func(*Codec)

func (f layoutFunc) Code(c *Codec) { f(c) }

// checkSameCoding compares code with Slice, on values and on a damaged encoding of them.
func checkSameCoding[T any](t *rapid.T, values []T, code func(*Codec, *[]T), codeElement func(*Codec, *T)) {
	var codec Codec
	actual, expected := values, values
	fast := layoutFunc(func(c *Codec) { code(c, &actual) })
	reference := layoutFunc(func(c *Codec) { Slice(c, &expected, kv.MaxReadKeys, codeElement) })
	input := codec.Append(nil, reference)
	if encoded := codec.Append(nil, fast); !bytes.Equal(encoded, input) {
		t.Fatalf("the encoding is %.40x, expected %.40x", encoded, input)
	}
	switch offset := rapid.IntRange(0, len(input)-1).Draw(t, "offset"); rapid.IntRange(0, 2).Draw(t, "damage") {
	case 1:
		input = input[:offset]
	case 2:
		copy(input[offset:], rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 0x7f, 0x80, 0xff}), 1, 12).Draw(t, "bytes"))
	}
	actual, expected = nil, nil
	actualErr, expectedErr := codec.Parse(input, fast), codec.Parse(input, reference)
	if (actualErr == nil) != (expectedErr == nil) || actualErr == nil && fmt.Sprint(actual) != fmt.Sprint(expected) {
		t.Fatalf("%.40x decodes with error %v to other values than with Slice, whose error is %v", input, actualErr, expectedErr)
	}
}

func TestKeysAndItemsCodeLikeSlices(t *testing.T) {
	sizes := rapid.SampledFrom([]int{0, 1, 2, 127, 128, 255, 256, 1<<14 - 1, 1 << 14})
	data := rapid.Map(sizes, func(size int) []byte { return bytes.Repeat([]byte{0x81}, size) })
	items := rapid.Custom(func(t *rapid.T) kv.Item {
		return kv.Item{Version: rapid.Uint64().Draw(t, "version"), Size: rapid.Uint32().Draw(t, "size"), Data: data.Draw(t, "data")}
	})
	rapid.Check(t, func(t *rapid.T) {
		checkSameCoding(t, rapid.SliceOfN(data, 0, 3).Draw(t, "keys"), codeKeys, (*Codec).Bytes)
		checkSameCoding(t, rapid.SliceOfN(items, 0, 3).Draw(t, "items"), codeItems, codeItem)
	})
}
