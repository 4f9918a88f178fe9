package tree

import (
	"bytes"
	"fmt"
	"runtime"
	"testing"
)

// Each task must allocate from its own builder.
func TestValuesOfSeveralTasksKeepTheirBytes(t *testing.T) {
	const taskCount = 8
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(taskCount))
	editor, expected := New(1).Edit(), map[string][]byte{}
	content := generateBytes(1, taskCount*chunksPerTask*ChunkBytes)
	for offset := range 8 {
		key := fmt.Sprint("value-", offset)
		expected[key] = content[offset:]
		editor.Put(key, expected[key], 1)
	}
	built, _ := editor.Finish()
	for key, value := range expected {
		if actual, _ := built.Value([]byte(key)); !bytes.Equal(actual, value) {
			t.Errorf("the value of key %q differs from the %d bytes that were put", key, len(value))
		}
	}
}
