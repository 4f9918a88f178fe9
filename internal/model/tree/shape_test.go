package tree

import (
	"encoding/binary"
	"math"
	"testing"

	"holloway.example/rootcast/internal/model/kv"
)

// TestChainOfOver65535LevelsKeepsItsKeys builds the tree of full leaves whose priorities rise in key order.
func TestChainOfOver65535LevelsKeepsItsKeys(t *testing.T) {
	t.Parallel()
	const leafCount = (maxChildCount - 1) * (math.MaxUint16 + 2)
	payload := appendPayload(nil, kv.Item{Version: 1})
	chain := buildFirst(1, func(b *builder) subtree {
		for index := range uint32(leafCount) {
			key := binary.BigEndian.AppendUint32(nil, index)
			b.addEntry(record{key: key, payload: payload, shape: shape{firstPriority: index + 1, weight: maxLeafWeight}})
		}
		return b.finish()
	})
	for _, index := range []uint32{0, leafCount / 2, leafCount - 1} {
		if _, item := chain.Value(binary.BigEndian.AppendUint32(nil, index)); item.Version != 1 {
			t.Errorf("key %d has version %d, expected 1", index, item.Version)
		}
	}
}
