package tree

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestMeasurePrefixAgreesWithSumOfEntries(t *testing.T) {
	random, editor, sizes := rand.New(rand.NewPCG(1, 2)), New(1).Edit(), map[string]Size{}
	for _, addedCount := range []int{0, 3, 30_000} {
		for range addedCount {
			key, valueBytes := fmt.Sprintf("%s%d", []string{"a/", "b", "\xff"}[random.IntN(3)], random.IntN(100_000)), 1<<random.IntN(13)
			editor.Put(key, make([]byte, valueBytes), 1)
			sizes[key] = computeEntrySize(len(key), valueBytes)
		}
		for _, prefix := range []string{"", "0", "a", "a/1", "a/12", "a/123", "b9", "b99999", "c", "\xff", "\xff5", "\xff\xff"} {
			var expected Size
			for key, size := range sizes {
				if strings.HasPrefix(key, prefix) {
					expected = expected.add(size)
				}
			}
			if actual := editor.MeasurePrefixSize(prefix); actual != expected {
				t.Errorf("prefix %q of %d keys has size %+v, expected %+v", prefix, len(sizes), actual, expected)
			}
		}
	}
}
