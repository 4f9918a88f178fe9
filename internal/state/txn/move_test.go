package txn

import (
	"strings"
	"testing"
)

func TestPrefixWithinRangeIsTheShortest(t *testing.T) {
	names := []string{""}
	for index := 0; len(names[index]) < 4; index++ {
		names = append(names, names[index]+"a", names[index]+"b", names[index]+"c")
	}
	for _, start := range names {
		for _, end := range names {
			for _, key := range names[1:] {
				if key < start || key >= end {
					continue
				}
				expected := ""
				for size := len(key); size > 0; size-- {
					if prefix := key[:size]; prefix >= start && !strings.HasPrefix(end, prefix) {
						expected = prefix
					}
				}
				if actual, isFound := findPrefixWithin(key, start, end); actual != expected || isFound != (expected != "") {
					t.Fatalf("findPrefixWithin(%q, %q, %q) = %q, %t, expected %q", key, start, end, actual, isFound, expected)
				}
			}
		}
	}
}
