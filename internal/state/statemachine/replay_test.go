package statemachine

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"hash"
	"maps"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/history"
)

// Release 0.8.0 produced the golden digests with this file, in which only the names of the history differed. A change
// of the generator needs new ones from that release, never from the code under test.
const (
	goldenReplayPath = "testdata/replay-0.8.0.txt"
	replayEntryCount = 150
)

var (
	replaySeedCount  = flag.Uint64("replay-seeds", 20, "number of random logs for each feature level")
	replayOutputPath = flag.String("replay-output", "", "write the digests of one test's random logs to this file, and compare none")
)

var (
	replayKeys     = []string{"a", "a/1", "a/2", "a/n", "a/x/1", "a/x/n", "ab", "b/1", "b/n", "b/x/1", "c"}
	replayPrefixes = []string{"a/", "a/x/", "b/", "b/x/"}
	replayValues   = []string{"", "1", "1", "-7", "42", "text", "9223372036854775807", strings.Repeat("9", 30), strings.Repeat("v", 1500)}
)

// logGenerator draws commands that reach every refusal of a commit.
type logGenerator struct {
	*rand.Rand
	machine *Machine
	bodies  [][]byte
	leases  []kv.LeaseID
}

func drawElement[T any](g *logGenerator, values ...T) T { return values[g.IntN(len(values))] }

func (g *logGenerator) drawOneIn(count int) bool { return g.IntN(count) == 0 }

func (g *logGenerator) drawLease() kv.LeaseID {
	return drawElement(g, g.leases[max(len(g.leases)-3, 0):]...)
}

func (g *logGenerator) drawOperation(keys []string, isBlind bool) kv.Operation {
	operation := kv.Operation{Kind: kv.OperationPut, Key: drawElement(g, keys...), Value: []byte(drawElement(g, replayValues...))}
	switch choice := g.IntN(16); {
	case choice < 2:
		operation.Lease = g.drawLease()
	case choice < 4:
		operation.TTL = drawElement(g, time.Second, time.Minute)
	case choice < 7:
		operation.Kind, operation.ReportsSize = kv.OperationDelete, !isBlind && g.drawOneIn(3)
	case choice == 7 && g.drawOneIn(2):
		operation.Kind = kv.OperationDeleteRawPrefix
	case choice == 7:
		operation.Kind, operation.Key = kv.OperationDeletePrefix, drawElement(g, replayPrefixes...)
	case choice < 10 && !isBlind:
		operation.Kind, operation.Value, operation.Delta = kv.OperationAdd, nil, drawElement[int64](g, 0, 1, 1, -3, 1000, math.MinInt64)
	case choice < 12 && !isBlind:
		operation.Kind, operation.ReportsSize = kv.OperationAppend, g.drawOneIn(4)
	}
	if g.drawOneIn(60) {
		operation.Kind = kv.OperationKind(g.IntN(14))
	}
	return operation
}

func (g *logGenerator) drawTxn() (txn kv.Txn) {
	switch g.IntN(25) {
	case 0, 1:
		g.leases = append(g.leases, kv.LeaseID(g.machine.version+1))
		return kv.Txn{Operations: []kv.Operation{{Kind: kv.OperationGrantLease, TTL: drawElement(g, 2*time.Second, time.Minute)}}}
	case 2:
		return kv.Txn{Operations: []kv.Operation{{Kind: kv.OperationRevokeLease, Lease: g.drawLease()}}}
	}
	keys, isBlind := drawElement(g, replayKeys, replayKeys[1:6], replayKeys[2:4]), g.drawOneIn(3)
	for range drawElement(g, 1, 1, 2, 3, 5, 12) {
		txn.Operations = append(txn.Operations, g.drawOperation(keys, isBlind))
	}
	for range drawElement(g, 0, 0, 0, 0, 1, 2) {
		txn.Conditions = append(txn.Conditions, kv.Condition{
			Kind: kv.ConditionKind(1 + g.IntN(4)), Key: drawElement(g, keys...),
			Version: g.machine.version - g.Uint64N(min(g.machine.version, 5)+1), Value: []byte(drawElement(g, replayValues...)),
		})
	}
	// The quota marker, as release 0.8.0 encodes it.
	if first := &txn.Operations[0]; g.drawOneIn(4) && first.Kind == kv.OperationAdd {
		first.Value = []byte("QUOTA")
	} else if g.drawOneIn(4) {
		first.Delta = -0x51554f5441
	}
	return txn
}

