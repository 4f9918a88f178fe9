package tree

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"holloway.example/rootcast/internal/model/kv"
)

func TestEditorScanMatchesMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawKey := func() string { return fmt.Sprintf("%04d", random.IntN(10_000)) }
	editor, versions := New(1).Edit(), map[string]uint64{}
	for version := uint64(1); version < 300; version++ {
		// The larger deletions exceed the budget of skips, so that a scan flushes and resumes.
		prefix := drawKey()[:1+random.IntN(4)]
		if random.IntN(10) == 0 {
			editor.Finish()
		}
		editor.DeletePrefix(prefix)
		maps.DeleteFunc(versions, func(key string, _ uint64) bool { return strings.HasPrefix(key, prefix) })
		for range []int{1, 3, 10, 3000}[random.IntN(4)] {
			if key := drawKey(); random.IntN(4) == 0 {
				editor.Delete(key)
				delete(versions, key)
			} else {
				editor.Put(key, nil, version)
				versions[key] = version
			}
		}
		start, end, limit := drawKey()[:1], drawKey(), 1<<random.IntN(14)
		expected := slices.DeleteFunc(slices.Sorted(maps.Keys(versions)), func(key string) bool { return key < start || key >= end })
		var actual []string
		editor.Scan(start, end, func(key string, item kv.Item) bool {
			if item.Version != versions[key] {
				t.Fatalf("key %q has version %d, expected %d", key, item.Version, versions[key])
			}
			actual = append(actual, strings.Clone(key))
			return len(actual) < limit
		})
		if expected = expected[:min(len(expected), limit)]; !slices.Equal(actual, expected) {
			t.Fatalf("scan of [%q, %q) at version %d has %d keys, expected %d", start, end, version, len(actual), len(expected))
		}
	}
}

func TestScanCopiesNoValue(t *testing.T) {
	const keyCount = 1000
	editor := New(1).Edit()
	for index := range keyCount {
		if editor.Put(fmt.Sprintf("key/%04d", index*7%keyCount), make([]byte, kv.MaxInlineBytes), 1); index == keyCount/2 {
			editor.Finish()
		}
	}
	visitCount := 0
	allocationCount := testing.AllocsPerRun(1, func() {
		visitCount = 0
		editor.Scan("key/", "key0", func(string, kv.Item) bool {
			visitCount++
			return true
		})
	})
	if visitCount != keyCount || allocationCount > 30 {
		t.Errorf("the scan visited %d keys with %.0f allocations, expected %d keys with at most 30", visitCount, allocationCount, keyCount)
	}
}

func BenchmarkScanOfBufferedPuts(b *testing.B) {
	editor := New(1).Edit()
	for index := range 4000 {
		editor.Put(fmt.Sprintf("key/%04d", index), nil, 1)
	}
	for b.Loop() {
		editor.Scan("key/", "key0", func(string, kv.Item) bool { return true })
	}
}
