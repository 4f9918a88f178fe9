// Package testcluster starts clusters of real processes for tests.
package testcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
)

const (
	startTimeout     = 2 * time.Minute
	logTailLineCount = 30
)

// binaries maps a list of build tags to its func() (string, error), which builds once.
var binaries sync.Map

// BuildBinary returns the path of a rootcast executable with the test's own
// -race setting and build tags, plus extraTags. It builds once in each test process.
// With -short, it skips the test.
func BuildBinary(tb testing.TB, extraTags ...string) string {
	tb.Helper()
	SkipIfShort(tb)
	build, _ := binaries.LoadOrStore(strings.Join(extraTags, ","), sync.OnceValues(func() (string, error) {
		return runGoBuild(extraTags)
	}))
	path, err := build.(func() (string, error))() //nolint:forcetypeassert // binaries holds no other type.
	if err != nil {
		tb.Fatalf("build rootcast: %v", err)
	}
	return path
}

// SkipIfShort skips a test that starts real processes, if go test has -short.
func SkipIfShort(tb testing.TB) {
	tb.Helper()
	if testing.Short() {
		tb.Skip("-short omits the tests on real processes")
	}
}

func runGoBuild(extraTags []string) (string, error) {
	testExecutable, err := os.Executable()
	if err != nil {
		return "", err
	}
	// go test removes the directory of the test executable.
	path := strings.Join(slices.Concat([]string{testExecutable, "rootcast"}, extraTags), "-")
	arguments, tags := []string{"build", "-buildvcs=false", "-o", path}, slices.Clone(extraTags)
	buildInfo, _ := debug.ReadBuildInfo()
	for _, setting := range buildInfo.Settings {
		switch setting.Key {
		case "-race":
			arguments = append(arguments, "-race="+setting.Value)
		case "-tags":
			tags = append(tags, setting.Value)
		}
	}
	arguments = append(arguments, "-tags="+strings.Join(tags, ","), "holloway.example/rootcast/cmd/rootcast")
	if output, err := exec.Command("go", arguments...).CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w: %s", err, output)
	}
	return path, registerSourceFiles()
}

// registerSourceFiles stats the module's Go files. go test records that, and so
// does not reuse a cached result after the executable's sources have changed.
func registerSourceFiles() error {
	moduleFile, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return fmt.Errorf("go env GOMOD: %w", err)
	}
	for _, directory := range []string{"client", "cmd", "internal"} {
		root := filepath.Join(filepath.Dir(string(moduleFile)), directory)
		err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
			if err == nil && strings.HasSuffix(path, ".go") {
				_, err = os.Stat(path)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// Start launches a cluster, and stops it when the test ends. Binary and Directory
// default to BuildBinary and a temporary directory. The test fails if a node's
// log reports a crash or a data race. A failed test prints the end of each log.
func Start(tb testing.TB, options devcluster.Options) *devcluster.Cluster {
	tb.Helper()
	if options.Binary == "" {
		options.Binary = BuildBinary(tb)
	}
	if options.Directory == "" {
		options.Directory = CreateDirectory(tb)
	}
	options.Environment = append([]string{devcluster.RaceOptions}, options.Environment...)
	// BeforeStart registers the cleanup, so that a failed start prints the logs too.
	beforeStart := options.BeforeStart
	options.BeforeStart = func(cluster *devcluster.Cluster) error {
		StopOnCleanup(tb, cluster)
		if beforeStart == nil {
			return nil
		}
		return beforeStart(cluster)
	}
	ctx, cancel := context.WithTimeout(tb.Context(), startTimeout)
	defer cancel()
	cluster, err := devcluster.Start(ctx, options)
	if err != nil {
		tb.Fatalf("start cluster: %v", err)
	}
	return cluster
}

// CreateDirectory returns a directory for a cluster. It and the cluster's witnesses are removed when the test ends.
func CreateDirectory(tb testing.TB) string {
	tb.Helper()
	directory := tb.TempDir()
	tb.Cleanup(func() {
		if err := os.RemoveAll(directory); err != nil {
			tb.Errorf("remove cluster directory: %v", err)
		}
		devcluster.RemoveOrphanedWitnesses()
	})
	return directory
}

// CreateWitnessDirectory returns a memory-backed directory that is removed when the test ends.
func CreateWitnessDirectory(tb testing.TB) string {
	tb.Helper()
	directory, err := os.MkdirTemp("/dev/shm", "rootcast-test-") //nolint:usetesting // TempDir may be on a disk
	if err != nil {
		tb.Fatalf("create witness directory: %v", err)
	}
	tb.Cleanup(func() { _ = os.RemoveAll(directory) })
	return directory
}

// StopOnCleanup stops cluster when the test ends, and checks its logs as Start describes.
func StopOnCleanup(tb testing.TB, cluster *devcluster.Cluster) {
	tb.Cleanup(func() { stopCluster(tb, cluster) })
}

func stopCluster(tb testing.TB, cluster *devcluster.Cluster) {
	tb.Helper()
	if err := cluster.Stop(); err != nil {
		tb.Errorf("stop cluster: %v", err)
	}
	for _, node := range cluster.Nodes() {
		// A node that never started has no log.
		if err := node.CheckLog(); err != nil && !errors.Is(err, fs.ErrNotExist) {
			tb.Error(err)
		}
	}
	if tb.Failed() {
		for _, node := range cluster.Nodes() {
			tb.Logf("log of %s:\n%s", node.Name, node.ReadLogTail(logTailLineCount))
		}
	}
}

// Dial connects a client to brokers, in order of preference, and closes it when the test ends.
func Dial(tb testing.TB, brokers ...*devcluster.Node) *client.Client {
	tb.Helper()
	endpoints := make([]string, len(brokers))
	for index, broker := range brokers {
		endpoints[index] = broker.Endpoint
	}
	ctx, cancel := context.WithTimeout(tb.Context(), startTimeout)
	defer cancel()
	connection, err := client.Dial(ctx, endpoints...)
	if err != nil {
		tb.Fatalf("dial %q: %v", endpoints, err)
	}
	tb.Cleanup(func() { _ = connection.Close() })
	return connection
}
