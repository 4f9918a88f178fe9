package cli

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
)

func TestBackupFailsBeforeItsTransferIfFilesCannotBeMoved(t *testing.T) {
	directory := t.TempDir()
	err := createFileAtomically(filepath.Join(directory, "backup"), func(string, string) error { return syscall.EPERM }, func(io.Writer) error {
		t.Error("the transfer started")
		return nil
	})
	if entries, _ := os.ReadDir(directory); !errors.Is(err, syscall.EPERM) || len(entries) != 0 {
		t.Errorf("createFileAtomically returned %v and left %v, expected EPERM and no file", err, entries)
	}
}

func TestBackupKeepsFileThatAppearsDuringItsTransfer(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "backup")
	err := createFileAtomically(path, moveWithoutReplacing, func(io.Writer) error { return os.WriteFile(path, []byte("other"), 0o600) })
	content, _ := os.ReadFile(path)
	if entries, _ := os.ReadDir(directory); !errors.Is(err, fs.ErrExist) || len(entries) != 1 || string(content) != "other" {
		t.Errorf("createFileAtomically returned %v and left %v with %q, expected ErrExist and only the other file", err, entries, content)
	}
}