func (g *logGenerator) drawCommand(tag uint64) []byte {
	user := drawElement[uint32](g, 0, 0, 0, 1, 1, 2)
	var codec wire.Codec
	switch choice := g.IntN(24); {
	case choice < 2:
		kind := drawElement(g, kv.ChangeGrantWrite, kv.ChangeGrantWrite, kv.ChangeStartJob, kv.ChangeSetQuota, kv.PolicyChangeKind(1+g.IntN(9)))
		return AppendPolicyChanges(nil, tag, wire.PolicyChanges{{
			Kind: kind, User: max(user, 1), Prefix: []byte(drawElement(g, replayPrefixes...)), Bytes: drawElement[uint64](g, 30, 1600, 4000, 1<<30),
		}})
	case choice == 2:
		return AppendRenewal(nil, tag, &wire.Renew{Leases: []kv.LeaseID{g.drawLease()}, Users: []uint32{user}})
	case choice == 3:
		round, _ := g.machine.DescribeBarrier("a/x", false)
		arrive := wire.Arrive{Timeout: time.Minute, Name: drawElement(g, "a/x", "b/1"), Round: round, Size: 2, Ranks: []uint32{g.Uint32N(2)}}
		return appendCommand(nil, command{kind: commandArrival, tag: tag, body: codec.Append(nil, &arrive)})
	case choice < 6 && len(g.bodies) > 0:
		return AppendCommit(nil, tag, drawElement(g, g.bodies...))
	}
	body := codec.Append(nil, &wire.CommitBody{ID: wire.CommitID{Sequence: tag}, RecentIndex: g.machine.index, Txn: g.drawTxn(), User: user})
	g.bodies = append(g.bodies, body)
	return AppendCommit(nil, tag, body)
}

// hashUpdate covers the state, the replies, what watches see, and the unpublished versions.
func hashUpdate(t *testing.T, output hash.Hash, snapshots *history.History, update *Update, codeCounts map[kv.Code]int) {
	fmt.Fprintf(output, "%x %q %q %d", update.Digest, update.Keys, update.Prefixes, update.ExpiredCount)
	var codec wire.Codec
	for _, event := range update.Commits {
		codeCounts[event.Reply.Result]++
		fmt.Fprintf(output, "%d %x", event.Tag, codec.Append(nil, &event.Reply))
	}
	for _, event := range update.Barriers {
		fmt.Fprintln(output, event.Tag, event.Name, event.Reply.Outcome, event.Reply.Version)
	}
	snapshots.Add(update.GetHistoryUpdate(), 0)
	for version := update.PreviousVersion + 1; version < update.Version && !update.IsReset; version++ {
		pinned, err := snapshots.Pin(version, 0)
		requireEqual(t, "error of Pin", err, nil)
		fmt.Fprintf(output, "%x", pinned.Root())
	}
}

// replayRandomLog returns a digest of all effects of a log that ends at level. With an odd seed, it starts at a lower one.
func replayRandomLog(t *testing.T, level FeatureLevel, seed uint64, codeCounts map[kv.Code]int) []byte {
	g := &logGenerator{Rand: rand.New(rand.NewPCG(seed, uint64(level))), leases: []kv.LeaseID{1}}
	g.machine = New(testStore, 1, Limits{
		QuotaBytes: drawElement[uint64](g, 60, 3100, 6000, 0), CommitRecordCount: drawElement[uint64](g, 64, 0),
		LeaseCount: drawElement[uint64](g, 3, 0), LeasedKeyBytes: drawElement[uint64](g, 300, 900, 0),
	})
	firstLevel := level
	if seed%2 == 1 {
		firstLevel = LevelInitial + FeatureLevel(g.IntN(int(level)))
	}
	output, snapshots := sha256.New(), history.New(history.Limits{})
	for index := uint64(1); index <= replayEntryCount; index++ {
		var batch []byte
		switch index {
		case 1:
			batch = AppendLevel(nil, firstLevel)
		case replayEntryCount / 2:
			batch = AppendLevel(nil, level)
		}
		for position := range g.Uint64N(6) {
			batch = append(batch, g.drawCommand(index*8+position)...)
		}
		g.machine.Apply(index, EncodeEntry(time.Duration(g.IntN(400))*time.Millisecond, batch))
		if index == replayEntryCount || g.drawOneIn(3) {
			hashUpdate(t, output, snapshots, g.machine.Publish(), codeCounts)
			if g.drawOneIn(10) {
				g.machine = restoreState(t, g.machine.State())
			}
		}
	}
	return output.Sum(nil)[:8]
}

func TestRandomLogsReplayAsInEarlierRelease(t *testing.T) {
	var lines []string
	codeCounts := map[kv.Code]int{}
	for level := LevelInitial; level <= LevelProvenance; level++ {
		for seed := range *replaySeedCount {
			lines = append(lines, fmt.Sprintf("level %d seed %d %x\n", level, seed, replayRandomLog(t, level, seed, codeCounts)))
		}
	}
	t.Logf("replies by result: %v", codeCounts)
	compareReplayDigests(t, lines, goldenReplayPath)
	requireEqual(t, "results that the logs reach", slices.Sorted(maps.Keys(codeCounts)), []kv.Code{
		kv.CodeOK, kv.CodeNotFound, kv.CodeConditionFailed, kv.CodeOutcomeUnknown, kv.CodeSnapshotExpired, kv.CodeQuotaExceeded,
		kv.CodePermissionDenied, kv.CodeInvalidArgument, kv.CodeLeaseExpired,
	})
}

func compareReplayDigests(t *testing.T, lines []string, goldenPath string) {
	if *replayOutputPath != "" {
		requireEqual(t, "error of WriteFile", os.WriteFile(*replayOutputPath, []byte(strings.Join(lines, "")), 0o600), nil)
		return
	}
	golden, err := os.ReadFile(goldenPath)
	requireEqual(t, "error of ReadFile", err, nil)
	expectedLines := slices.Collect(strings.Lines(string(golden)))
	requireEqual(t, "line count", len(lines), len(expectedLines))
	for index, line := range lines {
		requireEqual(t, "digest", line, expectedLines[index])
	}
}
