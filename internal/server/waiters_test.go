package server

import (
	"slices"
	"testing"
)

func TestWaitersResumeInVersionOrder(t *testing.T) {
	head := new(Head)
	table := newWaiterTable(head, &memoryLedger{})
	var resumed []uint64
	requests := map[uint64]*Request{}
	for _, version := range []uint64{3, 0, 9, 1, 2} {
		requests[version] = new(Request)
		table.WaitForVersion(requests[version], version, func() { resumed = append(resumed, version) })
	}
	table.remove(requests[2])
	head.Root.Version = 3
	table.resumeUpTo(3)
	if expected := []uint64{0, 1, 3}; !slices.Equal(resumed, expected) || table.GetLowestVersion() != 9 {
		t.Errorf("versions %v were resumed and %d is awaited, expected %v and 9", resumed, table.GetLowestVersion(), expected)
	}
}
