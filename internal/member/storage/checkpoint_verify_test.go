package storage

import (
	"bytes"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestOffsetReaderStartsAndEndsWithinPages(t *testing.T) {
	for _, size := range []int{0, 1, pageBytes, syncStepBytes, 2*syncStepBytes + 1234} {
		content, path := make([]byte, size), filepath.Join(t.TempDir(), "file")
		_, _ = rand.NewChaCha8([32]byte{}).Read(content)
		requireNoError(t, os.WriteFile(path, content, 0o600))
		file, err := vfs.Default.Open(path)
		requireNoError(t, err)
		for _, offset := range []int{0, size / 3, size} {
			actual, err := io.ReadAll(&offsetReader{file: file, offset: int64(offset)})
			if err != nil || !bytes.Equal(actual, content[offset:]) {
				t.Errorf("read %d bytes from offset %d with error %v, expected the last %d of the file", len(actual), offset, err, size-offset)
			}
		}
		requireNoError(t, file.Close())
	}
}

func TestReadDirectlyFallsBackIfAlignmentIsRefused(t *testing.T) {
	content, path := bytes.Repeat([]byte("abc"), pageBytes), filepath.Join(t.TempDir(), "file")
	requireNoError(t, os.WriteFile(path, content, 0o600))
	file, err := vfs.Default.Open(path)
	requireNoError(t, err)
	defer file.Close()
	pages := allocatePages(pageBytes)
	if byteCount, err := readDirectly(file, pages, 1); err != nil || !bytes.Equal(pages[:byteCount], content[1:1+pageBytes]) {
		t.Fatalf("read %d bytes with error %v, expected the %d from offset 1", byteCount, err, pageBytes)
	}
}
