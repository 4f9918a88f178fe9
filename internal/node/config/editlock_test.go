package config

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestReaderCannotBlockEdit(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "cluster.toml")
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		t.Fatal(err)
	}
	defer directory.Close()
	if err = os.WriteFile(path, nil, 0o600); err == nil {
		err = unix.Flock(int(directory.Fd()), unix.LOCK_SH)
	}
	if err == nil {
		err = editFile(path, func([]byte) ([]byte, error) { return []byte("edited"), nil })
	}
	if contents, _ := os.ReadFile(path); err != nil || string(contents) != "edited" {
		t.Errorf("the file has %q and the error is %v, expected the edit", contents, err)
	}
}
