package proctree

import (
	"slices"
	"testing"
)

// The first rank is `producer | wrapper`, whose producer handles SIGTERM. The second rank has no handler.
func TestRespondingRanksAndConsumersGetSIGTERMFirst(t *testing.T) {
	const shell, producer, wrapper, consumer, otherRank = 1, 2, 3, 4, 5
	newWorker := func(pid int, children ...*worker) *worker {
		return &worker{pid: pid, added: &recipient{isResponding: pid == producer}, children: children}
	}
	root := &worker{children: []*worker{newWorker(shell, newWorker(producer), newWorker(wrapper, newWorker(consumer))), newWorker(otherRank)}}
	var order []int
	for _, next := range root.orderSignals() {
		order = append(order, next.pid)
	}
	if expected := []int{shell, wrapper, consumer, producer, otherRank}; !slices.Equal(order, expected) {
		t.Errorf("the order is %v, expected %v", order, expected)
	}
}
