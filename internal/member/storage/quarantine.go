package storage

import (
	"fmt"
	"slices"
)

// RetainQuarantine renames the subdirectory that Wipe has just filled to the first unused "quarantine-N",
// which only an operator deletes. It returns that path, or "" if Wipe found no files.
func RetainQuarantine(options Options) (string, error) {
	parent := directory{options.FS, options.Directory}
	if files, err := parent.fs.List(parent.join(quarantineName)); err != nil || len(files) == 0 {
		return "", err
	}
	names, err := parent.fs.List(options.Directory)
	if err != nil {
		return "", err
	}
	for number := 1; ; number++ {
		if name := fmt.Sprintf("%s-%d", quarantineName, number); !slices.Contains(names, name) {
			if err := parent.fs.Rename(parent.join(quarantineName), parent.join(name)); err != nil {
				return "", err
			}
			return parent.join(name), parent.sync()
		}
	}
}
