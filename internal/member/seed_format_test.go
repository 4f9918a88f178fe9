package member

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holloway.example/rootcast/internal/state/statemachine"
)

// An earlier release writes to a directory whose manifest it reads, before it finds a generation or a feature level that it lacks.
func TestBootstrappedDirectoryExcludesEarlierReleases(t *testing.T) {
	c := newTestCluster(t, 1, 1, 0)
	m := c.members[0]
	m.disk, m.witness = vfs.NewCrashableMem(), vfs.NewMem()
	config := m.buildConfig()
	config.StoreGeneration = c.drawGeneration()
	c.requireNoError(Bootstrap(config, testStore, statemachine.DefaultLimits()))
	content, err := m.disk.UnsafeGetFileDataBuffer("/data/MANIFEST")
	c.requireNoError(err)
	if version := content[8]; version != 5 {
		t.Errorf("the manifest has version %d, expected 5", version)
	}
}
