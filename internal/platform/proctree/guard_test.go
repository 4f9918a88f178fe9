package proctree

import (
	"math"
	"testing"
)

func TestGuardAcceptsAnEndedGroup(t *testing.T) {
	guard, err := NewGuard(-math.MaxInt32) // No process can have this ID.
	if err != nil {
		t.Fatalf("NewGuard of an absent group: %v", err)
	}
	guard.Close()
}
