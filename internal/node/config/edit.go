package config

import (
	"bytes"
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"
)

// editLockTimeout is far above the duration of another edit.
const editLockTimeout, editLockInterval = 3 * time.Second, 5 * time.Millisecond

const aclAttribute, maxAttributeBytes = "system.posix_acl_access", 64 << 10

var errFileChanged = errors.New("the file changed during the edit")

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
	// NFS cannot lock a directory, and any reader can hold the lock. Without it, replaceFile detects an edit that ended during this one.
	for deadline := time.Now().Add(editLockTimeout); time.Now().Before(deadline); time.Sleep(editLockInterval) {
		if !errors.Is(unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB), unix.EWOULDBLOCK) {
			break
		}
	}
	for {
		contents, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		edited, err := edit(contents)
		if err != nil || bytes.Equal(edited, contents) {
			return err
		}
		if err := replaceFile(path, contents, edited); err == nil {
			return directory.Sync()
		} else if !errors.Is(err, errFileChanged) {
			return err
		}
	}
}

// replaceFile keeps the mode, the ACL and the owner of the file at path, which may be all that lets a node on this machine read it.
// It returns errFileChanged unless the file still has expectedContents.
func replaceFile(path string, expectedContents, contents []byte) error {
	var previous unix.Stat_t
	if err := unix.Stat(path, &previous); err != nil {
		return err
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithExistingPermissions())
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }() // It only removes the temporary file after an error.
	if _, err = file.Write(contents); err == nil {
		err = errors.Join(copyACL(path, file.File), file.Sync())
	}
	if err != nil {
		return err
	}
	if current, err := os.ReadFile(path); err != nil || !bytes.Equal(current, expectedContents) {
		return cmp.Or(err, errFileChanged)
	}
	if err := file.Chown(int(previous.Uid), int(previous.Gid)); errors.Is(err, unix.EPERM) {
		_ = file.Cleanup() // The temporary file has shown that the contents fit.
		return overwriteFile(path, contents)
	} else if err != nil {
		return err
	}
	return file.CloseAtomicallyReplace()
}

// copyACL gives file the POSIX ACL of path. If that has none, it removes the one that file has inherited from its directory.
func copyACL(path string, file *os.File) error {
	acl := make([]byte, maxAttributeBytes)
	size, err := unix.Getxattr(path, aclAttribute, acl)
	if err == nil {
		return os.NewSyscallError("fsetxattr", unix.Fsetxattr(int(file.Fd()), aclAttribute, acl[:size], 0))
	} else if errors.Is(err, unix.ENODATA) {
		err = unix.Fremovexattr(int(file.Fd()), aclAttribute)
	}
	if errors.Is(err, unix.ENODATA) || errors.Is(err, unix.ENOTSUP) {
		return nil
	}
	return os.NewSyscallError("copy ACL", err)
}

// overwriteFile is for a user who may write the file, and cannot give another one its owner.
func overwriteFile(path string, contents []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	if _, err = file.Write(contents); err == nil {
		err = errors.Join(file.Truncate(int64(len(contents))), file.Sync())
	}
	return errors.Join(err, file.Close())
}
