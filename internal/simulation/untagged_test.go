//go:build !mutation

package simulation_test

import (
	"bytes"
	"os/exec"
	"testing"
)

// TestMutationBuildPasses runs the test that needs the build tag, so that a plain "go test" covers it.
func TestMutationBuildPasses(t *testing.T) {
	const name = "TestSchedulesCatchMutations"
	output, err := exec.CommandContext(t.Context(), "go", "test", "-tags=mutation", "-v", "-run=^"+name+"$", ".").CombinedOutput()
	t.Logf("%s", output)
	if err != nil || !bytes.Contains(output, []byte("--- PASS: "+name+" ")) {
		t.Errorf("%s did not pass: %v", name, err)
	}
}
