package statemachine

import (
	"math/rand/v2"
	"testing"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
)

func TestStagedBatchAppliesAtItsLastFragment(t *testing.T) {
	d := newDriver(Limits{})
	d.applyBatch(0, AppendLevel(nil, LevelIsolation))
	staged := AppendCommit(nil, 7, d.buildBody(buildPut("key", "staged")))
	requireEqual(t, "commit count of the first fragment", len(d.applyBatch(0, AppendFragment(nil, staged, 0, 10)).Commits), 0)
	d.commitOperations(buildPut("key", "small"))
	d.Machine = restoreState(t, d.State())
	commits := d.applyBatch(0, AppendFragment(nil, staged, 10, len(staged))).Commits
	requireEqual(t, "tag and version", [2]uint64{commits[0].Tag, commits[0].Reply.Version}, [2]uint64{7, 2})
	requireEqual(t, "value", d.readValue("key"), "staged")
}

func TestNewLeaderDiscardsIncompleteBatch(t *testing.T) {
	d := newDriver(Limits{})
	d.applyBatch(0, AppendLevel(nil, LevelIsolation))
	staged := AppendCommit(nil, 7, d.buildBody(buildPut("key", "staged")))
	d.applyBatch(0, AppendFragment(nil, staged, 0, 10))
	d.Apply(d.index+1, nil)
	requireEqual(t, "version", d.applyBatch(0, AppendFragment(nil, staged, 10, len(staged))).Version, 0)
}

func TestStagedValuesGiveTheSameTreeAsOneEntry(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random := rand.New(source)
	for range 30 {
		var operations []kv.Operation
		for range 1 + random.IntN(5) {
			value := make([]byte, random.IntN(5)*tree.ChunkBytes+random.IntN(2)*random.IntN(tree.ChunkBytes))
			_, _ = source.Read(value) // never fails
			kind := []kv.OperationKind{kv.OperationPut, kv.OperationAppend}[random.IntN(2)]
			operations = append(operations, kv.Operation{Kind: kind, Key: []string{"a", "b"}[random.IntN(2)], Value: value})
		}
		whole, d := newDriver(Limits{}), newDriver(Limits{})
		whole.applyBatch(0, AppendLevel(nil, LevelIsolation))
		d.applyBatch(0, AppendLevel(nil, LevelIsolation))
		staged := AppendCommit(nil, 7, d.buildBody(operations...))
		whole.applyBatch(0, staged)
		// The leader may give up a commit after any fragment.
		d.applyBatch(0, AppendFragment(nil, make([]byte, len(staged)), 0, len(staged)/2))
		for start := 0; start < len(staged); {
			end := min(start+1+random.IntN(1<<random.IntN(18)), len(staged))
			d.applyBatch(0, AppendFragment(nil, staged, start, end))
			start = end
			if random.IntN(30) == 0 {
				d.Machine = restoreState(t, d.State())
			}
		}
		requireEqual(t, "version", d.State().Version, 1)
		requireEqual(t, "root", d.State().Tree.Root(), whole.State().Tree.Root())
	}
}
