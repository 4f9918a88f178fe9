package main

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"holloway.example/rootcast/internal/harness/testcluster"
)

func TestWatchdogPrintsTheBlockedGoroutine(t *testing.T) {
	const blocksVariable = "ROOTCAST_FAULTS_TEST_BLOCKS"
	if os.Getenv(blocksVariable) != "" {
		startWatchdog("seed 7", time.Millisecond)
		select {}
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run="+t.Name())
	command.Env = append(os.Environ(), blocksVariable+"=1")
	output, err := command.CombinedOutput()
	if err == nil {
		t.Error("the blocked process exited with status 0")
	}
	testcluster.RequireContains(t, string(output), "seed 7 did not end within 1ms", t.Name())
}
