package devcluster

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"

	"holloway.example/rootcast/internal/gateway/resp"
	"holloway.example/rootcast/internal/node/config"
)

const (
	clusterFileName  = "dev.toml"
	manifestFileName = "dev.json"

	// maxSocketPathBytes is the size of sun_path on Linux, less the terminator.
	maxSocketPathBytes = 107

	witnessRootPrefix = "/dev/shm/rootcast-dev-"
	// ownerLinkName is a symbolic link from a witness root to its cluster's directory.
	ownerLinkName = "owner"
)

// Manifest is the contents of dev.json.
type Manifest struct {
	Members []ManifestNode `json:"members"`
	Brokers []ManifestNode `json:"brokers"`
}

// ManifestNode describes one process in dev.json. Running Argv restarts it.
type ManifestNode struct {
	Name             string   `json:"name"`
	PID              int      `json:"pid"`
	Argv             []string `json:"argv"`
	DataDirectory    string   `json:"data_dir,omitempty"`
	WitnessDirectory string   `json:"witness_dir,omitempty"`
	Endpoint         string   `json:"endpoint,omitempty"`
	RESPSocket       string   `json:"resp_socket,omitempty"`
	MetricsAddress   string   `json:"metrics_address,omitempty"`
}

// lockDirectory creates the cluster's directory, and holds its lock until Stop.
func (c *Cluster) lockDirectory() error {
	// Users with a grant must reach the sockets. Credentials, data and logs are in private subdirectories.
	if err := os.MkdirAll(c.Directory, 0o755); err != nil {
		return fmt.Errorf("create cluster directory: %w", err)
	}
	if err := os.MkdirAll(filepath.Join(c.Directory, "logs"), 0o700); err != nil {
		return fmt.Errorf("create log directory: %w", err)
	}
	lock := flock.New(filepath.Join(c.Directory, "dev.lock"))
	isLocked, err := lock.TryLock()
	if err != nil {
		return fmt.Errorf("lock directory %q: %w", c.Directory, err)
	}
	if !isLocked {
		return fmt.Errorf("directory %q is in use by another dev cluster", c.Directory)
	}
	c.cleanups = append(c.cleanups, lock.Unlock)
	return nil
}

// createSocketDirectory returns a directory in which every broker's socket path fits in sun_path.
func (c *Cluster) createSocketDirectory(brokers []config.Broker) (string, error) {
	if len(resp.DeriveSocketPath(getSocketPath(c.Directory, brokers[len(brokers)-1].Name))) <= maxSocketPathBytes {
		return c.Directory, nil
	}
	// TMPDIR is not used, since it can be too long as well.
	directory, err := os.MkdirTemp("/tmp", "rootcast-sockets-")
	if err != nil {
		return "", fmt.Errorf("create socket directory: %w", err)
	}
	c.cleanups = append(c.cleanups, func() error { return os.RemoveAll(directory) })
	return directory, nil
}

func getSocketPath(directory, name string) string {
	return filepath.Join(directory, name+".sock")
}

// createWitnessRoot returns the memory-backed directory for the witnesses of the
// cluster in directory. It outlives the launcher, as the data does.
func createWitnessRoot(directory string, isNewStore bool) (string, error) {
	directory, err := filepath.EvalSymlinks(directory)
	if err != nil {
		return "", err
	}
	info, err := os.Stat(directory)
	if err != nil {
		return "", err
	}
	hash := sha256.Sum256(fmt.Appendf(nil, "%d:%s", os.Geteuid(), directory))
	root := fmt.Sprintf("%s%x", witnessRootPrefix, hash[:8])
	// The witnesses of another path to directory, such as a bind mount, would not follow this run.
	removeWitnessRoots(func(otherRoot string, owner fs.FileInfo) bool { return otherRoot != root && os.SameFile(owner, info) })
	if isNewStore {
		if err := os.RemoveAll(root); err != nil {
			return "", fmt.Errorf("remove witnesses of an earlier store: %w", err)
		}
	}
	if err := os.MkdirAll(root, 0o700); err != nil {
		return "", fmt.Errorf("create witness directory: %w", err)
	}
	if err := os.Symlink(directory, filepath.Join(root, ownerLinkName)); err != nil && !errors.Is(err, fs.ErrExist) {
		return "", fmt.Errorf("create witness directory: %w", err)
	}
	return root, nil
}

// RemoveOrphanedWitnesses removes the witnesses of dev clusters whose directory
// was deleted. Start calls it, so they do not accumulate. It is best-effort.
func RemoveOrphanedWitnesses() {
	removeWitnessRoots(func(string, fs.FileInfo) bool { return false })
}

// removeWitnessRoots removes each root whose cluster directory, the owner, is absent or satisfies isObsolete.
func removeWitnessRoots(isObsolete func(root string, owner fs.FileInfo) bool) {
	links, _ := filepath.Glob(filepath.Join(witnessRootPrefix+"*", ownerLinkName))
	for _, link := range links {
		if owner, err := os.Stat(link); errors.Is(err, fs.ErrNotExist) || err == nil && isObsolete(filepath.Dir(link), owner) {
			_ = os.RemoveAll(filepath.Dir(link))
		}
	}
}

// ManifestPath returns the path of dev.json.
func (c *Cluster) ManifestPath() string { return filepath.Join(c.Directory, manifestFileName) }

func (c *Cluster) writeManifest() error {
	describeNodes := func(nodes []*Node) []ManifestNode {
		described := make([]ManifestNode, len(nodes))
		for index, node := range nodes {
			described[index] = ManifestNode{
				Name: node.Name, PID: node.PID(), Argv: node.Argv,
				DataDirectory: node.DataDirectory, WitnessDirectory: node.WitnessDirectory,
				Endpoint: node.Endpoint, RESPSocket: node.RESPSocket, MetricsAddress: node.MetricsAddress,
			}
		}
		return described
	}
	contents, err := json.MarshalIndent(Manifest{Members: describeNodes(c.Members), Brokers: describeNodes(c.Brokers)}, "", "  ")
	if err != nil {
		return fmt.Errorf("encode %s: %w", manifestFileName, err)
	}
	return renameio.WriteFile(c.ManifestPath(), append(contents, '\n'), 0o644)
}
