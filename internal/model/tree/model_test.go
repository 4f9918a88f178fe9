package tree

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"holloway.example/rootcast/internal/model/kv"
)

// model is the plain map that a tree is compared with.
type model map[string]modelEntry

type modelEntry struct {
	value   []byte
	version uint64
}

func (m model) sortKeys() []string { return slices.Sorted(maps.Keys(m)) }

// workload applies the same random operations to an editor and to a model.
type workload struct {
	random       *rand.Rand
	editor       *Editor
	model        model
	version      uint64
	keySpace     int
	maxValueSize int
	// retainedValues are the values of puts that the editor may hold until its batch is applied.
	retainedValues [][]byte
}

func newWorkload(workloadSeed, treeSeed uint64, keySpace, maxValueSize int) *workload {
	return &workload{
		random: rand.New(rand.NewPCG(workloadSeed, 0)), editor: New(treeSeed).Edit(), model: model{},
		keySpace: keySpace, maxValueSize: maxValueSize,
	}
}

func drawWorkload(t *rapid.T) *workload {
	return newWorkload(
		rapid.Uint64().Draw(t, "workloadSeed"), rapid.Uint64().Draw(t, "treeSeed"),
		rapid.SampledFrom([]int{5, 40, 300, 1200}).Draw(t, "keySpace"),
		rapid.SampledFrom([]int{4, 300, kv.MaxInlineBytes}).Draw(t, "maxValueSize"))
}

// generateKey returns keys of which some are prefixes of others, end in 0xff or are as long as allowed.
func (w *workload) generateKey() string {
	number := w.random.IntN(w.keySpace)
	key := fmt.Sprintf("%c/%d", "a\x00\xffb"[number%4], number/4)
	switch number % 23 {
	case 0:
		return key + "\xff"
	case 1:
		return key + strings.Repeat("x", kv.MaxKeyBytes-len(key))
	}
	return key
}

func (w *workload) generateValue() []byte {
	size := w.random.IntN(w.maxValueSize + 1)
	if w.random.IntN(w.keySpace/4+10) == 0 {
		size = []int{kv.MaxInlineBytes, ChunkBytes, 2 * ChunkBytes}[w.random.IntN(3)] + w.random.IntN(3) - 1
	}
	return generateBytes(w.random.Uint64(), size)
}

// generateBytes returns size bytes whose period does not divide ChunkBytes.
func generateBytes(seed uint64, size int) []byte {
	pattern := fmt.Appendf(nil, "<%021d>", seed)
	return bytes.Repeat(pattern, size/len(pattern)+1)[:size]
}

// applyOperations applies count operations, of which about deletePercent are deletions.
func (w *workload) applyOperations(count, deletePercent int) {
	for range count {
		w.version++
		key := w.generateKey()
		switch {
		case w.random.IntN(count+20) == 0:
			w.deletePrefix(key[:min(len(key), 1+w.random.IntN(5))])
		case w.random.IntN(count+40) == 0:
			go w.editor.Seal(func(Tree, Replacement) {})()
		case w.random.IntN(100) < deletePercent:
			w.editor.Delete(key)
			delete(w.model, key)
		case w.random.IntN(10) == 0:
			w.appendValue(key)
		default:
			w.put(key)
		}
	}
}

func (w *workload) deletePrefix(prefix string) {
	w.editor.DeletePrefix(prefix)
	maps.DeleteFunc(w.model, func(key string, _ modelEntry) bool { return strings.HasPrefix(key, prefix) })
}

func (w *workload) appendValue(key string) {
	suffix := w.generateValue()
	w.editor.Append(key, suffix, w.version)
	w.model[key] = modelEntry{slices.Concat(w.model[key].value, suffix), w.version}
}

func (w *workload) put(key string) {
	w.version++
	value := w.generateValue()
	w.model[key] = modelEntry{slices.Clone(value), w.version}
	w.editor.Put(key, value, w.version)
	if len(value) <= kv.MaxInlineBytes {
		clear(value) // The editor must have copied it.
	} else {
		w.retainedValues = append(w.retainedValues, value)
	}
}

// drawTree applies one batch and returns the resulting tree.
func (w *workload) drawTree(t *rapid.T) Tree {
	w.applyOperations(
		rapid.SampledFrom([]int{1, 3, 30, w.keySpace}).Draw(t, "operationCount"),
		rapid.SampledFrom([]int{0, 30, 95}).Draw(t, "deletePercent"))
	tree, _ := w.editor.Finish()
	for _, value := range w.retainedValues {
		clear(value) // Neither the tree nor the editor may refer to it any longer.
	}
	w.retainedValues = nil
	return tree
}

