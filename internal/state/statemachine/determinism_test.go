package statemachine

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

var arbitraryLogCount = flag.Uint64("arbitrary-logs", 100, "number of arbitrary logs for each feature level")

// arbitraryGenerator adds commands that no stock client or broker sends.
type arbitraryGenerator struct{ *level7Generator }

// drawID draws from so few IDs that commits, parts, merged commits and manifests share them.
func (g arbitraryGenerator) drawID() wire.CommitID {
	sequence, version := g.Uint64N(6), g.machine.version
	return drawElement(g.logGenerator, wire.NewPartID(testGroup, wire.CommitID{Sequence: sequence}), wire.NewPartID(testGroup, wire.CommitID{Sequence: sequence}),
		wire.NewPartID(testGroup+1, wire.CommitID{Sequence: sequence}), wire.NewGroupID(testGroup, sequence), wire.NewGroupID(version-min(sequence, version), 0))
}

func (g arbitraryGenerator) drawRecentIndex() uint64 {
	index := g.machine.index
	return drawElement(g.logGenerator, index, index-g.Uint64N(min(index, 10)+1), g.Uint64N(index+1), g.machine.commits.GetHorizon(), index+1+g.Uint64N(3))
}

func (g arbitraryGenerator) drawBody(user uint32) []byte {
	return new(wire.Codec).Append(nil, &wire.CommitBody{ID: g.drawID(), RecentIndex: g.drawRecentIndex(), Txn: g.drawNewTxn(), User: user})
}

func (g arbitraryGenerator) drawArbitraryCommand(tag uint64) []byte {
	user := drawElement[uint32](g.logGenerator, 0, 0, 1, 2)
	switch g.IntN(16) {
	case 0:
		return AppendCommit(nil, tag, g.drawBody(user))
	case 1, 2:
		return AppendCommit(nil, tag, g.drawMergedCommit(user, func() []byte { return g.drawBody(0) }))
	case 3:
		body := g.drawMergedCommit(user, g.drawPart)
		body[g.IntN(len(body))] ^= 1 << g.IntN(8)
		return AppendCommit(nil, tag, body)
	case 5, 6:
		name := drawElement(g.logGenerator, replayBarriers[2:]...)
		command := wire.GatherCommand{Version: g.machine.barriers.FindLastEndVersion(name), Ranks: []uint32{g.Uint32N(3)}}
		command.ExpiredVersion = drawElement(g.logGenerator, 0, command.Version, g.machine.version)
		return AppendCommit(nil, tag, g.encodeBody(wire.CommitID{Sequence: tag}, kv.Txn{Operations: []kv.Operation{wire.NewGatherOperation(name, &command)}}, user))
	case 4:
		// These are large enough to be charged to the backlog and to the time for range operations.
		var txn kv.Txn
		for index := range 150 {
			txn.Operations = append(txn.Operations, buildPut(fmt.Sprint("a/x/", index), ""))
		}
		txn = drawElement(g.logGenerator, txn, kv.Txn{Operations: []kv.Operation{buildMove("a/x/", "b/x/", 200), buildMove("b/x/", "a/x/", 200)}})
		return AppendCommit(nil, tag, g.encodeBody(wire.CommitID{Sequence: tag}, txn, user))
	case 7:
		return AppendIdentifiedChanges(nil, tag, IdentifiedChanges{ID: g.drawID().Client, RecentIndex: g.drawRecentIndex(), Changes: wire.PolicyChanges{{
			Kind: drawElement(g.logGenerator, kv.ChangeStartJob, kv.ChangeStartJob, kv.ChangeEndJob), User: 1, Prefix: []byte(drawElement(g.logGenerator, replayPrefixes...)),
		}}})
	}
	return g.drawNewCommand(tag)
}

