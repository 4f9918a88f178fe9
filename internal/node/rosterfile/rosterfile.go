// Package rosterfile keeps what a broker or an administrator's client has learned from the store across its restarts.
package rosterfile

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"holloway.example/rootcast/internal/model/wire"
)

const (
	// Extension ends the name of each file.
	Extension = ".roster.json"
	format    = 1
)

// Roster is what a File holds.
type Roster = wire.Roster

// File is safe for concurrent use, also by several processes. Deleting it loses nothing that the store does not send again.
type File struct {
	Path string
	// Scope identifies the cluster file. A roster that was saved with another Scope is ignored.
	Scope string
}

type contents struct {
	Format int    `json:"format"`
	Scope  string `json:"scope"`
	wire.Roster
}

// Load returns nil if no roster was saved with f.Scope.
func (f File) Load() (*wire.Roster, error) {
	// The directory may be /tmp, where another user could plant denials.
	var info unix.Stat_t
	if err := unix.Lstat(f.Path, &info); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err == nil && info.Uid != 0 && int(info.Uid) != os.Geteuid() {
		return nil, fmt.Errorf("roster file %q belongs to user %d, expected this process's user or root", f.Path, info.Uid)
	}
	data, err := os.ReadFile(f.Path)
	if err != nil {
		return nil, err
	}
	var saved contents
	if err := json.Unmarshal(data, &saved); err != nil {
		return nil, fmt.Errorf("roster file %q: %w", f.Path, err)
	} else if saved.Format != format {
		return nil, fmt.Errorf("roster file %q has format %d, expected %d", f.Path, saved.Format, format)
	} else if saved.Scope != f.Scope {
		return nil, nil
	}
	return (*wire.Roster)(nil).Merge(&saved.Roster), nil
}

// Save atomically replaces the file. It creates none for a store that is as its cluster file describes it.
func (f File) Save(roster *wire.Roster) error {
	if _, err := os.Lstat(f.Path); err != nil && roster.Version == 0 && len(roster.Denials) == 0 {
		return nil
	}
	data, err := json.Marshal(contents{format, f.Scope, *roster})
	if err != nil {
		return err
	}
	return renameio.WriteFile(f.Path, append(data, '\n'), 0o644, renameio.WithTempDir(filepath.Dir(f.Path)))
}
