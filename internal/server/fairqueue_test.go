package server

import (
	"slices"
	"strings"
	"testing"
)

func TestFairQueueAlternatesAtEachLevel(t *testing.T) {
	var queue fairQueue
	var order []string
	for range 2 {
		order = nil
		for key := range strings.FieldsSeq("a/x/1 a/x/2 a/x/3 a/y/1 a/1 a/2 b/1 top 1/2/3/4/5/6/7/8 1/2/3/4/5/6/9/0") {
			queue.push([]byte(key), func() { order = append(order, key) })
		}
		for !queue.isEmpty() {
			queue.pop()()
		}
		expected := strings.Fields("a/x/1 b/1 top 1/2/3/4/5/6/7/8 a/y/1 1/2/3/4/5/6/9/0 a/1 a/x/2 a/2 a/x/3")
		if !slices.Equal(order, expected) {
			t.Fatalf("the order is %q, expected %q", order, expected)
		}
	}
}
