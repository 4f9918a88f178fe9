package faults

import (
	"fmt"
	"testing"

	"holloway.example/rootcast/internal/harness/faults"
)

// leaseSeeds have hung disks, a wrong MTU, and one direction of a member's and of a relay's link.
var leaseSeeds = []uint64{2, 5, 8, 12}

// The leases depend on time, so no other test of the package runs beside this one.
func TestLiveClientsKeepTheirLeases(t *testing.T) {
	for _, seed := range leaseSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runPlan(t, faults.NewLeasePlan(seed))
		})
	}
}
