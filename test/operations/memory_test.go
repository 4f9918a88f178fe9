//go:build !race

// The race detector's shadow memory counts against an rlimit.

package operations

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
	"holloway.example/rootcast/internal/model/kv"
)

const (
	batchKeyCount   = 1000
	batchValueBytes = 1000
)

// setMemoryRlimit sets the soft RLIMIT_DATA of the later processes of each node.
func setMemoryRlimit(limitMebibytes int, nodes ...*devcluster.Node) {
	for _, node := range nodes {
		if node.Argv[0] != "/bin/sh" {
			node.Argv = slices.Concat([]string{"/bin/sh", "-c", `ulimit -S -d "$0" && exec "$@"`, ""}, node.Argv, []string{devcluster.MetricsOffArgument})
		}
		node.Argv[3] = strconv.Itoa(limitMebibytes << 10)
	}
}

func (d *deployment) putBatch(session *client.Session, batchIndex int, filler byte) error {
	var txn client.Txn
	value := bytes.Repeat([]byte{filler}, batchValueBytes)
	for index := range batchKeyCount {
		txn.Operations = append(txn.Operations, client.PutOperation(fmt.Sprintf("batch/%d/%d", batchIndex, index), value))
	}
	_, err := session.Commit(d.Ctx, txn)
	return err
}

// fillStore puts batches from firstIndex on until one is refused with fragment, and returns the index of that one.
func (d *deployment) fillStore(session *client.Session, firstIndex int, fragment string) int {
	d.T.Helper()
	for batchIndex := firstIndex; ; batchIndex++ {
		err := d.putBatch(session, batchIndex, 'a')
		if errors.Is(err, client.ErrQuotaExceeded) {
			requireContains(d.T, err.Error(), fragment)
			return batchIndex
		}
		requireNoError(d.T, err)
	}
}

// waitForMemoryLimit waits until the store's limit is that of a voter with limitMebibytes.
func (d *deployment) waitForMemoryLimit(limitMebibytes uint64) {
	d.T.Helper()
	d.WaitForStatus(testcluster.Dial(d.T, d.Brokers[0]), func(status kv.Status) error {
		if status.Memory.Limit.Bytes != limitMebibytes<<20 {
			return fmt.Errorf("%s, expected %d MiB", status.Memory.Limit, limitMebibytes)
		}
		return nil
	})
}

func TestFullStoreRefusesGrowthAndKeepsServing(t *testing.T) {
	d := initDeployment(t, layout{memberCount: 3, brokerCount: 1, fanout: 1})
	kv1, kv2, kv3 := d.Members[0], d.Members[1], d.Members[2]
	setMemoryRlimit(1280, kv1, kv2)
	setMemoryRlimit(1024, kv3)
	d.bootstrapMembers()
	d.StartNodes(d.Nodes()...)
	d.waitForMemoryLimit(1024)
	session, cause := d.openSession(d.Brokers[0]), `member "kv3" has a memory limit of 1024 MiB (RLIMIT_DATA`
	batchCount := d.fillStore(session, 0, cause)
	if batchCount < 50 {
		t.Fatalf("only %d batches fit", batchCount)
	}
	requireContains(t, d.runClientCommand(d.Brokers[0], 0, "status"), cause)

	// The limit of a stopped voter stays. The overwrites outlast the log, so that it receives a checkpoint beside its own.
	d.KillNodes(kv3)
	for round := range 4 {
		for batchIndex := range batchCount {
			requireNoError(t, d.putBatch(session, batchIndex, 'b'+byte(round)))
		}
	}
	d.fillStore(session, batchCount, cause)
	d.StartNodes(kv3)
	d.waitForLog(kv3, "installed a checkpoint", 1)
	d.waitForEqualRoots()

	d.KillNodes(d.Members...)
	d.StartNodes(d.Members...)
	d.waitForEqualRoots()
	if entry, err := session.Get(d.Ctx, "batch/7/7", client.Latest()); err != nil || !bytes.Equal(entry.Value, bytes.Repeat([]byte{'e'}, batchValueBytes)) {
		t.Fatalf("read %.20q with error %v, expected the last overwrite", entry.Value, err)
	}
	d.CommitOperations(session, client.DeleteRawPrefixOperation("batch/1"))
	requireNoError(t, d.putBatch(session, 1, 'f'))

	// The limit follows a running member, up and down.
	requireNoError(t, unix.Prlimit(kv3.PID(), unix.RLIMIT_DATA, &unix.Rlimit{Cur: 2048 << 20, Max: 2048 << 20}, nil))
	d.waitForMemoryLimit(1280)
	largerCount := d.fillStore(session, 1000, "1280 MiB") - 1000
	if largerCount < 20 {
		t.Errorf("only %d more batches fit under the higher limit", largerCount)
	}

	kv4 := d.describeMember("kv4")
	setMemoryRlimit(1024, kv4)
	d.writeClusterFile(d.Members, d.Brokers...)
	d.runAdminCommand(0, "cert", "issue", "kv4")
	d.StartNodes(kv4)
	d.requireRefusedChange(`member "kv4" has a memory limit of 1024 MiB (RLIMIT_DATA), which is too small for a voter`, "add", "kv4")
	d.waitForMemoryLimit(1280)

	d.KillNodes(kv3)
	d.StartNodes(kv3)
	d.waitForMemoryLimit(1024)
	d.fillStore(session, 2000, cause)
	d.CommitOperations(session, client.DeletePrefixOperation("batch/"))
	requireNoError(t, d.putBatch(session, 0, 'g'))
}

