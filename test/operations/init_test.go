package operations

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"holloway.example/rootcast/internal/node/config"
)

func TestInitReadsHostListsAndOverwritesNothing(t *testing.T) {
	t.Parallel()
	hostFile, directory := filepath.Join(t.TempDir(), "hosts"), filepath.Join(t.TempDir(), "new")
	arguments := []string{"init", "--dir", directory, "--member", "kv1=kv1:7400", "--brokers", "compute[09-10],login", "--brokers-file", hostFile}
	requireNoError(t, os.WriteFile(hostFile, []byte("gpu1\ngpu[2-\n"), 0o600))
	requireContains(t, runRootcast(t, 2, arguments...), hostFile, "line 2", `"gpu[2-"`)
	requireNoError(t, os.WriteFile(hostFile, []byte("\ufeff# GPUs\r\n\r\ngpu[1,3] gpu7 # spare\r\n"), 0o600))
	requireContains(t, runRootcast(t, 2, append(slices.Clone(arguments), "--member", "kv2=kv2:7400")...), "voting member count is 2")
	if _, err := os.Stat(directory); err == nil {
		t.Fatalf("a failed init created %q", directory)
	}

	runRootcast(t, 0, arguments...)
	clusterFile := filepath.Join(directory, "cluster.toml")
	cluster, err := config.Load(clusterFile)
	requireNoError(t, err)
	var names []string
	for _, broker := range cluster.Brokers {
		names = append(names, broker.Name)
	}
	if expected := []string{"compute09", "compute10", "login", "gpu1", "gpu3", "gpu7"}; !slices.Equal(names, expected) {
		t.Errorf("brokers are %q, expected %q", names, expected)
	}
	requireContains(t, runRootcast(t, 0, "cert", "issue", "--cluster", clusterFile), "up to date")
	requireContains(t, runRootcast(t, 2, arguments...), "cluster.toml", "refusing to overwrite")
	requireNoError(t, os.Remove(clusterFile))
	requireContains(t, runRootcast(t, 2, arguments...), "credentials", "refusing to overwrite")
}
