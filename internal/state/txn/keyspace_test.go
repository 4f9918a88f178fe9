package txn

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/state/statetest"
)

func TestMergedAppendsWriteTheSameTree(t *testing.T) {
	kinds := []kv.OperationKind{
		kv.OperationAppend, kv.OperationAppend, kv.OperationAppend, kv.OperationPut, kv.OperationDelete, kv.OperationDeleteRawPrefix,
	}
	rapid.Check(t, func(t *rapid.T) {
		entry := []byte("0123456789")
		operations := rapid.SliceOfN(rapid.Custom(func(t *rapid.T) kv.Operation {
			return kv.Operation{
				Kind: rapid.SampledFrom(kinds).Draw(t, "kind"), Key: rapid.SampledFrom([]string{"a", "ab", "b"}).Draw(t, "key"),
				Value: entry[rapid.IntRange(0, 5).Draw(t, "offset"):][:rapid.IntRange(0, 3).Draw(t, "size")],
			}
		}), 1, 60).Draw(t, "operations")
		separate, merged := tree.New(1).Edit(), tree.New(1).Edit()
		merged.MaxRewrittenBytes = rapid.IntRange(0, 1).Draw(t, "maxRewrittenBytes")
		for single := range slices.Chunk(operations, 1) {
			new(WriteSet).ReplayOperations(separate, single, 1)
			separate.Finish()
		}
		new(WriteSet).ReplayOperations(merged, operations, 1)
		expected, _ := separate.Finish()
		actual, _ := merged.Finish()
		statetest.RequireEqual(t, "root", actual.Root(), expected.Root())
		statetest.RequireEqual(t, "log entry", string(entry), "0123456789")
	})
}
