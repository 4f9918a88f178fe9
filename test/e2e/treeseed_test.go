package e2e

import (
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holloway.example/rootcast/internal/harness/testcluster"
	"holloway.example/rootcast/internal/member"
)

func TestTreeSeedDependsOnTheAuthority(t *testing.T) {
	directory, otherDirectory := t.TempDir(), t.TempDir()
	for _, path := range []string{directory, otherDirectory} {
		runRootcast(t, 0, "init", "--dir", path, "--brokers", "compute1",
			"--member", "kv1=127.0.0.1:7001", "--member", "kv2=127.0.0.1:7002", "--member", "kv3=127.0.0.1:7003")
	}
	bootstrapAndGetSeed := func(name, credentialsRoot string) uint64 {
		dataDirectory := filepath.Join(directory, name)
		runRootcast(t, 0, "member", "bootstrap", "--cluster", filepath.Join(directory, "cluster.toml"), "--name", name,
			"--credentials", filepath.Join(credentialsRoot, "credentials", name+".pem"),
			"--data-dir", dataDirectory, "--witness-dir", testcluster.CreateWitnessDirectory(t))
		state, err := member.ReadDataDirectory(vfs.Default, dataDirectory, slog.New(slog.DiscardHandler))
		requireNoError(t, err)
		return state.Tree.Seed()
	}
	first, second, foreign := bootstrapAndGetSeed("kv1", directory), bootstrapAndGetSeed("kv2", directory), bootstrapAndGetSeed("kv3", otherDirectory)
	if first != second || first == foreign {
		t.Errorf("one cluster file gave the seeds %x and %x, and %x with another authority; expected only the first two to be equal", first, second, foreign)
	}
}
