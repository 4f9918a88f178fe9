// Package config reads the cluster file, and derives the broker tree from it.
package config

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"

	"github.com/BurntSushi/toml"
	"github.com/google/renameio/v2"

	"holloway.example/rootcast/internal/model/kv"
)

// Format is the version of the cluster file's schema.
const Format = 1

// Defaults of the cluster file.
const (
	DefaultFanout     = 64
	DefaultBrokerPort = 7401
)

// File is the contents of a cluster file, before validation. Zero values select defaults.
type File struct {
	Format int `toml:"format"`
	// StoreID names the cluster. The members derive the store's own ID when they first start.
	StoreID string `toml:"store_id"`
	// StoreGeneration names the current store. See SetStoreGeneration.
	StoreGeneration uint64 `toml:"store_generation,omitzero"`
	Fanout          *int   `toml:"fanout"`
	// Quota limits the size of all keys and values, such as "16GiB". Only bootstrap reads it.
	Quota   string        `toml:"quota,omitempty"`
	Members []Member      `toml:"members"`
	Brokers []BrokerRange `toml:"brokers"`
	Denials []Denial      `toml:"denials,omitempty"`
}

// Member describes one member of the commit group.
type Member struct {
	Name      string `toml:"name"`
	Address   string `toml:"address"`
	IsLearner bool   `toml:"learner,omitempty"`
	// IsSpare makes the member a learner that can replace a failed voter. In a Cluster, IsLearner is then set too.
	IsSpare bool `toml:"spare,omitempty"`
}

// BrokerRange describes one or more brokers.
type BrokerRange struct {
	// Names is one name, or a pattern such as "compute[0001-4000]" or "gpu[1-4,9]".
	Names string `toml:"names"`
	// Host is the machine of all the brokers, which then use consecutive ports
	// from Port. By default each broker's name is its host.
	Host string `toml:"host,omitempty"`
	Port int    `toml:"port,omitzero"`
	// Group puts the brokers of all ranges with this value in the subtree of the first one.
	Group string `toml:"group,omitempty"`
	// IsDedicated says that the machines run no jobs. The brokers are the relays of their group, or else of the whole tree.
	IsDedicated bool `toml:"dedicated,omitempty"`
}

// NewStoreID returns a random, nonzero store ID.
func NewStoreID() kv.StoreID {
	return kv.StoreID(rand.Uint64N(1<<64-1) + 1)
}

// Load reads and validates the cluster file at path.
func Load(path string) (*Cluster, error) {
	contents, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read cluster file: %w", err)
	}
	cluster, err := Parse(contents)
	if err != nil {
		return nil, fmt.Errorf("cluster file %q: %w", path, err)
	}
	return cluster, nil
}

// Parse validates the contents of a cluster file.
func Parse(contents []byte) (*Cluster, error) {
	var file File
	metadata, err := toml.Decode(string(contents), &file)
	if err := checkKeyCase(metadata.Keys()); err != nil {
		return nil, err
	}
	// The format comes first, since another format can have other keys and types.
	if file.Format != 0 && file.Format != Format {
		return nil, newFormatError(file.Format)
	}
	if err != nil {
		return nil, err
	}
	if unknownKeys := metadata.Undecoded(); len(unknownKeys) > 0 {
		return nil, fmt.Errorf("unknown key %q", unknownKeys[0].String())
	}
	return file.Resolve()
}

// checkKeyCase refuses keys that differ only in case. The decoder assigns them to one field, in random order.
func checkKeyCase(keys []toml.Key) error {
	spellings := map[string]string{}
	for _, key := range keys {
		spelling := key.String()
		// As in strings.EqualFold, U+017F matches "s" and U+212A matches "k".
		folded := strings.ToLower(strings.ToUpper(strings.Join(key, ".")))
		if other, isFound := spellings[folded]; isFound && other != spelling {
			return fmt.Errorf("keys %q and %q differ only in case: write both as %q", other, spelling, folded)
		}
		spellings[folded] = spelling
	}
	return nil
}

func newFormatError(format int) error {
	if format == 0 {
		return fmt.Errorf(`key "format" is missing: start the file with "format = %d"`, Format)
	}
	return fmt.Errorf("format is %d, and this program reads format %d", format, Format)
}

// Save atomically creates or replaces the cluster file at path.
func (f *File) Save(path string) error {
	var contents bytes.Buffer
	encoder := toml.NewEncoder(&contents)
	encoder.Indent = ""
	if err := encoder.Encode(f); err != nil {
		return fmt.Errorf("encode cluster file: %w", err)
	}
	if err := renameio.WriteFile(path, contents.Bytes(), 0o644); err != nil {
		return fmt.Errorf("write cluster file: %w", err)
	}
	return nil
}

// CredentialsDirectory returns the default directory of the credentials of the cluster file at path.
func CredentialsDirectory(path string) string {
	return filepath.Join(filepath.Dir(path), "credentials")
}
