package checkpoint

import (
	"fmt"
	"math"
	"testing"

	"github.com/zeebo/xxh3"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/statemachine"
)

// buildDeepState puts keys whose priorities fall in key order, each with a leaf of its own.
func buildDeepState(keyCount int) *statemachine.State {
	const seed = 1
	var body wire.CommitBody
	for index := range keyCount {
		key := fmt.Appendf(nil, "%05d...", index)
		for nonce := 0; xxh3.HashSeed(key, seed)/(math.MaxUint64/uint64(keyCount)) != uint64(keyCount-1-index); nonce++ {
			key[5], key[6], key[7] = byte(nonce), byte(nonce>>8), byte(nonce>>16)
		}
		body.Txn.Operations = append(body.Txn.Operations, kv.Operation{Kind: kv.OperationPut, Key: string(key), Value: make([]byte, 2048)})
	}
	machine := statemachine.New(1, seed, statemachine.Limits{})
	machine.Apply(1, statemachine.EncodeEntry(0, statemachine.AppendCommit(nil, 1, new(wire.Codec).Append(nil, &body))))
	machine.Publish()
	return machine.State()
}

func TestDeepTreeHasFewParts(t *testing.T) {
	state, importer, partIDs := buildDeepState(maxSubtreePartCount+512), statemachine.NewImporter(), map[tree.Hash]bool{}
	cursor := NewPartCursor(&base.Config{Memory: base.UnlimitedMemory{}}, state, func(id tree.Hash) (bool, error) {
		partIDs[id] = true
		return false, nil
	})
	defer cursor.Close()
	if isLast, err := cursor.VisitChunk(math.MaxInt, importer.Add); err != nil || !isLast {
		t.Fatalf("VisitChunk returned %t, %v; expected the last chunk", isLast, err)
	}
	if _, err := importer.Finish(); err != nil {
		t.Error(err)
	}
	if count := len(partIDs); count < partDivisor || count > 2*partDivisor {
		t.Errorf("the checkpoint has %d parts, expected %d to %d", count, partDivisor, 2*partDivisor)
	}
}
