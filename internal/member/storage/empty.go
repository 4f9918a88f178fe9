package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
)

// CheckEmpty returns an error if Create would refuse the directory for its contents. It changes nothing.
func CheckEmpty(options Options) error {
	names, err := options.FS.List(options.Directory)
	if err == nil {
		slices.Sort(names)
		err = checkEmptyNames(names)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("data directory %q: %w", options.Directory, err)
	}
	return nil
}

// CheckHasData returns an error that matches ErrEmpty if the directory has no data file. Unlike Open, it creates no lock file.
func CheckHasData(options Options) error {
	names, err := options.FS.List(options.Directory)
	if errors.Is(err, fs.ErrNotExist) || err == nil && !slices.ContainsFunc(names, isDataFile) {
		return fmt.Errorf("%w: %q has no log or checkpoint", ErrEmpty, options.Directory)
	}
	return err
}

// ListFileSizes returns the size of each data file by its name, or nil if Open would report ErrEmpty. It changes nothing.
func ListFileSizes(options Options) (map[string]int64, error) {
	names, err := options.FS.List(options.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	if !hasStore(names) {
		return nil, err
	}
	sizes := map[string]int64{}
	for _, name := range names {
		if isDataFile(name) {
			info, err := options.FS.Stat(options.FS.PathJoin(options.Directory, name))
			if err != nil {
				return nil, err
			}
			sizes[name] = info.Size()
		}
	}
	return sizes, err
}

// hasStore reports whether a directory with names does not count as empty.
func hasStore(names []string) bool {
	return !slices.Contains(names, incompleteName) && slices.ContainsFunc(names, isDataFile)
}

func checkEmptyNames(names []string) error {
	if slices.Contains(names, incompleteName) {
		return nil
	}
	for _, name := range names {
		if name != lockName && name != "lost+found" {
			return fmt.Errorf("%w: it contains %q", ErrNotEmpty, name)
		}
	}
	return nil
}
