package member

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestBackupOfDataDirectoryReportsDamagedLastFrame(t *testing.T) {
	for name, damage := range map[string]func(m *testMember){
		"payload": (*testMember).damageLastValue,
		"salt": func(m *testMember) {
			m.damageLastFrame(func(valueOffset int) int { return valueOffset &^ (4<<10 - 1) })
		},
		"payload, and then a start": func(m *testMember) {
			m.damageLastValue()
			m.start()
			m.cluster.world.Run(time.Second)
			m.cutPower()
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, 1, 1)
			m := c.members[0]
			m.put("key", []byte(lastValue))
			m.cutPower()
			readWarnings := func() string {
				var output strings.Builder
				_, err := ReadDataDirectory(m.disk, "/data", slog.New(slog.NewTextHandler(&output, &slog.HandlerOptions{Level: slog.LevelWarn})))
				c.requireNoError(err)
				return output.String()
			}
			if warnings := readWarnings(); warnings != "" {
				t.Errorf("an intact directory gave the warnings %q", warnings)
			}
			damage(m)
			if warnings := readWarnings(); !strings.Contains(warnings, "torn or damaged") {
				t.Errorf("the warnings are %q, expected one about the last write", warnings)
			}
		})
	}
}

func TestBackupOfDataDirectoryComparesWitness(t *testing.T) {
	c := startTestCluster(t, 1, 1)
	m := c.members[0]
	oldDisk := m.copyDisk()
	m.put("key", nil)
	m.kill(false)
	for _, disk := range []*vfs.MemFS{oldDisk, m.disk} {
		state, err := ReadDataDirectory(disk, "/data", slog.New(slog.DiscardHandler))
		c.requireNoError(err)
		if isPresent, isMatching, err := state.CompareWitness(m.witness, "/witness"); err != nil || !isPresent || isMatching != (disk == m.disk) {
			t.Errorf("CompareWitness returned %t, %t, %v, expected a match only for the current disk", isPresent, isMatching, err)
		}
	}
}

func TestBackupOfDataDirectoryReportsLogEnd(t *testing.T) {
	c := startTestCluster(t, 1, 1)
	m := c.members[0]
	m.put("key", nil)
	last := m.replica.disk.Durable.Last
	m.cutPower()
	var output strings.Builder
	_, err := ReadDataDirectory(m.disk, "/data", slog.New(slog.NewTextHandler(&output, nil)))
	if expected := fmt.Sprintf("term=%d index=%d", last.Term, last.Index); err != nil || !strings.Contains(output.String(), expected) {
		t.Errorf("the error is %v and the output %q, expected %q", err, output.String(), expected)
	}
}
