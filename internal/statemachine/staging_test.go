package statemachine

import "testing"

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
