package faults

import (
	"flag"
	"fmt"
	"testing"

	"holloway.example/rootcast/internal/harness/faults"
)

var previousBinary = flag.String("previous-binary", "", "absolute `PATH` of the rootcast executable of an earlier release")

func TestFeatureLevelRisesUnderFaults(t *testing.T) {
	if *previousBinary == "" {
		t.Skip("needs -previous-binary")
	}
	for _, seed := range []uint64{1, 2} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runPlan(t, faults.NewUpgradePlan(seed))
		})
	}
}
