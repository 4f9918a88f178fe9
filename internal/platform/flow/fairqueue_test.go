package flow

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestFairQueueAlternatesAtEachLevel(t *testing.T) {
	var queue FairQueue[string]
	var order []string
	for range 2 {
		order = nil
		for key := range strings.FieldsSeq("a/x/1 a/x/2 a/x/3 a/y/1 a/1 a/2 b/1 top 1/2/3/4/5/6/7/8 1/2/3/4/5/6/9/0") {
			queue.Push(0, []byte(key), 1, key)
		}
		for !queue.IsEmpty() {
			order = append(order, queue.Pop())
		}
		expected := strings.Fields("a/x/1 b/1 top 1/2/3/4/5/6/7/8 a/y/1 1/2/3/4/5/6/9/0 a/1 a/x/2 a/2 a/x/3")
		if !slices.Equal(order, expected) {
			t.Fatalf("the order is %q, expected %q", order, expected)
		}
	}
}

func TestFairQueueSharesCostAmongUsersBeforeJobs(t *testing.T) {
	var queue FairQueue[uint32]
	costs := map[uint32]int{1: 10, 2: 1}
	for index := range 200 {
		queue.Push(1, fmt.Appendf(nil, "job/%d/key", index), costs[1], 1)
		queue.Push(2, []byte("job/only/key"), costs[2], 2)
	}
	servedCosts := map[uint32]int{}
	for range 110 {
		user := queue.Pop()
		servedCosts[user] += costs[user]
	}
	if servedCosts[1] != 100 || servedCosts[2] != 100 {
		t.Errorf("the users were served the costs %v, expected 100 each", servedCosts)
	}
}

func TestFairQueueReportsWhichItemsOvertakeABurst(t *testing.T) {
	var queue FairQueue[int]
	for rank := range 40 {
		queue.Push(0, fmt.Appendf(nil, "jobs/large/%d/address", rank), 16, rank)
		queue.Push(0, fmt.Appendf(nil, "jobs/flat/%d", rank), 16, rank)
	}
	for range 10 {
		queue.Pop()
	}
	for key, expected := range map[string]bool{
		"jobs/small/0/address": true, "top": true, "jobs/large/39/address": false, "jobs/large/99/address": false, "jobs/flat/99": false,
	} {
		if actual := queue.IsOvertaking(0, []byte(key), 16); actual != expected {
			t.Errorf("IsOvertaking(%q) is %t, expected %t", key, actual, expected)
		}
	}
}

func BenchmarkFairQueueBurst(b *testing.B) {
	keys := make([][]byte, 4096)
	for rank := range keys {
		keys[rank] = fmt.Appendf(nil, "cluster/jobs/user/large/%d/address", rank)
	}
	var queue FairQueue[int]
	for index := 0; b.Loop(); index++ {
		if queue.Push(0, keys[index%len(keys)], 1, index); index >= len(keys)/2 {
			queue.Pop()
		}
	}
}
