//go:build !race

// The race detector's shadow memory counts against an rlimit.

package operations

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
)

// crashLoopLoad makes the members of release 0.9.0 run out of memory at each start.
type crashLoopLoad struct {
	limitMebibytes, valueCount, valueBytes int
	// Each value of the prefix saved/ then has savedBytes.
	savedBytes int
	// run follows the puts of the values under sourcePrefix.
	sourcePrefix string
	run          func(d *deployment, session *client.Session, load *crashLoopLoad)
}

func runRepeatedCopies(d *deployment, session *client.Session, load *crashLoopLoad) {
	for range 40 {
		d.CommitOperations(session, client.CopyOperation(load.sourcePrefix, "saved/", client.AllKeys).AllowOverwrite())
	}
}

// runOneCommitOfAppends rewrites the whole store, and shrinks it so that no quota refuses that.
func runOneCommitOfAppends(d *deployment, session *client.Session, load *crashLoopLoad) {
	txn := client.Txn{Operations: []client.Operation{client.DeleteOperation("padding")}}
	for index := range load.valueCount {
		txn.Operations = append(txn.Operations, client.AppendOperation(load.sourcePrefix+strconv.Itoa(index), []byte{'v'}))
	}
	_, err := session.Commit(d.Ctx, txn)
	requireNoError(d.T, err)
}

func TestCrashLoopEndsDuringUpgrade(t *testing.T) {
	if *previousBinary == "" {
		t.Skip("needs -previous-binary")
	}
	for name, load := range map[string]crashLoopLoad{
		"copies":  {1024, 30, 1 << 20, 1 << 20, "state/", runRepeatedCopies},
		"appends": {1536, 22_000, 32_000, 32_001, "saved/", runOneCommitOfAppends},
	} {
		for _, isForced := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/forced=%t", name, isForced), func(t *testing.T) {
				d := startCrashLoop(t, &load)
				binary, first := testcluster.BuildBinary(t), d.Members[0]
				path := filepath.Join(t.TempDir(), "backup")
				testcluster.RunCommand(t, 0, slices.Concat(first.Argv[:4], []string{binary, "backup", "--data-dir", findArgument(first, "--data-dir"), path})...)
				if info, err := os.Stat(path); err != nil || info.Size() < int64(load.valueCount*load.savedBytes) {
					t.Errorf("the backup is %v with error %v, expected at least %d bytes", info, err, load.valueCount*load.savedBytes)
				}
				requireNoError(t, os.Remove(path))
				for _, member := range d.Members {
					member.Argv[4] = binary
				}
				if isForced {
					for _, member := range d.Members[:2] {
						requireNoError(t, os.RemoveAll(findArgument(member, "--witness-dir")))
						d.StartNodes(member)
					}
					d.forceRecovery()
					d.StartNodes(d.Members[2])
				} else {
					d.StartNodes(d.Members...)
				}
				d.waitForVoters(d.Members...)
				d.waitForEqualRoots()
				d.requireSavedValues(&load)
			})
		}
	}
}

func findArgument(node *devcluster.Node, flag string) string {
	return node.Argv[slices.Index(node.Argv, flag)+1]
}

// startCrashLoop returns stopped members of the previous release. The first two cannot apply their logs, and the third has missed the load.
func startCrashLoop(t *testing.T, load *crashLoopLoad) *deployment {
	d, processIDs := startDevCommand(t, *previousBinary, "--brokers", "1")
	d.Ctx = testcluster.NewContext(t, 4*time.Minute)
	d.waitForVoters(d.Members...)
	session, value := d.openSession(d.Brokers[0]), bytes.Repeat([]byte{'v'}, load.valueBytes)
	puts := []client.Operation{client.PutOperation("padding", make([]byte, 1<<20))}
	for index := range load.valueCount {
		puts = append(puts, client.PutOperation(load.sourcePrefix+strconv.Itoa(index), value))
	}
	// The log of the repetitions starts a checkpoint, so that a replay reads the values from the tree.
	for range 1 + 128<<20/(load.valueCount*load.valueBytes) {
		for operations := range slices.Chunk(puts, 8<<20/load.valueBytes) {
			d.CommitOperations(session, operations...)
		}
	}
	d.waitForEqualRoots()
	for _, member := range d.Members {
		d.waitForLog(member, "wrote a checkpoint", 1)
	}
	// The load runs without a limit, so that it is certain to be acknowledged.
	d.terminateDevProcess(d.Members[2], processIDs[2])
	load.run(d, session, load)
	for index, member := range d.Members[:2] {
		d.terminateDevProcess(member, processIDs[index])
	}
	setMemoryRlimit(load.limitMebibytes, d.Members...)
	for range 2 {
		d.StartNodes(d.Members[:2]...)
		waitUntil(d.Ctx, t, func() error {
			if d.Members[0].IsRunning() && d.Members[1].IsRunning() {
				return errors.New("the previous release has not run out of memory")
			}
			return nil
		})
		d.KillNodes(d.Members[:2]...)
	}
	for _, member := range d.Members {
		requireNoError(t, os.Truncate(member.LogPath, 0)) // A crash in a log fails the test.
	}
	return d
}

func (d *deployment) requireSavedValues(load *crashLoopLoad) {
	session, expected := d.openSession(d.Brokers[0]), bytes.Repeat([]byte{'v'}, load.savedBytes)
	for index := 0; index < load.valueCount; index += 1 + load.valueCount/100 {
		if entry, err := session.Get(d.Ctx, "saved/"+strconv.Itoa(index), client.Latest()); err != nil || !bytes.Equal(entry.Value, expected) {
			d.T.Fatalf("value %d has %d bytes with error %v, expected %d", index, len(entry.Value), err, len(expected))
		}
	}
}
