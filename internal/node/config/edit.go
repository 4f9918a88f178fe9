package config

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"
)

// editFile replaces the file at path, atomically and durably, by what edit makes of its contents. A lock on its directory orders concurrent edits.
func editFile(path string, edit func(contents []byte) ([]byte, error)) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer directory.Close()
	_ = unix.Flock(int(directory.Fd()), unix.LOCK_EX) // NFS cannot lock a directory, and each edit is still atomic there.
	contents, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	edited, err := edit(contents)
	if err != nil || bytes.Equal(edited, contents) {
		return err
	}
	if err := replaceFile(path, edited); err != nil {
		return err
	}
	return directory.Sync()
}

// replaceFile keeps the mode and the owner of the file at path, which may be all that lets a node on this machine read it.
func replaceFile(path string, contents []byte) error {
	var previous unix.Stat_t
	if err := unix.Stat(path, &previous); err != nil {
		return err
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithExistingPermissions())
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }() // It only removes the temporary file after an error.
	_, err = file.Write(contents)
	if err = errors.Join(err, file.Chown(int(previous.Uid), int(previous.Gid))); err != nil {
		return err
	}
	return file.CloseAtomicallyReplace()
}
