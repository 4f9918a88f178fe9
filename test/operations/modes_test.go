package operations

import (
	"os"
	"path/filepath"
	"testing"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
)

func TestDataFilesArePrivate(t *testing.T) {
	t.Parallel()
	d := startDevDeployment(t, devcluster.Options{MemberCount: 1, BrokerCount: 1})
	member := d.Members[0]
	listFiles := func() []string {
		paths, err := filepath.Glob(filepath.Join(member.DataDirectory, "*"))
		requireNoError(t, err)
		return paths
	}
	d.stopNodes(member)
	oldPaths := listFiles()
	for _, path := range oldPaths {
		requireNoError(t, os.Chmod(path, 0o644))
	}
	member.Argv = append([]string{"/bin/sh", "-c", `umask 0; exec "$@"`, "sh"}, member.Argv...)
	d.StartNodes(member)
	// The value needs a new segment.
	d.CommitOperations(d.openSession(d.Brokers[0]), client.PutOperation("key", make([]byte, 64<<10)))
	d.stopNodes(member)
	if len(oldPaths) == 0 {
		t.Fatalf("%q has no files", member.DataDirectory)
	}
	for _, path := range listFiles() {
		info, err := os.Stat(path)
		requireNoError(t, err)
		if mode := info.Mode().Perm(); mode != 0o600 {
			t.Errorf("%q has mode %#o, expected 0600", path, mode)
		}
	}
}
