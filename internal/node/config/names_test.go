package config

import (
	"strings"
	"testing"
	"testing/iotest"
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

func TestHostListAcceptsEachLineEnding(t *testing.T) {
	for _, ending := range []string{"\n", "\r\n", "\r"} {
		text := strings.Join([]string{"first", "# rack 2", "second", ""}, ending)
		if ranges, err := ReadHostList(iotest.OneByteReader(strings.NewReader(text))); err != nil || len(ranges) != 2 {
			t.Errorf("%q has the hosts %v and the error %v, expected two hosts", text, ranges, err)
		}
		if _, err := ReadHostList(iotest.OneByteReader(strings.NewReader(text + "["))); err == nil || !strings.HasPrefix(err.Error(), "line 4:") {
			t.Errorf("with the line ending %q, the error is %v, expected one in line 4", ending, err)
		}
	}
}
