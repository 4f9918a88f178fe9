package member

import (
	"strings"
	"testing"

	"holloway.example/rootcast/internal/state/statemachine"
)

func requireBackupAdvice(t *testing.T, err error) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), "only copy") || !strings.Contains(err.Error(), "rootcast backup") {
		t.Fatalf("error is %v, expected the advice to back up the data directory", err)
	}
}

func TestDigestDivergenceRefusesRestart(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	m := c.waitForLeader()
	m.put("first", nil)
	m.mayDiverge = true
	_, batch := m.buildPut("phantom", nil)
	m.replica.applier.Machine.Apply(m.snapshot.Index+1, statemachine.EncodeEntry(0, batch))
	m.propose("second", nil)
	c.waitUntil("the diverged member stops", func() bool { return m.fatalErr != nil })
	m.cutPower()
	_, err := OpenReplica(m.loop, m.buildConfig())
	requireBackupAdvice(t, err)
}
