package keyspace

import (
	"strconv"
	"testing"
)

func TestAppendDecimalEqualsStrconv(t *testing.T) {
	for value := range uint64(10_010) {
		if actual, expected := string(appendDecimal([]byte("/"), value)), "/"+strconv.FormatUint(value, 10); actual != expected {
			t.Fatalf("appendDecimal returned %q, expected %q", actual, expected)
		}
	}
}
