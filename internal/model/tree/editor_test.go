package tree

import (
	"fmt"
	"maps"
	"runtime"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"holloway.example/rootcast/internal/model/kv"
)

func TestEditorReadsBufferedWrites(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		w := drawWorkload(t)
		w.drawTree(t)
		for step := range 300 {
			w.applyOperations(1, 30)
			key := w.generateKey()
			value, item := w.editor.Value(key)
			w.model.checkValue(t, key, value, item)
			w.model.checkValue(t, key, value, w.editor.Item(key))
			if bound, footprint := w.editor.SizeBound().Footprint, w.model.computeFootprint(); bound < footprint {
				t.Fatalf("the bound on the footprint is %d, expected at least %d", bound, footprint)
			}
			if step%100 != 99 {
				continue
			}
			bound, expected := w.editor.DataBytesBound(), w.model.computeDataBytes()
			if w.editor.DataBytes() != expected || bound < expected {
				t.Fatalf("DataBytes = %d and DataBytesBound = %d, expected %d", w.editor.DataBytes(), bound, expected)
			}
		}
		w.model.checkTree(t, w.drawTree(t))
	})
}

// TestDeepTree covers parallel application and structural changes several levels up.
func TestDeepTree(t *testing.T) {
	t.Parallel()
	w := newWorkload(1, 2, 40_000, 600)
	w.applyOperations(30_000, 0)
	for _, batchSize := range []int{1, 1, 1, 7, 60, 900, 9000} {
		for range max(200/batchSize, 1) {
			w.applyOperations(batchSize, 50)
			w.editor.Finish()
		}
		for range 3000 {
			w.put(w.generateKey())
		}
		tree, _ := w.editor.Finish()
		if expected := w.model.computeRoot(tree.Seed()); tree.Root() != expected {
			t.Fatalf("after batches of %d, Root = %x, expected %x", batchSize, tree.Root(), expected)
		}
	}
}

func TestDeletingEveryKeyRestoresEmptyRoot(t *testing.T) {
	t.Parallel()
	w := newWorkload(3, 4, 3000, 1000)
	for range 3000 {
		w.put(w.generateKey())
	}
	tree, _ := w.editor.Finish()
	for _, key := range w.model.sortKeys() { // Each deletion removes the first key of every node on its path.
		w.editor.Delete(key)
		w.editor.Finish()
	}
	model{}.checkTree(t, w.editor.base)
	editor := tree.Edit()
	editor.DeletePrefix("")
	tree, _ = editor.Finish()
	model{}.checkTree(t, tree)
}

func TestInterleavedPutsAndPrefixDeletions(t *testing.T) {
	t.Parallel()
	editor, expected := New(5).Edit(), model{}
	for number := range 20_000 {
		kept := fmt.Sprintf("job/%d/kept", number)
		editor.Put(kept, nil, 1)
		editor.DeletePrefix(fmt.Sprintf("job/%d/", number-number%2*700))
		if number%2 == 1 {
			expected[kept] = modelEntry{version: 1}
			delete(expected, fmt.Sprintf("job/%d/kept", number-700))
		}
	}
	tree, _ := editor.Finish()
	expected.checkTree(t, tree)
}

func TestAppendSharesFullChunks(t *testing.T) {
	t.Parallel()
	value := generateBytes(1, kv.MaxValueBytes)
	editor := New(1).Edit()
	editor.Put("log", value[:len(value)-10], 1)
	before, _ := editor.Finish()
	editor.Append("log", value[len(value)-10:], 2)
	after, replacedBytes := editor.Finish()
	model{"log": {value, 2}}.checkTree(t, after)

	_, oldManifest := before.root.node.findItem([]byte("log"))
	_, newManifest := after.root.node.findItem([]byte("log"))
	last := oldManifest.count() - 1
	if !slices.Equal(oldManifest.links()[:last], newManifest.links()[:last]) {
		t.Error("Append copied a full chunk")
	}
	if expected := before.root.node.size() + oldManifest.size() + oldManifest.links()[last].size(); replacedBytes != uint64(expected) {
		t.Errorf("replacedBytes = %d, expected %d", replacedBytes, expected)
	}
	runtime.KeepAlive([]Tree{before, after})
}

