package tree

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/tree/valuehash"
)

// exportNodes finishes editor and returns copies of the nodes of its tree.
func exportNodes(editor *Editor) (nodes [][]byte) {
	tree, _ := editor.Finish()
	_ = tree.NewSweep().Export(func(node []byte) error {
		nodes = append(nodes, slices.Clone(node))
		return nil
	})
	return nodes
}

func copyRoot(tree Tree) []byte {
	defer runtime.KeepAlive(tree)
	return slices.Clone(tree.root.node.encoding())
}

// encodeOversizedLeaf returns a leaf that Verify accepts, and that fits in no block.
func encodeOversizedLeaf() []byte {
	const count = 20
	payload := appendPayload(nil, kv.Item{Version: 1, Size: kv.MaxInlineBytes, Data: make([]byte, kv.MaxInlineBytes)})
	records := make([]record, count)
	for index := range records {
		records[index].key = []byte{byte(index)}
	}
	prefixBytes, size := measureKeys(records)
	e := make(encoding, size+computeTableBytes(count))
	e.writeKeys(records, prefixBytes)
	for index := range count + 1 {
		e.writeUint16(size+index*offsetBytes, len(e)+index*len(payload))
	}
	e = slices.Concat(e, slices.Repeat(payload, count))
	valuehash.WriteHeader(e, byte(kindLeaf), count, len(e), false)
	e.setTotals(totals{count, count * (1 + kv.MaxInlineBytes)})
	return e
}

func importNodes(seed uint64, nodes [][]byte) (Tree, error) {
	importer := NewImporter(seed)
	for _, node := range nodes {
		if err := importer.Add(node); err != nil {
			return Tree{}, err
		}
	}
	return importer.Finish()
}

func TestImportedTreeEqualsExportedAndIsEditable(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		w := drawWorkload(t)
		tree := w.drawTree(t)
		imported, err := importNodes(tree.Seed(), exportNodes(w.editor))
		if err != nil || imported.Root() != tree.Root() {
			t.Fatalf("import returned root %x and error %v, expected root %x", imported.Root(), err, tree.Root())
		}
		w.editor = imported.Edit()
		w.model.checkTree(t, w.drawTree(t))
	})
}

func TestImportRejectsDamagedInput(t *testing.T) {
	t.Parallel()
	tree := loadTree(20_000)
	editor := tree.Edit()
	editor.Put("a", generateBytes(1, 2*ChunkBytes), 1)
	nodes := exportNodes(editor) // two chunks, a manifest, then leaves that fill several segments
	last := len(nodes) - 1
	for name, damaged := range map[string][][]byte{
		"missing chunk":       nodes[1:],
		"missing manifest":    slices.Concat(nodes[:2], nodes[3:]),
		"swapped chunks":      slices.Concat(nodes[1:2], nodes[:1], nodes[2:]),
		"unreferenced chunk":  slices.Concat(nodes[:1], nodes),
		"trailing chunk":      slices.Concat(nodes, nodes[:1]),
		"repeated leaf":       slices.Concat(nodes, nodes[last:]),
		"repeated input":      slices.Concat(nodes, nodes),
		"truncated leaf":      {nodes[last][:20]},
		"oversized leaf":      {encodeOversizedLeaf()},
		"empty node":          {{}},
		"empty leaf":          {copyRoot(New(1))},
		"inner node":          {copyRoot(tree)},
		"overwritten offsets": {slices.Concat(nodes[last][:suffixTableOffset], []byte{0, 0}, nodes[last][suffixTableOffset+2:])},
	} {
		if _, err := importNodes(1, damaged); err == nil {
			t.Errorf("%s: import succeeded", name)
		}
	}
}

func TestExportStopsAtError(t *testing.T) {
	t.Parallel()
	expected, visitCount := errors.New("disk is full"), 0
	err := loadTree(1000).NewSweep().Export(func([]byte) error {
		visitCount++
		return expected
	})
	if !errors.Is(err, expected) || visitCount != 1 {
		t.Errorf("Export returned error %v after %d visits, expected %v after 1", err, visitCount, expected)
	}
}

// The test is not parallel, because it counts the allocations of the process.
func TestImportOfLargeValuesAllocatesTheirSizeOnce(t *testing.T) {
	const valueCount, valueBytes = 4, 16 << 20
	editor := New(1).Edit()
	for index := range valueCount {
		editor.Put(fmt.Sprint(index), make([]byte, valueBytes), 1)
	}
	nodes := exportNodes(editor)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	if _, err := importNodes(1, nodes); err != nil {
		t.Fatal(err)
	}
	runtime.ReadMemStats(&after)
	if allocated, limit := after.TotalAlloc-before.TotalAlloc, uint64(valueCount*valueBytes*5/4); allocated > limit {
		t.Errorf("the import allocated %d bytes, expected at most %d", allocated, limit)
	}
}
