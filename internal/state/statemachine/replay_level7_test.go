package statemachine

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/history"
	"holloway.example/rootcast/internal/state/replicated"
)

// Release 0.9.0 produced the golden digests with this file and replay_test.go. A change of
// the generator needs new ones from that release, never from the code under test.
const goldenLevel7ReplayPath = "testdata/replay-0.9.0.txt"

var replayBarriers = []string{"a/x", "b/1", kv.FormatGatherBarrier("a/g"), kv.FormatGatherBarrier("b/g")}

// level7Generator adds the commands and operations of LevelCapacity to those of a logGenerator.
type level7Generator struct {
	*logGenerator
	sequence uint64
	// parts holds the bodies that were drawn for merged commits.
	parts [][]byte
}

func newLevel7Generator(seed uint64) *level7Generator {
	g := &logGenerator{Rand: rand.New(rand.NewPCG(seed, uint64(LevelCapacity))), leases: []kv.LeaseID{1}}
	g.machine = New(testStore, 1, Limits{
		QuotaBytes: drawElement[uint64](g, 3100, 12000, 0), CommitRecordCount: drawElement[uint64](g, 64, 0),
		LeaseCount: drawElement[uint64](g, 3, 0), LeasedKeyBytes: drawElement[uint64](g, 900, 0, 0),
		OpenRoundCount: drawElement[uint64](g, 3, 0), OutcomeCount: drawElement[uint64](g, 4, 0),
	})
	return &level7Generator{logGenerator: g}
}

func (g *level7Generator) drawCaller(rank uint32) wire.Caller {
	return wire.NewCaller(rank, drawElement[uint64](g.logGenerator, 1, 1, 1, 2))
}

func (g *level7Generator) drawNewOperation() kv.Operation {
	base := g.logGenerator
	operation := kv.Operation{
		Kind: kv.OperationPutIfAbsent + kv.OperationKind(g.IntN(int(kv.OperationPutGathered-kv.OperationPutIfAbsent))),
		Key:  drawElement(base, replayPrefixes...), Value: []byte(drawElement(base, replayValues...)),
	}
	switch {
	case operation.Kind.IsConditionalPut():
		operation.Key = drawElement(base, replayKeys...)
	case operation.Kind == kv.OperationDeleteRange:
		operation.Value = []byte(operation.Key + drawElement(base, "2", "z"))
	case operation.Kind.IsTransfer():
		operation.Value, operation.Delta = []byte(drawElement(base, replayPrefixes...)), drawElement[int64](base, 1, 3, 100)
	}
	if g.drawOneIn(8) {
		operation.TTL = time.Second
	}
	return operation
}

func (g *level7Generator) drawNewTxn() (txn kv.Txn) {
	switch choice := g.IntN(8); {
	case choice < 2:
		return g.drawTxn()
	case choice < 5:
		name := drawElement(g.logGenerator, replayBarriers[2:]...)
		for rank := range uint32(2) {
			key, value := kv.FormatGatherKey(name, uint64(g.drawCaller(rank))), drawElement(g.logGenerator, replayValues...)
			txn.Operations = append(txn.Operations, kv.Operation{Kind: kv.OperationPutGathered, Key: key, Value: []byte(value)})
		}
		return txn
	case choice == 5:
		txn.Conditions = []kv.Condition{{
			Kind: kv.ConditionPrefixUnchangedSince, Key: drawElement(g.logGenerator, replayPrefixes...),
			Version: g.machine.version - g.Uint64N(min(g.machine.version, 20)+1),
		}}
	}
	for range 1 + g.IntN(3) {
		txn.Operations = append(txn.Operations, g.drawNewOperation())
	}
	return txn
}

func (g *level7Generator) encodeBody(id wire.CommitID, txn kv.Txn, user uint32) []byte {
	return new(wire.Codec).Append(nil, &wire.CommitBody{ID: id, RecentIndex: g.machine.index, Txn: txn, User: user})
}

// drawPart returns a new part, or one that was sent before.
func (g *level7Generator) drawPart() []byte {
	if len(g.parts) > 0 && g.drawOneIn(6) {
		return drawElement(g.logGenerator, g.parts[max(len(g.parts)-20, 0):]...)
	}
	g.sequence++
	part := g.encodeBody(wire.NewPartID(testGroup, wire.CommitID{Sequence: g.sequence}), g.drawNewTxn(), 0)
	g.parts = append(g.parts, part)
	return part
}

func (g *level7Generator) drawMergedCommit(user uint32, drawPart func() []byte) []byte {
	var parts []byte
	for range 1 + g.IntN(4) {
		parts = replicated.AppendSized(parts, drawPart())
	}
	g.sequence++
	return g.encodeBody(wire.NewGroupID(testGroup, g.sequence), wire.NewMergedTxn(drawElement(g.logGenerator, replayBarriers...), parts), user)
}

