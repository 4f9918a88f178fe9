package proctree

import (
	"slices"
	"testing"
)

// The tree is `producer | wrapper`, whose child handles SIGTERM. Process IDs above pid_max match no process.
func TestRespondersAndConsumersGetSIGTERMFirst(t *testing.T) {
	const shell, producer, wrapper, consumer, helper = 1<<23 + 1, 1<<23 + 2, 1<<23 + 3, 1<<23 + 4, 1<<23 + 5
	newWorker := func(pid int, children ...*worker) *worker {
		return &worker{pid: pid, added: &recipient{isResponding: pid == consumer}, children: children}
	}
	root := &worker{children: []*worker{newWorker(shell, newWorker(producer), newWorker(wrapper, newWorker(consumer)), newWorker(helper))}}
	var order []int
	for _, next := range root.orderSignals() {
		order = append(order, next.pid)
	}
	if expected := []int{shell, wrapper, consumer, helper, producer}; !slices.Equal(order, expected) {
		t.Errorf("the order is %v, expected %v", order, expected)
	}
}
