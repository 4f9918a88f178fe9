package member

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holloway.example/rootcast/internal/member/membership"
	"holloway.example/rootcast/internal/member/storage"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/state/statemachine"
)

func (m *testMember) listCheckpointFiles() []string {
	names, err := m.disk.List("/data")
	m.cluster.requireNoError(err)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "checkpoint-") })
}

func (m *testMember) measureFiles(names []string) (totalBytes int64) {
	for _, name := range names {
		info, err := m.disk.Stat("/data/" + name)
		m.cluster.requireNoError(err)
		totalBytes += info.Size()
	}
	return totalBytes
}

func TestCheckpointsKeepUnchangedPartsAcrossRestart(t *testing.T) {
	c := newTestCluster(t, 1, 1, 0)
	c.checkpointLogBytes = 8 << 10
	c.startAll()
	sole := c.waitForLeader()
	writeCheckpoints := func() {
		for target := sole.replica.Counters().Checkpoints.Load() + 2; sole.replica.Counters().Checkpoints.Load() < target; {
			sole.putMany("hot", 5)
		}
	}
	sole.putMany("cold", 500)
	writeCheckpoints()
	firstNames := sole.listCheckpointFiles()

	for range 2 {
		writeCheckpoints()
		expected := sole.snapshot
		sole.kill(false)
		sole.start()
		c.waitUntil("the member has its state", func() bool { return sole.snapshot.Version == expected.Version })
		if sole.snapshot.Tree.Root() != expected.Tree.Root() {
			t.Fatalf("root is %x after a restart, expected %x", sole.snapshot.Tree.Root(), expected.Tree.Root())
		}
	}
	names := sole.listCheckpointFiles()
	newNames := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(firstNames, name) })
	// Only the head, with its deduplication records, is larger than two ranges.
	headIndex := slices.IndexFunc(newNames, func(name string) bool { return sole.measureFiles([]string{name}) > 2*c.checkpointLogBytes })
	runBytes := sole.measureFiles(newNames) - sole.measureFiles(newNames[headIndex:][:1])
	// Each of the four later checkpoints may add a run to the range of the hot keys.
	if runBytes > 2*c.checkpointLogBytes || len(names)-len(newNames) < 12 || len(names) > len(firstNames)+4 {
		t.Fatalf("checkpoint files went from %q to %q: expected only the head and the parts with hot keys to change", firstNames, names)
	}
	// A rewrite of that range deletes its runs.
	for round := 0; len(names) > len(firstNames)+2; round++ {
		if round == 8 {
			t.Fatalf("checkpoint files went from %q to %q, expected at most 2 more after a rewrite", firstNames, names)
		}
		writeCheckpoints()
		names = sole.listCheckpointFiles()
	}
}

// damageFile deletes a file, or inverts a byte in its middle.
func (m *testMember) damageFile(name string, isDeleted bool) {
	if isDeleted {
		m.cluster.requireNoError(m.disk.Remove("/data/" + name))
		return
	}
	file, err := m.disk.OpenReadWrite("/data/"+name, vfs.WriteCategoryUnspecified)
	m.cluster.requireNoError(err)
	content, offset := make([]byte, 1), m.measureFiles([]string{name})/2
	_, readErr := file.ReadAt(content, offset)
	_, writeErr := file.WriteAt([]byte{^content[0]}, offset)
	m.cluster.requireNoError(errors.Join(readErr, writeErr, file.Sync(), file.Close()))
}

func TestIdleMemberRewritesEachDamagedCheckpointFile(t *testing.T) {
	for _, isDeleted := range []bool{false, true} {
		t.Run(fmt.Sprint("isDeleted=", isDeleted), func(t *testing.T) {
			c := newTestCluster(t, 1, 1, 0)
			c.checkpointLogBytes = 8 << 10
			c.startAll()
			sole := c.waitForLeader()
			sole.putMany("cold", 200)
			c.world.Run(time.Second)
			expected := sole.snapshot
			// All repairs but the first are at the index of the checkpoint that they replace.
			for index := range sole.listCheckpointFiles() {
				names := sole.listCheckpointFiles()
				damagedName := names[index%len(names)]
				sole.damageFile(damagedName, isDeleted)
				c.world.Run(15 * time.Second)
				repairedNames := sole.listCheckpointFiles()
				keptNames := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !slices.Contains(repairedNames, name) })
				if slices.Contains(keptNames, damagedName) || slices.Equal(keptNames, repairedNames) || len(keptNames) == 0 {
					t.Fatalf("after damage to %s, the files went from %q to %q, expected a rewrite of only some", damagedName, names, repairedNames)
				}
			}
			sole.kill(false)
			sole.start()
			c.waitUntil("the member has its state", func() bool { return sole.health.IsServing && sole.snapshot.Tree.Root() == expected.Tree.Root() })
		})
	}
}

func TestNewerCheckpointFormatIsNotCorruption(t *testing.T) {
	c := newTestCluster(t, 1, 1, 0)
	sole := c.members[0]
	config := sole.buildConfig()
	c.requireNoError(config.Resolve())
	store, err := storage.Open(config.BuildStorageOptions())
	c.requireNoError(err)
	writer, err := store.NewCheckpoint(store.Checkpoint())
	c.requireNoError(err)
	const headerKind, newerFormat = 1, 100
	c.requireNoError(errors.Join(writer.Add([]byte{headerKind, newerFormat}), writer.Finish(), store.CommitCheckpoint(writer, 0), store.Close()))

	loop := c.world.NewProcess(event.Peer{Role: event.RoleMember, Name: sole.name}).NewLoop()
	if _, err := OpenReplica(loop, config); !errors.Is(err, statemachine.ErrNewerFormat) {
		t.Fatalf("OpenReplica returned %v, expected %v", err, statemachine.ErrNewerFormat)
	}
}

func TestNewerMemberListIsNotCorruption(t *testing.T) {
	c := newTestCluster(t, 1, 1, 0)
	config := c.members[0].buildConfig()
	c.requireNoError(config.Resolve())
	store, err := storage.Open(config.BuildStorageOptions())
	c.requireNoError(err)
	writer, err := store.NewCheckpoint(storage.CheckpointInfo{Metadata: store.Checkpoint().Metadata, Extra: []byte{membership.NewestFormat + 1}})
	c.requireNoError(err)
	c.requireNoError(errors.Join(writer.Finish(), store.CommitCheckpoint(writer, 0), store.Close()))

	loop := c.world.NewProcess(event.Peer{Role: event.RoleMember, Name: config.Name}).NewLoop()
	if _, err := OpenReplica(loop, config); err == nil || !strings.Contains(err.Error(), "later release") {
		t.Fatalf("OpenReplica returned %v, expected a refusal of the member list's format", err)
	}
}

// Each checkpoint rewrites the deduplication records, which soon outweigh a small tree.
func TestCheckpointsAreSpacedBySizeOfTheirHead(t *testing.T) {
	c := newTestCluster(t, 1, 1, 0)
	c.checkpointLogBytes = 8 << 10
	c.startAll()
	sole := c.waitForLeader()
	countCheckpoints := func(commitCount int) uint64 {
		previousCount := sole.replica.Counters().Checkpoints.Load()
		for range commitCount / 5 {
			sole.putMany("hot", 5)
		}
		return sole.replica.Counters().Checkpoints.Load() - previousCount
	}
	firstCount := countCheckpoints(250)
	countCheckpoints(2000)
	if lastCount := countCheckpoints(250); lastCount > firstCount/2 {
		t.Errorf("250 commits caused %d checkpoints at first and %d at last, expected at most half as many", firstCount, lastCount)
	}
}
