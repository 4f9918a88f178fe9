package pmi

import (
	"math"
	"testing"
)

func TestGuardAcceptsAnEndedGroup(t *testing.T) {
	guard, err := newGroupGuard(math.MaxInt32) // No process can have this ID.
	if err != nil {
		t.Fatalf("newGroupGuard of an absent group: %v", err)
	}
	guard.close()
}
