//go:build !race

package apply

import (
	"math/rand/v2"
	"testing"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/state/statemachine"
)

// Each commit fits the memory quota only by the exact size of the directory that it replaces, which forces a build.
func TestForcedBuildsCountAsWork(t *testing.T) {
	const commitCount = 200
	measureWork := func(freeBytes uint64) int64 {
		replacement := buildTxn(kv.Operation{Kind: kv.OperationDeletePrefix, Key: "b/"},
			kv.Operation{Kind: kv.OperationPut, Key: "b/0", Value: make([]byte, 100)}, kv.Operation{Kind: kv.OperationPut, Key: "a/" + longName + "0"})
		log := buildLog(amplifyingShape{
			func() []kv.Txn { return append(buildPuts("a/"+longName, 1000, 0, 0), replacement) }, commitCount,
			func(int, *rand.Rand) kv.Txn { return replacement },
		}, statemachine.LevelIntegrity, 1, false)
		applier := log.applySetup(t)
		limit := kv.MemoryLimit{Bytes: 1 << 30, QuotaBytes: applier.update.Tree.Size().Footprint + freeBytes, LeaseQuotaBytes: 32 << 20}
		log.load[0].Data = statemachine.EncodeEntry(0, statemachine.AppendMemoryLimit(nil, limit))
		previousBytes, previousVersion := applier.work.totalBytes, applier.update.Version
		for _, entry := range log.load {
			applier.applyEntry(entry)
		}
		if applier.startBuild(0)(); applier.update.Version != previousVersion+commitCount-1 {
			t.Fatalf("%d commits were applied, expected %d", applier.update.Version-previousVersion, commitCount-1)
		}
		return applier.work.totalBytes - previousBytes
	}
	if fullBytes, freeBytes := measureWork(0), measureWork(tree.MaxBufferedBytes); fullBytes < 2*freeBytes {
		t.Errorf("the work is %d bytes at the quota and %d below it, expected at least twice as much", fullBytes, freeBytes)
	}
}