func TestDiff(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		w := drawWorkload(t)
		oldTree := w.drawTree(t)
		oldModel := maps.Clone(w.model)
		newTree := w.drawTree(t)
		union := maps.Clone(oldModel)
		maps.Copy(union, w.model)
		bounds := rapid.SampledFrom(append(union.sortKeys(), ""))
		start, end := bounds.Draw(t, "start")+rapid.SampledFrom([]string{"", "\x00"}).Draw(t, "suffix"), bounds.Draw(t, "end")
		expected := slices.DeleteFunc(union.sortKeys(), func(key string) bool {
			return oldModel[key].version == w.model[key].version || key < start || end != "" && key >= end
		})
		var actual []string
		for key, item := range Diff(oldTree, newTree, []byte(start), append([]byte(nil), end...)) {
			actual = append(actual, string(key))
			value, _ := newTree.Value(key)
			w.model.checkValue(t, string(key), value, item)
		}
		if !slices.Equal(actual, expected) {
			t.Fatalf("Diff = %.20q, expected %.20q", actual, expected)
		}
		for range Diff(newTree, oldTree, nil, nil) {
			break // The runtime panics if Diff continues.
		}
	})
}

// TestFormatIsStable fails on any change that would make stored checkpoints fail their root check.
func TestFormatIsStable(t *testing.T) {
	t.Parallel()
	editor := loadTree(20_000).Edit()
	editor.Put("large", generateBytes(1, 100_000), 1)
	tree, _ := editor.Finish()
	const expected = "5a0e68daf097870580c1e28f97635eb434623732b86ef89703d8374270997168"
	if actual := fmt.Sprintf("%x", tree.Root()); actual != expected {
		t.Errorf("Root = %s, expected %s", actual, expected)
	}
}

// TestManyPrefixDeletionsInOneBatch covers parallel deletion, and ranges that are adjacent, nested or empty.
func TestManyPrefixDeletionsInOneBatch(t *testing.T) {
	t.Parallel()
	w := newWorkload(7, 8, 40_000, 100)
	for range 30_000 {
		w.put(w.generateKey())
	}
	before, _ := w.editor.Finish()
	w.editor.DeletePrefix("absent/")
	if after, replacedBytes := w.editor.Finish(); after.Root() != before.Root() || replacedBytes != 0 {
		t.Errorf("deleting an absent prefix replaced %d bytes", replacedBytes)
	}
	deleted := map[string]bool{}
	for range 8 * minForkRanges {
		prefix := w.generateKey()
		prefix = prefix[:min(len(prefix), 5+w.random.IntN(2))]
		deleted[prefix] = true
		w.editor.DeletePrefix(prefix)
	}
	maps.DeleteFunc(w.model, func(key string, _ modelEntry) bool {
		return slices.ContainsFunc([]int{3, 4, 5, 6}, func(size int) bool { return deleted[key[:min(len(key), size)]] })
	})
	after, _ := w.editor.Finish()
	w.model.checkTree(t, after)
}

func TestAppendsOfOneBatchAreOneWrite(t *testing.T) {
	t.Parallel()
	editor, expected := New(1).Edit(), generateBytes(1, 3*ChunkBytes)
	for suffix := range slices.Chunk(expected, 100) {
		editor.Append("log", suffix, 1)
		editor.DeletePrefix("other/")
	}
	if len(editor.writes) != 1 {
		t.Errorf("the editor has %d writes, expected 1", len(editor.writes))
	}
	tree, _ := editor.Finish()
	model{"log": {expected, 1}}.checkTree(t, tree)
}