// buildReference builds the canonical tree of sorted entries by the recursive definition in shape.go.
func buildReference(b *builder, entries []record) (shape, []record) {
	if len(entries) == 1 {
		return entries[0].shape, entries
	}
	split := 1
	for index := range entries[1:] {
		if entries[index+1].shape.firstPriority > entries[split].shape.firstPriority {
			split = index + 1
		}
	}
	leftShape, left := buildReference(b, entries[:split])
	rightShape, right := buildReference(b, entries[split:])
	joined := joinShapes(leftShape, rightShape)
	if leftShape.level != joined.level {
		left = []record{b.encodeReference(leftShape, left)}
	}
	if rightShape.level != joined.level {
		right = []record{b.encodeReference(rightShape, right)}
	}
	return joined, slices.Concat(left, right)
}

func (b *builder) encodeReference(nodeShape shape, records []record) record {
	tree := b.encodeGroup(nodeShape, records, nil)
	tree.completeHash()
	return record{key: records[0].key, payload: tree.hash[:], link: tree.node, shape: nodeShape}
}

// computeRoot returns the root that the model's entries must have, with a builder only as an allocator.
func (m model) computeRoot(seed uint64) Hash {
	return buildFirst(seed, m.buildTree).Root()
}

func (m model) buildTree(b *builder) subtree {
	if len(m) == 0 {
		return subtree{}
	}
	var entries []record
	for _, key := range m.sortKeys() {
		entry := record{key: []byte(key)}
		item := kv.Item{Version: m[key].version, Size: uint32(len(m[key].value)), Data: m[key].value}
		if item.IsChunked() {
			entry.link = b.buildManifest(nil, &pendingValue{tail: item.Data})
			hash := entry.link.computeHash()
			item.Data = hash[:]
		}
		entry.payload = appendPayload(nil, item)
		entry.shape = computeEntryShape(b.build.seed, entry.key, entry.payload)
		entries = append(entries, entry)
	}
	rootShape, records := buildReference(b, entries)
	return b.encodeGroup(rootShape, records, nil)
}

func (m model) computeDataBytes() (dataBytes uint64) {
	for key, entry := range m {
		dataBytes += uint64(len(key) + len(entry.value))
	}
	return dataBytes
}

func (m model) computeFootprint() (footprint uint64) {
	for key, entry := range m {
		footprint += ComputeFootprint(len(key), len(entry.value))
	}
	return footprint
}

func (m model) checkValue(t rapid.TB, key string, value []byte, item kv.Item) {
	if expected := m[key]; item.Version != expected.version || int(item.Size) != len(value) || !bytes.Equal(value, expected.value) {
		t.Fatalf("key %.20q has version %d, size %d and value %.20q, expected version %d and value %.20q",
			key, item.Version, item.Size, value, expected.version, expected.value)
	}
}

// checkTree compares everything that tree exposes with the model.
func (m model) checkTree(t rapid.TB, tree Tree) {
	var keys []string
	for key := range tree.All(nil) {
		keys = append(keys, string(key))
		value, item := tree.Value(key)
		m.checkValue(t, string(key), value, item)
	}
	if !slices.Equal(keys, m.sortKeys()) {
		t.Fatalf("the tree's %d keys differ from the model's %d", len(keys), len(m))
	}
	if tree.KeyCount() != uint64(len(m)) || tree.DataBytes() != m.computeDataBytes() {
		t.Fatalf("KeyCount = %d and DataBytes = %d, expected %d and %d", tree.KeyCount(), tree.DataBytes(), len(m), m.computeDataBytes())
	}
	if expected := m.computeFootprint(); tree.Size().Footprint != expected {
		t.Fatalf("Footprint = %d, expected %d", tree.Size().Footprint, expected)
	}
	reference := buildFirst(tree.Seed(), m.buildTree)
	if tree.Root() != reference.Root() {
		t.Fatalf("Root = %x, expected %x", tree.Root(), reference.Root())
	}
	checkUnhashedFields(t, tree.root, reference.root)
	runtime.KeepAlive([]Tree{tree, reference})
}

// checkUnhashedFields compares what equal hashes do not cover, and what only later builds would reveal.
func checkUnhashedFields(t rapid.TB, actual, expected subtree) {
	if actual.shape != expected.shape || actual.node.getSums() != expected.node.getSums() {
		t.Fatalf("node %x has shape %+v and sums %+v, expected %+v and %+v", actual.hash, actual.shape, actual.node.getSums(), expected.shape, expected.node.getSums())
	}
	for index := 0; actual.shape.level > 0 && index < actual.node.count(); index++ {
		checkUnhashedFields(t, actual.node.getChild(index), expected.node.getChild(index))
	}
}

func TestRootDependsOnlyOnEntries(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		w := drawWorkload(t)
		w.applyOperations(w.keySpace, 0)
		first, _ := w.editor.Finish()
		firstModel := maps.Clone(w.model)
		for range rapid.IntRange(1, 3).Draw(t, "batchCount") {
			for range 20 {
				w.applyOperations(1, 40)
				w.editor.Finish()
			}
			w.model.checkTree(t, w.drawTree(t))
		}
		firstModel.checkTree(t, first)
	})
}
