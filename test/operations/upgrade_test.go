package operations

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
	"holloway.example/rootcast/internal/node/config"
	"holloway.example/rootcast/internal/state/statemachine"
)

var previousBinary = flag.String("previous-binary", "", "absolute `PATH` of the rootcast executable of the previous release")

func TestRollingUpgradeUnderLoad(t *testing.T) {
	if *previousBinary == "" {
		t.Skip("needs -previous-binary")
	}
	t.Parallel()
	binary := testcluster.BuildBinary(t)
	d, processIDs := startDevCommand(t, *previousBinary, "--brokers", "3", "--fanout", "1")
	d.waitForVoters(d.Members...)
	background, job := d.startLoad(d.Brokers...), d.startCoordinatedJob()
	for index, node := range d.Nodes() {
		d.terminateDevProcess(node, processIDs[index])
		if index == 0 {
			d.upgradeAndRollBack(node, binary)
		}
		node.Argv[0] = binary
		d.StartNodes(node)
		requireNoError(t, d.WaitUntilReady(d.Ctx, node))
		d.waitForVoters(d.Members...)
		background.waitForProgress()
		job.waitForProgress()
		d.runJob(*previousBinary, binary, "job/"+node.Name+"/1/")
		d.runJob(binary, *previousBinary, "job/"+node.Name+"/2/")
	}
	d.waitForNewestLevel()
	job.waitForProgress()
	job.stop()
	background.waitForProgress()
	background.stop()
	d.waitForEqualRoots()
	d.CommitOperations(d.openSession(d.Brokers[0]), client.PutOperation("padded", nil))

	// The upgraded members read what both releases wrote.
	before := d.waitForEqualRoots()
	d.stopNodes(d.Members...)
	d.requireDirectoryRefusal(*previousBinary, d.Members[0])
	d.StartNodes(d.Members...)
	after := d.waitForEqualRoots()
	if after.RootHash != before.RootHash || after.Version != before.Version {
		t.Errorf("status after a restart is %+v, expected %+v", after, before)
	}
	for _, member := range slices.Concat(before.Members, after.Members) {
		if member.Counters["recoveries"]+member.Counters["digest_mismatches"] > 0 {
			t.Errorf("%s recovered or diverged: %v", member.Name, member.Counters)
		}
	}
	entry, err := d.openSession(d.Brokers[0]).Get(d.Ctx, background.key, client.Latest())
	if expected := strconv.FormatInt(background.roundCount.Load(), 10); err != nil || string(entry.Value) != expected {
		t.Errorf("the load's counter is %q, %v; expected %s", entry.Value, err, expected)
	}
}

// createExpiringCounter returns a key with a TTL in a store with a quota, and with more deletions than it records.
// Only the tree's seed then proves that release 0.3.0 did not set the TTL.
func (d *deployment) createExpiringCounter(binary string) string {
	const key, deletionCount = "counter", 1<<16 + 1
	testcluster.RunCommand(d.T, 0, binary, "quota", "set", "limited/", "1MiB", "--cluster", d.ClusterFile)
	session := d.openSession(d.Brokers[0])
	puts, deletions := make([]client.Operation, deletionCount), make([]client.Operation, deletionCount)
	for index := range puts {
		deleted := fmt.Sprint("deleted/", index)
		puts[index], deletions[index] = client.PutOperation(deleted, nil), client.DeleteOperation(deleted)
	}
	d.CommitOperations(session, puts...)
	d.CommitOperations(session, deletions...)
	d.CommitOperations(session, client.PutWithTTLOperation(key, []byte("1"), time.Hour))
	return key
}

func (d *deployment) waitForNewestLevel() {
	waitUntil(d.Ctx, d.T, func() error {
		if level := d.waitForVoters(d.Members...).FeatureLevel; level != uint32(statemachine.NewestLevel) {
			return fmt.Errorf("the feature level is %d, expected %d", level, statemachine.NewestLevel)
		}
		return nil
	})
}

// requireDirectoryRefusal runs the stopped member with binary, which is of an earlier release.
func (d *deployment) requireDirectoryRefusal(binary string, member *devcluster.Node) {
	d.T.Helper()
	requireContains(d.T, testcluster.RunCommand(d.T, 2, append([]string{binary}, member.Argv[1:]...)...), "newer format")
}

// terminateDevProcess stops a process that startDevCommand returned.
func (d *deployment) terminateDevProcess(node *devcluster.Node, processID int) {
	requireNoError(d.T, syscall.Kill(processID, syscall.SIGTERM))
	waitUntil(d.Ctx, d.T, func() error {
		if !errors.Is(syscall.Kill(processID, 0), syscall.ESRCH) {
			return fmt.Errorf("process %d of %s has not exited", processID, node.Name)
		}
		return nil
	})
}

