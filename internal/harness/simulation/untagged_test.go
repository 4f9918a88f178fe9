//go:build !mutation

package simulation_test

import (
	"bytes"
	"os/exec"
	"strings"
	"testing"
)

// TestMutationBuildPasses runs the tests that need the build tag, so that a plain "go test" covers them.
func TestMutationBuildPasses(t *testing.T) {
	if testing.Short() {
		t.Skip("-short omits the build with deliberate bugs")
	}
	names := []string{"TestSchedulesCatchMutations", "TestInterruptedChangesCatchMutation", "TestSlowMachinesCatchMutations"}
	output, err := exec.CommandContext(t.Context(), "go", "test", "-tags=mutation", "-v", "-run="+strings.Join(names, "|"), ".").CombinedOutput()
	t.Logf("%s", output)
	for _, name := range names {
		if err != nil || !bytes.Contains(output, []byte("--- PASS: "+name+" ")) {
			t.Errorf("%s did not pass: %v", name, err)
		}
	}
}
