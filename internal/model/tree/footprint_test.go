package tree

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/slab"
)

// The test measures the blocks of the whole process, so it is not parallel.
func TestFootprintCoversTheMemoryOfEachShape(t *testing.T) {
	const treeBytes = 16 << 20
	random := rand.NewChaCha8([32]byte{})
	for _, keyBytes := range []int{4, 16, 40, 300, kv.MaxKeyBytes} {
		for _, valueBytes := range []int{0, 8, 110, 500, 700, 1000, 1030, kv.MaxInlineBytes, kv.MaxInlineBytes + 1, 4096, 16 << 10, ChunkBytes + 1, 1 << 20} {
			editor, key, value := New(1).Edit(), make([]byte, keyBytes), make([]byte, valueBytes)
			for range min(treeBytes/ComputeFootprint(keyBytes, valueBytes), 50_000) {
				_, _ = random.Read(key) // Random keys share no prefix, which is the worst case.
				editor.Put(string(key), value, 1<<55)
			}
			Reclaim()
			initialBytes := slab.ReadStats().LiveBytes
			built, _ := editor.Finish()
			Reclaim()
			memoryBytes := slab.ReadStats().LiveBytes - initialBytes
			ratio := float64(memoryBytes) / float64(built.Size().Footprint)
			description := fmt.Sprintf("key %d B, value %d B: %d B for each entry, %.2f of the footprint", keyBytes, valueBytes, memoryBytes/built.KeyCount(), ratio)
			t.Log(description)
			if ratio < 0.8 || ratio > 1.02 {
				t.Errorf("%s, expected 0.8 to 1.02", description)
			}
		}
	}
}
