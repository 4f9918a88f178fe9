package node

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// createWitnessDirectory creates directory if it is absent. It refuses one that could be restored together with
// dataDirectory, or in which another user could forge a witness, and then removes the directories that it created.
func createWitnessDirectory(directory, dataDirectory string) error {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return err
	}
	var absentPaths []string
	for path := directory; ; path = filepath.Dir(path) {
		if _, err := os.Lstat(path); !errors.Is(err, fs.ErrNotExist) {
			break
		}
		absentPaths = append(absentPaths, path)
	}
	if err = os.MkdirAll(directory, 0o700); err == nil {
		err = checkWitnessDirectory(directory, dataDirectory)
	}
	if err != nil {
		for _, path := range absentPaths {
			_ = os.Remove(path)
		}
	}
	return err
}

func checkWitnessDirectory(directory, dataDirectory string) error {
	if isInside, err := isDescendant(directory, dataDirectory); err != nil {
		return err
	} else if isInside {
		return fmt.Errorf("it must be outside the data directory %q", dataDirectory)
	}
	var status unix.Stat_t
	var fileSystem unix.Statfs_t
	if err := errors.Join(unix.Lstat(directory, &status), unix.Statfs(directory, &fileSystem)); err != nil {
		return err
	}
	// A symbolic link has mode 0777, so it is refused too.
	if int(status.Uid) != os.Geteuid() || status.Mode&0o022 != 0 {
		return fmt.Errorf("it has owner %d and mode %#o: expected a directory that only its owner, user %d, can write",
			status.Uid, status.Mode&0o777, os.Geteuid())
	}
	if fileSystem.Type != unix.TMPFS_MAGIC && fileSystem.Type != unix.RAMFS_MAGIC {
		return fmt.Errorf("its file system has type %#x: expected tmpfs or ramfs, such as /run or /dev/shm, "+
			"because a restored disk would restore the witness too", fileSystem.Type)
	}
	return nil
}

// isDescendant reports whether the absolute path is ancestor or lies under it, through any symbolic link or bind mount of ancestor.
func isDescendant(path, ancestor string) (bool, error) {
	ancestorInfo, err := os.Stat(ancestor)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if path, err = filepath.EvalSymlinks(path); err != nil {
		return false, err
	}
	for ; ; path = filepath.Dir(path) {
		info, err := os.Stat(path)
		if err != nil {
			return false, err
		}
		if isSame := os.SameFile(info, ancestorInfo); isSame || path == "/" {
			return isSame, nil
		}
	}
}
