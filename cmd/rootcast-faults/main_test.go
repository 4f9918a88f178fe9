package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
)

func runCommand(t *testing.T, arguments ...string) error {
	t.Helper()
	command := newRootCommand()
	command.SetArgs(arguments)
	command.SetOut(t.Output())
	return command.ExecuteContext(t.Context())
}

func expectError(t *testing.T, expectedText string, arguments ...string) {
	t.Helper()
	if err := runCommand(t, arguments...); err == nil || !strings.Contains(err.Error(), expectedText) {
		t.Errorf("%q returned %v, expected an error with %q", arguments, err, expectedText)
	}
}

func TestRecordingsOfOneStoreAreCheckedTogether(t *testing.T) {
	cluster := testcluster.Start(t, devcluster.Options{BrokerCount: 2})
	directory, endpoint := t.TempDir(), cluster.Brokers[0].Endpoint
	first, second, final := filepath.Join(directory, "1"), filepath.Join(directory, "2"), filepath.Join(directory, "final")
	var group errgroup.Group
	for index, path := range []string{first, second} {
		group.Go(func() error {
			return runCommand(t, "record", "--endpoint", cluster.Brokers[index].Endpoint, "--id", filepath.Base(path), "--duration=500ms", "--output", path)
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	for _, arguments := range [][]string{
		{"check", "--endpoint", endpoint, first, second},
		{"finish", "--endpoint", endpoint, "--output", final},
		{"check", first, second, final},
	} {
		if err := runCommand(t, arguments...); err != nil {
			t.Errorf("%q returned %v", arguments, err)
		}
	}
	expectError(t, "version-gap", "check", first, final)
	expectError(t, "no successful final listing", "check", first, second)
}

func TestBadInput(t *testing.T) {
	path := filepath.Join(t.TempDir(), "text")
	if err := os.WriteFile(path, []byte("not a history file"), 0o600); err != nil {
		t.Fatal(err)
	}
	expectError(t, "invalid header", "check", path)
	expectError(t, "--parallel is 0", "run", "--parallel=0")
	expectError(t, "rootcast executable", "run", "--binary", path)
	expectError(t, `"endpoint", "id"`, "record", "--output", path)
}
