package prefixset

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

// generateKey includes the bytes at which the end of a prefix is another prefix, is shorter, or does not exist.
func generateKey(maxSize int) *rapid.Generator[string] {
	return rapid.Map(rapid.SliceOfN(rapid.SampledFrom([]byte{0, 'a', 'b', 0xff}), 0, maxSize), func(key []byte) string { return string(key) })
}

func TestSetMatchesList(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var set Set
		prefixes := rapid.SliceOfN(generateKey(6), 0, 30).Draw(t, "prefixes")
		for index, prefix := range prefixes {
			set.Add(prefix, index+1)
		}
		for _, key := range slices.Concat(prefixes, rapid.SliceOf(generateKey(8)).Draw(t, "keys")) {
			expected := len(prefixes)
			for expected > 0 && !strings.HasPrefix(key, prefixes[expected-1]) {
				expected--
			}
			if actual := set.FindPosition(key); actual != expected {
				t.Fatalf("FindPosition(%q) = %d, expected %d", key, actual, expected)
			}
		}
		var expected []string
		for _, prefix := range slices.Sorted(slices.Values(prefixes)) {
			if len(expected) == 0 || !strings.HasPrefix(prefix, expected[len(expected)-1]) {
				expected = append(expected, prefix)
			}
		}
		if actual := slices.Collect(set.Outermost()); !slices.Equal(actual, expected) || set.IsEmpty() != (len(prefixes) == 0) {
			t.Fatalf("Outermost = %q and IsEmpty = %t, expected %q", actual, set.IsEmpty(), expected)
		}
	})
}

func BenchmarkFindPosition(b *testing.B) {
	for _, depth := range []int{1, 1000} {
		b.Run(fmt.Sprint("depth=", depth), func(b *testing.B) {
			var set Set
			key := strings.Repeat("a", depth+8)
			for index := range depth {
				set.Add(key[:index]+"b/", index+1)
			}
			for b.Loop() {
				set.FindPosition(key)
			}
		})
	}
}