// upgradeAndRollBack runs binary on a stopped member until it has written a checkpoint,
// and checks that the previous release then opens the directory. It leaves the member stopped.
func (d *deployment) upgradeAndRollBack(member *devcluster.Node, binary string) {
	previousArgv := member.Argv
	member.Argv = slices.Concat([]string{binary}, previousArgv[1:], []string{"--checkpoint-bytes", "4096"})
	d.StartNodes(member)
	d.waitForLog(member, "wrote a checkpoint", 1)
	d.stopNodes(member)
	member.Argv = previousArgv
	d.StartNodes(member)
	requireNoError(d.T, d.WaitUntilReady(d.Ctx, member))
	for _, status := range d.waitForVoters(d.Members...).Members {
		if status.Counters["recoveries"] > 0 {
			d.T.Errorf("%s did not use its own data directory after the rollback: %v", status.Name, status.Counters)
		}
	}
	d.stopNodes(member)
}

// startDevCommand runs the `dev` of binary, so that binary also writes the cluster file and the
// credentials. The processes are children of `dev`, and their IDs are parallel to Nodes.
func startDevCommand(t *testing.T, binary string, flags ...string) (d *deployment, processIDs []int) {
	directory := testcluster.CreateDirectory(t)
	launcher := &devcluster.Node{
		Name: "dev", LogPath: filepath.Join(t.TempDir(), "dev.log"),
		Argv: append([]string{binary, "dev", "--dir", directory}, flags...),
	}
	d = &deployment{testcluster.NewFixture(t, &devcluster.Cluster{Directory: directory, ClusterFile: filepath.Join(directory, "dev.toml")})}
	d.StartNodes(launcher)
	t.Cleanup(func() { d.stopNodes(launcher) })
	testcluster.StopOnCleanup(t, d.Cluster)
	d.waitForLog(launcher, "ready", 1)
	var manifest devcluster.Manifest
	contents, err := os.ReadFile(d.ManifestPath())
	requireNoError(t, errors.Join(err, json.Unmarshal(contents, &manifest)))
	layout, err := config.Load(d.ClusterFile)
	requireNoError(t, err)
	for index, described := range slices.Concat(manifest.Members, manifest.Brokers) {
		node := &devcluster.Node{
			Name: described.Name, Argv: described.Argv, Endpoint: described.Endpoint,
			LogPath: filepath.Join(directory, "logs", described.Name+".log"), Environment: []string{devcluster.RaceOptions},
		}
		if index < len(manifest.Members) {
			node.Address, d.Members = layout.Members[index].Address, append(d.Members, node)
		} else {
			d.Brokers = append(d.Brokers, node)
		}
		processIDs = append(processIDs, described.PID)
	}
	return d, processIDs
}

// runJob uses each client command, with the executable writer on the last broker and reader on the first.
func (d *deployment) runJob(writer, reader, prefix string) {
	sessionFile := filepath.Join(d.T.TempDir(), "session")
	runClient := func(binary string, broker *devcluster.Node, arguments ...string) string {
		d.T.Helper()
		return testcluster.RunCommand(d.T, 0, slices.Concat([]string{binary}, arguments,
			[]string{"--endpoint", broker.Endpoint, "--session", sessionFile, "--timeout", "1m"})...)
	}
	first, last := d.Brokers[0], d.Brokers[len(d.Brokers)-1]
	chunkedValue := strings.Repeat("chunk", 20_000)
	lease := runClient(writer, last, "lease", "grant", "--ttl", "1h")
	runClient(writer, last, "lease", "renew", lease)
	runClient(writer, last, "put", prefix+"address", "node7:5000", "--lease", lease)
	runClient(writer, last, "append", prefix+"events", chunkedValue)
	runClient(writer, last, "barrier", prefix+"start", "--rank", "0", "--size", "1")
	runClient(writer, last, "fence", prefix+"start", "--rank", "0", "--size", "1", prefix+"events", chunkedValue)
	requireContains(d.T, runClient(writer, last, "allgather", prefix+"start", "--rank", "0", "--size", "1", "gathered"), "gathered")
	requireContains(d.T, runClient(reader, first, "get", prefix+"address", prefix+"events", "--wait"), "node7:5000\n"+chunkedValue)
	requireContains(d.T, runClient(reader, first, "list", prefix), prefix+"address\n"+prefix+"events")
	requireContains(d.T, runClient(reader, first, "watch", prefix+"address", "--count", "1"), "node7:5000")
	requireContains(d.T, runClient(reader, first, "status"), "member3")
	runClient(reader, first, "lease", "revoke", lease)
	runClient(reader, first, "delete", "--prefix", prefix)
	if keys := runClient(writer, last, "list", prefix); keys != "" {
		d.T.Errorf("prefix %q has keys %q after its deletion", prefix, keys)
	}
}
