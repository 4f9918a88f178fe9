package config

import (
	"strings"
	"testing"
)

func TestNamesWithSeveralLists(t *testing.T) {
	names, err := expandNames("rack[1-2]n[09-10,7].ib")
	if expected := "rack1n09.ib rack1n10.ib rack1n7.ib rack2n09.ib rack2n10.ib rack2n7.ib"; strings.Join(names, " ") != expected {
		t.Errorf("expandNames returned %q and %v, expected %q", names, err, expected)
	}
	for _, pattern := range []string{"r[1-2]n[1-", "r[1-2]n]", "r[[1]]", "r[1-1000]n[1-101]", strings.Repeat("[1]", 10_000)} {
		if _, err := ReadHostList(strings.NewReader(pattern)); err == nil {
			t.Errorf("host list %.40q was accepted", pattern)
		}
	}
}
