//go:build !race

package apply

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/state/statemachine"
	"holloway.example/rootcast/internal/state/txn"
)

// workCommitCount is the length of measureWork's load, whose first entry sets the quota instead.
const workCommitCount = 200

// measureWork returns the work of the repetitions of request, in a store whose memory quota has freeBytes.
func measureWork(t *testing.T, request kv.Txn, freeBytes uint64) int64 {
	t.Helper()
	log := buildLog(amplifyingShape{
		func() []kv.Txn { return append(buildPuts("a/"+longName, 1000, 0, 0), request) }, workCommitCount,
		func(int, *rand.Rand) kv.Txn { return request },
	}, statemachine.LevelIntegrity, 1, false)
	applier := log.applySetup(t)
	limit := kv.MemoryLimit{Bytes: 1 << 30, QuotaBytes: applier.update.Tree.Size().Footprint + freeBytes, LeaseQuotaBytes: 32 << 20}
	log.load[0].Data = statemachine.EncodeEntry(0, statemachine.AppendMemoryLimit(nil, limit))
	previousBytes, previousVersion := applier.work.totalBytes, applier.update.Version
	for _, entry := range log.load {
		applier.applyEntry(entry)
	}
	if applier.startBuild(0)(); applier.update.Version != previousVersion+workCommitCount-1 {
		t.Fatalf("%d commits were applied, expected %d", applier.update.Version-previousVersion, workCommitCount-1)
	}
	return applier.work.totalBytes - previousBytes
}

// Each commit fits the memory quota only by the exact size of the directory that it replaces.
func TestFullQuotaForcesNoBuild(t *testing.T) {
	replacement := buildTxn(kv.Operation{Kind: kv.OperationDeletePrefix, Key: "b/"},
		kv.Operation{Kind: kv.OperationPut, Key: "b/0", Value: make([]byte, 100)}, kv.Operation{Kind: kv.OperationPut, Key: "a/" + longName + "0"})
	// The measurement of that directory is one seek, which counts as 60 visits.
	seekBytes := (workCommitCount - 1) * (convertToWorkBytes(txn.Cost{KeyCount: 3, ScannedCount: 60}) - convertToWorkBytes(txn.Cost{KeyCount: 3}))
	if fullBytes, freeBytes := measureWork(t, replacement, 0), measureWork(t, replacement, tree.MaxBufferedBytes); fullBytes != freeBytes+seekBytes {
		t.Errorf("the work is %d bytes at the quota, expected the %d below it and %d for seeks", fullBytes, freeBytes, seekBytes)
	}
}

// The scans of directory b/ skip so many puts which a prefix deletion has canceled that they force builds.
func TestForcedBuildsCountAsWork(t *testing.T) {
	measureScans := func(directory string) int64 {
		request := buildTxn(kv.Operation{Kind: kv.OperationPut, Key: "a/" + longName + "0"})
		for index := range 60 {
			key := fmt.Sprint("b/", index)
			request.Conditions = append(request.Conditions, kv.Condition{Kind: kv.ConditionPrefixUnchangedSince, Key: directory, Version: math.MaxInt64})
			request.Operations = append(request.Operations, kv.Operation{Kind: kv.OperationPut, Key: key}, kv.Operation{Kind: kv.OperationDeleteRawPrefix, Key: key})
		}
		return measureWork(t, request, tree.MaxBufferedBytes)
	}
	if forcedBytes, plainBytes := measureScans("b/"), measureScans("c/"); forcedBytes <= plainBytes {
		t.Errorf("the work is %d bytes with forced builds, expected more than the %d without", forcedBytes, plainBytes)
	}
}