func (g *level7Generator) drawArrivalSets() *wire.ArrivalSets {
	name := drawElement(g.logGenerator, replayBarriers...)
	sets := &wire.ArrivalSets{Name: name, Round: g.machine.barriers.ChooseRound(name), Size: drawElement[uint32](g.logGenerator, 2, 2, 2, 2, 3)}
	if g.drawOneIn(8) {
		sets.Round = g.Uint64N(g.machine.barriers.GetSequence() + 2)
	}
	for range 1 + g.IntN(2) {
		rank := g.Uint32N(2)
		set := wire.ArrivalSet{
			ID: 1 + uint64(rank), Epoch: g.machine.index / 8, TTL: drawElement(g.logGenerator, time.Second, wire.MaxArrivalSetTTL),
			LogTime: g.machine.barriers.GetTime(g.machine.logTime), IsProvisional: g.drawOneIn(10), IsConfirmed: !g.drawOneIn(4),
		}
		if !g.drawOneIn(8) {
			set.Callers = []wire.Caller{g.drawCaller(rank)}
		}
		sets.ArrivalSets = append(sets.ArrivalSets, set)
	}
	return sets
}

func (g *level7Generator) drawNewCommand(tag uint64) []byte {
	user := drawElement[uint32](g.logGenerator, 0, 0, 0, 1)
	switch choice := g.IntN(40); {
	case choice < 8:
		return AppendCommit(nil, tag, g.encodeBody(wire.CommitID{Sequence: tag}, g.drawNewTxn(), user))
	case choice < 14:
		return AppendCommit(nil, tag, g.drawMergedCommit(user, g.drawPart))
	case choice < 17:
		return AppendCommit(nil, tag, g.drawPart())
	case choice < 26:
		return AppendArrivalSets(nil, tag, g.drawArrivalSets())
	case choice == 26:
		return drawElement(g.logGenerator, AppendExpiry(nil, MinExpiryCount), AppendPause(nil, time.Second))
	case choice == 27:
		return AppendMemoryLimit(nil, kv.MemoryLimit{
			Member: "kv1", Bytes: 1 << 30, QuotaBytes: drawElement[uint64](g.logGenerator, 8<<10, 1<<28, 1<<28), LeaseQuotaBytes: 1 << 20,
		})
	case choice == 28:
		staged := AppendCommit(nil, tag, g.encodeBody(wire.CommitID{Sequence: tag}, g.drawNewTxn(), user))
		return AppendFragment(AppendFragment(nil, staged, 0, len(staged)/2), staged, len(staged)/2, len(staged))
	}
	return g.drawCommand(tag)
}

// drawEntry returns the data of the next entry. One in 50 is the first of a new leader.
func (g *level7Generator) drawEntry(batch []byte, drawCommand func(tag uint64) []byte) []byte {
	if batch == nil && g.drawOneIn(50) {
		return nil
	}
	for position := range g.Uint64N(6) {
		batch = append(batch, drawCommand((g.machine.index+1)*8+position)...)
	}
	return EncodeEntry(time.Duration(g.IntN(400))*time.Millisecond, batch)
}

// replayLevel7Log is replayRandomLog for LevelCapacity.
func replayLevel7Log(t *testing.T, seed uint64, codeCounts map[kv.Code]int) []byte {
	g := newLevel7Generator(seed)
	levelCommands := map[uint64][]byte{1: AppendLevel(nil, LevelCapacity-FeatureLevel(seed%2)), replayEntryCount / 4: AppendLevel(nil, LevelCapacity)}
	output, snapshots := sha256.New(), history.New(history.Limits{})
	for index := uint64(1); index <= replayEntryCount; index++ {
		g.machine.Apply(index, g.drawEntry(levelCommands[index], g.drawNewCommand))
		if index == replayEntryCount || g.drawOneIn(3) {
			hashUpdate(t, output, snapshots, g.machine.Publish(), codeCounts)
			if g.drawOneIn(10) {
				g.machine = restoreState(t, g.machine.State())
			}
		}
	}
	return output.Sum(nil)[:8]
}

func TestLevel7LogsReplayAsInTheirRelease(t *testing.T) {
	var lines []string
	codeCounts := map[kv.Code]int{}
	for seed := range 5 * *replaySeedCount {
		lines = append(lines, fmt.Sprintf("seed %d %x\n", seed, replayLevel7Log(t, seed, codeCounts)))
	}
	t.Logf("replies by result: %v", codeCounts)
	compareReplayDigests(t, lines, goldenLevel7ReplayPath)
}
