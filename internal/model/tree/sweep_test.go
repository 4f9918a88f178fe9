package tree

import (
	"errors"
	"fmt"
	"runtime"
	"testing"

	"holloway.example/rootcast/internal/platform/slab"
)

// The test counts the blocks of the whole process, so it is not parallel.
func TestSweepRetainsOnlyUnreadNodes(t *testing.T) {
	slab.ClearOnFree.Store(true)
	const keyCount = 20_000
	measureLiveBytes := func() float64 {
		Reclaim()
		return float64(slab.ReadStats().LiveBytes)
	}
	otherBytes, editor := measureLiveBytes(), New(1).Edit()
	overwrite := func(version uint64) Tree {
		if version == 3 {
			editor.DeletePrefix("1")
		}
		for index := range keyCount {
			editor.Put(fmt.Sprintf("%05d", index), generateBytes(version, 100+index%100/99*5000), version)
		}
		tree, _ := editor.Finish()
		return tree
	}
	original := overwrite(1)
	root, sweep, lagging := original.Root(), original.NewSweep(), original.NewSweep()
	treeBytes := measureLiveBytes() - otherBytes
	overwrite(3)
	checkCopyCount := func(expected float64) {
		t.Helper()
		if count := (measureLiveBytes() - otherBytes) / treeBytes; count < expected-0.1 || count > expected+0.1 {
			t.Errorf("the memory holds %.2f trees, expected %.2f", count, expected)
		}
	}
	for _, exporter := range []**Sweep{&sweep, &lagging} {
		importer, leafKeyCount := NewImporter(1), 0
		var nodes [][]byte
		err := (*exporter).Export(func(node []byte) error {
			if e := encoding(node); e.kind() == kindLeaf {
				if leafKeyCount < keyCount*2/5 && leafKeyCount+e.count() >= keyCount*2/5 {
					overwrite(4)
					checkCopyCount(map[bool]float64{true: 2, false: 1.6}[exporter == &sweep])
				}
				leafKeyCount += e.count()
			}
			nodes = append(nodes, append([]byte(nil), node...))
			return nil
		})
		for _, node := range nodes {
			err = errors.Join(err, importer.Add(node))
		}
		if imported, finishErr := importer.Finish(); err != nil || finishErr != nil || imported.Root() != root {
			t.Fatalf("the export returned %v, and the import %v: expected the original root", err, finishErr)
		}
	}
	checkCopyCount(1)
	runtime.KeepAlive(editor)
}
