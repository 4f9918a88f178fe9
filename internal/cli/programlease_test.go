package cli

import (
	"testing"
	"time"

	"holloway.example/rootcast/internal/platform/bootclock"
)

// The test is not parallel, because it changes the process's clock.
func TestTerminationCountsSuspension(t *testing.T) {
	termination := newTermination()
	termination.setDeadline(bootclock.Now().Add(time.Hour))
	bootclock.SimulateSuspension(time.Hour + terminationTimeout)
	select {
	case <-termination.killed.Done():
	case <-time.After(time.Minute):
		t.Fatal("the program was not killed after a suspension that outlasted its lease")
	}
	if !termination.isExpired.Load() {
		t.Error("isExpired is false")
	}
}
