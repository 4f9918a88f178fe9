package config

import (
	"bytes"
	"errors"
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

func TestEditIsRepeatedAfterAnotherThatIgnoredTheLock(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cluster.toml")
	err := os.WriteFile(path, nil, 0o600)
	if err == nil {
		err = editFile(path, func(contents []byte) ([]byte, error) {
			return append(contents, "second"...), os.WriteFile(path, []byte("first "), 0o600)
		})
	}
	if contents, _ := os.ReadFile(path); err != nil || string(contents) != "first second" {
		t.Errorf("the file has %q and the error is %v, expected both edits", contents, err)
	}
}

func TestEditKeepsACL(t *testing.T) {
	// Version 2, and then the tag, permissions and ID of: the owner, user 1234, the group, the mask and others.
	const noID = "\xff\xff\xff\xff"
	acl := []byte("\x02\x00\x00\x00" + "\x01\x00\x06\x00" + noID + "\x02\x00\x04\x00\xd2\x04\x00\x00" +
		"\x04\x00\x00\x00" + noID + "\x10\x00\x04\x00" + noID + "\x20\x00\x00\x00" + noID)
	for _, expected := range [][]byte{acl, nil} {
		path := filepath.Join(t.TempDir(), "cluster.toml")
		target, attribute := path, aclAttribute
		if expected == nil {
			target, attribute = filepath.Dir(path), "system.posix_acl_default"
		}
		if err := os.WriteFile(path, nil, 0o640); err != nil {
			t.Fatal(err)
		} else if err := unix.Setxattr(target, attribute, acl, 0); errors.Is(err, unix.ENOTSUP) || errors.Is(err, unix.EINVAL) {
			t.Skipf("setting an ACL failed: %v", err)
		}
		err := editFile(path, func([]byte) ([]byte, error) { return []byte("edited"), nil })
		actual := make([]byte, maxAttributeBytes)
		size, _ := unix.Getxattr(path, aclAttribute, actual)
		if actual = actual[:max(size, 0)]; err != nil || !bytes.Equal(actual, expected) {
			t.Errorf("the ACL is %x and the error is %v, expected %x", actual, err, expected)
		}
	}
}