func TestMemberWithLessMemoryThanTheDataLosesNothing(t *testing.T) {
	const batchCount = 600
	d := startDeployment(t, layout{memberCount: 1, brokerCount: 1, fanout: 1})
	kv1, session, path := d.Members[0], d.openSession(d.Brokers[0]), filepath.Join(t.TempDir(), "backup")
	for batchIndex := range batchCount {
		requireNoError(t, d.putBatch(session, batchIndex, 'a'))
	}
	d.runAdminCommand(0, "backup", path)
	d.stopNodes(kv1)

	setMemoryRlimit(768, kv1)
	d.StartNodes(kv1)
	if err := kv1.Wait(); err == nil {
		t.Fatal("the member exited with status 0")
	}
	requireContains(t, d.readLog(kv1), `member "kv1" has a memory limit of 768 MiB (RLIMIT_DATA)`, "start the member with a higher limit")

	// A store that fits, but not twice, can be read and reduced.
	setMemoryRlimit(1280, kv1)
	d.StartNodes(kv1)
	d.waitForMemoryLimit(1280)
	if count := len(d.ListEntries(session, fmt.Sprintf("batch/%d/", batchCount-1), client.Latest())); count != batchKeyCount {
		t.Fatalf("the last batch has %d keys, expected %d", count, batchKeyCount)
	}
	d.fillStore(session, batchCount, "1280 MiB")
	d.CommitOperations(session, client.DeletePrefixOperation("batch/"))
	waitUntil(d.Ctx, t, func() error { return d.putBatch(session, 0, 'b') })

	d.restartMembersEmpty()
	requireContains(t, d.runAdminCommand(2, "restore", path), `the data does not fit: member "kv1" has a memory limit of 1280 MiB`)
	setMemoryRlimit(2048, kv1)
	d.restartMembersEmpty()
	d.runAdminCommand(0, "restore", path)
	d.waitForMemoryLimit(2048)
}

// The limit has no room for a checkpoint's snapshot, and scattered overwrites empty no slab.
func TestStoreAboveItsQuotaServesOverwritesAndWritesCheckpoints(t *testing.T) {
	const batchCount, overwriteCount, checkpointMessage = 480, 500, "wrote a checkpoint"
	d := startDeployment(t, layout{memberCount: 1, brokerCount: 1, fanout: 1})
	kv1, session := d.Members[0], d.openSession(d.Brokers[0])
	for batchIndex := range batchCount {
		requireNoError(t, d.putBatch(session, batchIndex, 'a'))
	}
	d.KillNodes(kv1)
	setMemoryRlimit(1024, kv1)
	d.StartNodes(kv1)
	d.waitForMemoryLimit(1024)

	initialCount, value := strings.Count(d.readLog(kv1), checkpointMessage), bytes.Repeat([]byte{'b'}, batchValueBytes)
	for commitCount := 0; strings.Count(d.readLog(kv1), checkpointMessage) < initialCount+2; commitCount++ {
		if commitCount*overwriteCount > 8*batchCount*batchKeyCount {
			t.Fatalf("fewer than 2 checkpoints completed during %d commits", commitCount)
		}
		operations := make([]client.Operation, overwriteCount)
		for index := range operations {
			operations[index] = client.PutOperation(fmt.Sprintf("batch/%d/%d", rand.IntN(batchCount), rand.IntN(batchKeyCount)), value)
		}
		d.CommitOperations(session, operations...)
	}
	requireContains(t, d.readLog(kv1), "because it is at its memory limit")
	d.fillStore(session, batchCount, "1024 MiB")

	// A checkpoint that a shortage completed must open.
	d.KillNodes(kv1)
	d.StartNodes(kv1)
	if count := len(d.ListEntries(session, "batch/7/", client.Latest())); count != batchKeyCount {
		t.Errorf("batch 7 has %d keys, expected %d", count, batchKeyCount)
	}
}
