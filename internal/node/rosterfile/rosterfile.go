// Package rosterfile keeps what a broker or an administrator's client has learned from the store across its restarts.
package rosterfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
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
	// maxKnownMemberCount bounds contents.KnownMembers.
	maxKnownMemberCount = 256
)

// Roster is what a File holds.
type Roster = wire.Roster

// File is safe for concurrent use, also by several processes.
type File struct {
	Path string
	// Scope identifies the cluster file. A roster that was saved with another Scope is ignored.
	Scope string
	// ClusterGeneration and ClusterMembers are from the cluster file. A change of either since the save is a decision, and ends
	// wire.Roster.GetMinGeneration. Other members also take precedence over the saved ones, unless the store has moved on from them.
	ClusterGeneration uint64
	ClusterMembers    []string
}

type contents struct {
	Format            int      `json:"format"`
	Scope             string   `json:"scope"`
	ClusterGeneration uint64   `json:"cluster_generation,omitempty"`
	ClusterMembers    []string `json:"cluster_members,omitempty"`
	// KnownMembers holds the names that the saved rosters of this store have had, the most recent first.
	KnownMembers []string `json:"known_members,omitempty"`
	wire.Roster
}

// supersedes reports whether a cluster file with names is older than the roster: it adds no machine, and lists one that the store has removed.
func (c *contents) supersedes(names []string) bool {
	currentNames := wire.ListNames(c.Members)
	return !slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(c.KnownMembers, name) }) &&
		slices.ContainsFunc(names, func(name string) bool { return !slices.Contains(currentNames, name) })
}

// checksumKey starts the last field of a file. Release 0.9.0 wrote none.
const checksumKey = `,"checksum":`

// appendChecksum completes fields, which is a JSON object without its closing brace.
func appendChecksum(fields []byte) []byte {
	return fmt.Appendf(slices.Clip(fields), "%s%d}\n", checksumKey, crc32.ChecksumIEEE(fields))
}

// Load returns nil if no roster was saved with f.Scope.
func (f File) Load() (*wire.Roster, error) {
	saved, err := f.readContents()
	if saved == nil {
		return nil, err
	}
	return &saved.Roster, nil
}

func (f File) readContents() (*contents, error) {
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
	// The version can stop the store, as wire.Evidence, so it counts only with a checksum.
	if fields, _, hasChecksum := bytes.Cut(data, []byte(checksumKey)); !hasChecksum {
		saved.Version, saved.IsBootstrapped = 0, false
	} else if !bytes.Equal(appendChecksum(fields), data) {
		return nil, fmt.Errorf("roster file %q does not match its checksum", f.Path)
	} else if !slices.Equal(saved.ClusterMembers, slices.Sorted(slices.Values(f.ClusterMembers))) {
		if saved.IsBootstrapped = false; !saved.supersedes(f.ClusterMembers) {
			saved.Members = nil
		}
	}
	saved.Denials, _ = wire.Denials{}.Merge(saved.Denials)
	saved.IsBootstrapped = saved.IsBootstrapped && saved.ClusterGeneration == f.ClusterGeneration
	return &saved, nil
}

// Save replaces the file atomically and durably.
func (f File) Save(roster *wire.Roster) error {
	knownNames := wire.ListNames(roster.Members)
	if previous, _ := f.readContents(); previous != nil && previous.Store == roster.Store { // An unusable file is replaced.
		for _, name := range previous.KnownMembers {
			if len(knownNames) < maxKnownMemberCount && !slices.Contains(knownNames, name) {
				knownNames = append(knownNames, name)
			}
		}
	}
	data, err := json.Marshal(contents{format, f.Scope, f.ClusterGeneration, slices.Sorted(slices.Values(f.ClusterMembers)), knownNames, *roster})
	if err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(f.Path))
	if err != nil {
		return err
	}
	defer directory.Close()
	if err := renameio.WriteFile(f.Path, appendChecksum(data[:len(data)-1]), 0o644, renameio.WithTempDir(directory.Name())); err != nil {
		return err
	}
	return directory.Sync()
}
