package kv

import (
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestPrefixSetMatchesList(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var set PrefixSet
		prefixes := rapid.SliceOfN(rapid.StringMatching("[abc]{0,6}"), 0, 30).Draw(t, "prefixes")
		for index, prefix := range prefixes {
			set.Add(prefix, index+1)
		}
		for _, key := range slices.Concat(prefixes, rapid.SliceOf(rapid.StringMatching("[abc]{0,8}")).Draw(t, "keys")) {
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