// replayWithRestarts applies entries to a copy of initial. It publishes, and replaces the machine by its checkpoint, at random indexes.
func replayWithRestarts(t *testing.T, initial *State, entries [][]byte, expected []*Update, random *rand.Rand) {
	machine, publishInterval, restartInterval := restoreState(t, initial), 1+random.IntN(20), 1+random.IntN(10)
	var expectedCommits []CommitEvent
	var expectedBarriers []BarrierEvent
	for index, entry := range entries {
		machine.Apply(uint64(index+1), entry)
		expectedCommits, expectedBarriers = append(expectedCommits, expected[index].Commits...), append(expectedBarriers, expected[index].Barriers...)
		if random.IntN(publishInterval) > 0 && index < len(entries)-1 {
			continue
		}
		update, subject := machine.Publish(), fmt.Sprintf(" at index %d", index+1)
		requireEqual(t, "commit events"+subject, append([]CommitEvent(nil), update.Commits...), expectedCommits)
		requireEqual(t, "barrier events"+subject, update.Barriers, expectedBarriers)
		requireEqual(t, "digest"+subject, update.Digest, expected[index].Digest)
		if expectedCommits, expectedBarriers = nil, nil; random.IntN(restartInterval) == 0 {
			machine = restoreState(t, machine.State())
		}
	}
}

// Each machine also draws its own hash seeds.
func TestArbitraryLogsIgnorePublicationsAndRestarts(t *testing.T) {
	for _, level := range []FeatureLevel{LevelCapacity, NewestLevel} {
		t.Run(fmt.Sprint("level ", level), func(t *testing.T) {
			t.Parallel()
			for seed := range *arbitraryLogCount {
				g := arbitraryGenerator{newLevel7Generator(seed)}
				initial := g.machine.State()
				levelCommands := map[uint64][]byte{1: AppendLevel(nil, level-FeatureLevel(seed%2)), replayEntryCount / 4: AppendLevel(nil, level)}
				var entries [][]byte
				var updates []*Update
				for index := uint64(1); index <= replayEntryCount; index++ {
					batch := drawElement(g.logGenerator, nil, AppendBacklog(nil, g.Uint64N(20)), AppendBacklog(AppendTimeline(nil, index), 2))
					entries = append(entries, g.drawEntry(append(batch, levelCommands[index]...), g.drawArbitraryCommand))
					g.machine.Apply(index, entries[index-1])
					updates = append(updates, g.machine.Publish())
				}
				t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
					for range 3 {
						replayWithRestarts(t, initial, entries, updates, g.Rand)
					}
				})
			}
		})
	}
}

// Each attempt is an ordinary commit on one machine. On the other it is first one or two parts of a merged commit.
func TestPartsHaveTheOutcomesOfOrdinaryCommits(t *testing.T) {
	for seed := range *arbitraryLogCount {
		g := newLevel7Generator(seed)
		// The two forms take different numbers of deduplication records.
		limits := g.machine.limits
		limits.CommitRecordCount = 0
		ordinary, merging := newDriver(limits), newDriver(limits)
		g.machine = ordinary.Machine
		for _, d := range []*driver{ordinary, merging} {
			d.applyBatch(0, AppendLevel(nil, NewestLevel))
			d.changePolicy(buildGrant(1), buildQuota("a/x/", 2000))
		}
		user := uint32(seed % 2)
		for range replayEntryCount {
			part, batch := g.drawPart(), drawElement(g.logGenerator, nil, nil, AppendArrivalSets(nil, 1, g.drawArrivalSets()))
			body := part
			if user != 0 {
				body = binary.AppendUvarint(slices.Clone(part), uint64(user))
			}
			expected := ordinary.commitBody(body)
			merged := merging.commitParts(user, slices.Repeat([][]byte{part}, 1+g.IntN(2))...)
			if result, _ := wire.UnpackMergedResult(merged.Results); slices.Contains(result.SkippedIndexes, 0) {
				batch = append(AppendCommit(nil, 1, body), batch...)
			}
			elapsed := drawElement(g.logGenerator, 0, wire.MaxArrivalSetTTL/20)
			actual := wire.CommitReply{}
			if update := merging.applyBatch(0, batch); len(update.Commits) > 0 {
				actual = update.Commits[0].Reply
				batch = batch[len(AppendCommit(nil, 1, body)):]
			}
			ordinary.applyBatch(0, batch)
			subject := fmt.Sprintf(" of seed %d at index %d", seed, ordinary.index)
			requireEqual(t, "result"+subject, actual.Result, expected.Result)
			requireEqual(t, "root"+subject, merging.applyBatch(elapsed, nil).Tree.Root(), ordinary.applyBatch(elapsed, nil).Tree.Root())
			requireEqual(t, "version"+subject, merging.version, ordinary.version)
		}
	}
}
