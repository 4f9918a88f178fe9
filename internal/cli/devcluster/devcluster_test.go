package devcluster_test

import (
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
)

func TestReservedPortsAreDistinct(t *testing.T) {
	// Without the lock, this many random ports would almost surely collide.
	isReserved := map[int]bool{}
	for range 600 {
		port, lock, err := devcluster.ReservePort()
		if err != nil || isReserved[port] {
			t.Fatalf("ReservePort = %d, %v; reserved before: %t", port, err, isReserved[port])
		}
		defer lock.Close()
		isReserved[port] = true
	}
}

func TestStartReportsTheLogOfAFailedNodeAndReleasesTheDirectory(t *testing.T) {
	options := devcluster.Options{
		Binary: testcluster.BuildBinary(t), Directory: testcluster.CreateDirectory(t),
		MemberCount: 1, BrokerCount: 1, ExtraBrokerArguments: []string{"--no-such-flag"},
	}
	if _, err := devcluster.Start(t.Context(), options); err == nil || !strings.Contains(err.Error(), "--no-such-flag") {
		t.Fatalf("Start = %v, expected the broker's error", err)
	}
	options.ExtraBrokerArguments = nil
	testcluster.Start(t, options)
}

func TestStartSucceedsAfterFailedBootstrap(t *testing.T) {
	options := devcluster.Options{Binary: "/bin/false", Directory: testcluster.CreateDirectory(t), MemberCount: 1, BrokerCount: 1}
	if _, err := devcluster.Start(t.Context(), options); err == nil || !strings.Contains(err.Error(), "bootstrap") {
		t.Fatalf("Start = %v, expected a failed bootstrap", err)
	}
	options.Binary = testcluster.BuildBinary(t)
	testcluster.Start(t, options)
}

func TestWitnessesLastAsLongAsTheDirectory(t *testing.T) {
	cluster := testcluster.Start(t, devcluster.Options{MemberCount: 1, BrokerCount: 1})
	witnessDirectory := cluster.Members[0].WitnessDirectory
	if err := cluster.Stop(); err != nil {
		t.Fatal(err)
	}
	devcluster.RemoveOrphanedWitnesses()
	if entries, err := os.ReadDir(witnessDirectory); len(entries) == 0 {
		t.Fatalf("witness of a stopped cluster is missing: %v", err)
	}
	if err := os.RemoveAll(cluster.Directory); err != nil {
		t.Fatal(err)
	}
	devcluster.RemoveOrphanedWitnesses()
	if _, err := os.Stat(witnessDirectory); err == nil {
		t.Fatal("witness of a deleted cluster remains")
	}
}

func TestWitnessesDoNotDependOnThePathToTheDirectory(t *testing.T) {
	first := testcluster.Start(t, devcluster.Options{MemberCount: 1, BrokerCount: 1})
	link := filepath.Join(t.TempDir(), "link")
	if err := errors.Join(first.Stop(), os.Symlink(first.Directory, link)); err != nil {
		t.Fatal(err)
	}
	second := testcluster.Start(t, devcluster.Options{Directory: link, MemberCount: 1, BrokerCount: 1})
	if actual, expected := second.Members[0].WitnessDirectory, first.Members[0].WitnessDirectory; actual != expected {
		t.Errorf("the witness directory is %q, expected %q", actual, expected)
	}
}

func TestPeerAddressAndPprofArgumentsTakeEffect(t *testing.T) {
	cluster := testcluster.Start(t, devcluster.Options{
		MemberCount: 1, BrokerCount: 2, Fanout: 1, EnablePprof: true,
		BeforeStart: func(cluster *devcluster.Cluster) error {
			// The member's certificate does not have the relay's name, so the leaf must use its fallback.
			leaf := cluster.Brokers[1]
			leaf.Argv = append(leaf.Argv, "--peer-address", "broker1="+cluster.Members[0].Address)
			return nil
		},
	})
	if log := cluster.Brokers[1].ReadLogTail(100); !strings.Contains(log, "not broker1") || !strings.Contains(log, "parent=member1") {
		t.Errorf("leaf did not reject the member's certificate and fall back:\n%s", log)
	}
	for _, node := range cluster.Nodes() {
		response, err := http.Get("http://" + node.PprofAddress + "/debug/pprof/goroutine?debug=1")
		if err != nil {
			t.Fatal(err)
		}
		body, err := io.ReadAll(response.Body)
		_ = response.Body.Close()
		if !strings.HasPrefix(string(body), "goroutine profile") {
			t.Errorf("profile of %s = %.80q, %v", node.Name, body, err)
		}
	}
}
