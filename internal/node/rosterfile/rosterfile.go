// Package rosterfile keeps what a broker or an administrator's client has learned from the store across its restarts.
package rosterfile

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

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

// File is safe for concurrent use, also by several processes.
type File struct {
	Path string
	// Scope identifies the cluster file. A roster that was saved with another Scope is ignored.
	Scope string
	// ClusterGeneration is the store_generation of the cluster file. A change of it is a decision, so it ends a saved wire.Roster.GetMinGeneration.
	ClusterGeneration uint64
	// ClusterMembers holds the names in the cluster file. A store that has always had those is saved without members, so a later file takes precedence.
	ClusterMembers []string
}

type contents struct {
	Format            int    `json:"format"`
	Scope             string `json:"scope"`
	ClusterGeneration uint64 `json:"cluster_generation,omitempty"`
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
	saved.Denials, _ = wire.Denials{}.Merge(saved.Denials)
	saved.IsBootstrapped = saved.IsBootstrapped && saved.ClusterGeneration == f.ClusterGeneration
	return &saved.Roster, nil
}

// Save replaces the file atomically and durably.
func (f File) Save(roster *wire.Roster) error {
	saved := contents{format, f.Scope, f.ClusterGeneration, *roster}
	if roster.Version == 0 && slices.Equal(slices.Sorted(slices.Values(wire.ListNames(roster.Members))), slices.Sorted(slices.Values(f.ClusterMembers))) {
		saved.Members = nil
	}
	data, err := json.Marshal(saved)
	if err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(f.Path))
	if err != nil {
		return err
	}
	defer directory.Close()
	if err := renameio.WriteFile(f.Path, append(data, '\n'), 0o644, renameio.WithTempDir(directory.Name())); err != nil {
		return err
	}
	return directory.Sync()
}
