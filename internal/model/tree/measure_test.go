package tree

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestMeasurePrefixAgreesWithSumOfEntries(t *testing.T) {
	random, editor, sizes := rand.New(rand.NewPCG(1, 2)), New(1).Edit(), map[string]Size{}
	for _, addedCount := range []int{0, 3, 30_000} {
		for range addedCount {
			key, valueBytes := fmt.Sprintf("%s%d", []string{"a/", "b", "\xff"}[random.IntN(3)], random.IntN(100_000)), 1<<random.IntN(13)
			editor.Put(key, make([]byte, valueBytes), 1)
			sizes[key] = computeEntrySize(len(key), valueBytes)
		}
		for _, prefix := range []string{"", "0", "a", "a/1", "a/12", "a/123", "b9", "b99999", "c", "\xff", "\xff5", "\xff\xff"} {
			var expected Size
			for key, size := range sizes {
				if strings.HasPrefix(key, prefix) {
					expected = expected.add(size)
				}
			}
			if actual := editor.MeasurePrefixSize(prefix); actual != expected {
				t.Errorf("prefix %q of %d keys has size %+v, expected %+v", prefix, len(sizes), actual, expected)
			}
		}
		editor.Finish()
	}
}

func TestEditorMeasuresBufferedWritesWithoutBuilding(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		w := drawWorkload(t)
		w.drawTree(t)
		w.editor.TakeFlushedBytes()
		for range 100 {
			w.applyOperations(1+w.random.IntN(6), 20)
			key := w.generateKey()
			switch w.random.IntN(8) {
			case 0:
				w.deletePrefix(key[:w.random.IntN(min(len(key), 6)+1)])
			case 1, 2:
				for range 3 {
					w.appendValue(key)
					w.editor.Size()
				}
			}
			for _, prefix := range []string{"", key[:w.random.IntN(min(len(key), 6))], key} {
				if actual, expected := w.editor.MeasurePrefixSize(prefix), w.model.measurePrefix(prefix); actual != expected {
					t.Fatalf("prefix %q has size %+v, expected %+v", prefix, actual, expected)
				}
			}
			if actual, expected := w.editor.Size(), w.model.measurePrefix(""); actual != expected {
				t.Fatalf("Size = %+v, expected %+v", actual, expected)
			}
		}
		if flushedBytes := w.editor.TakeFlushedBytes(); flushedBytes != 0 {
			t.Fatalf("measurements rewrote %d bytes of nodes, expected none", flushedBytes)
		}
	})
}

func (m model) measurePrefix(prefix string) (size Size) {
	for key, entry := range m {
		if strings.HasPrefix(key, prefix) {
			size = size.add(computeEntrySize(len(key), len(entry.value)))
		}
	}
	return size
}
