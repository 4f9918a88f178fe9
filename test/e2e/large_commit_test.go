package e2e

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/platform/poll"
)

func TestLeaseSurvivesLeaderPauseDuringLargeCommit(t *testing.T) {
	const valueBytes, leaseTTL = 15 << 20, 10 * time.Second
	f := startFixture(t, devcluster.Options{BrokerCount: 2})
	writer, holder := f.openSession(1), f.openSession(2)
	var txn client.Txn
	for index := range 2 {
		txn.Operations = append(txn.Operations, client.AppendOperation(fmt.Sprint("job/1/", index), bytes.Repeat([]byte{byte(index)}, valueBytes)))
	}
	lease, err := holder.GrantLease(f.Ctx, leaseTTL)
	requireNoError(t, err)
	defer lease.Close()
	f.waitForConvergence(f.CommitOperations(holder, client.PutWithLeaseOperation("job/2/leader", []byte("node7"), lease.ID())))

	leader := f.FindLeader()
	initialBytes := f.countWrittenBytes(leader)
	var commit errgroup.Group
	commit.Go(func() error {
		_, err := writer.Commit(f.Ctx, txn)
		return err
	})
	// The leader stops once its log has a part of the commit.
	for f.countWrittenBytes(leader) < initialBytes+1<<20 && poll.Sleep(f.Ctx, time.Millisecond) {
		continue
	}
	requireNoError(t, leader.Pause())
	defer f.KillNodes(leader)

	select {
	case <-lease.Done():
		t.Fatalf("the lease ended while the leader was paused: %v", lease.Err())
	case <-time.After(leaseTTL + time.Second):
	}
	f.requireValue(holder, "job/2/leader", "node7", client.Latest())
	requireNoError(t, commit.Wait())
	for _, operation := range txn.Operations {
		entry, err := holder.Get(f.Ctx, operation.Key, client.Latest())
		if err != nil || !bytes.Equal(entry.Value, operation.Value) {
			t.Errorf("read key %q with %d bytes and error %v, expected the %d bytes of one append", operation.Key, len(entry.Value), err, valueBytes)
		}
	}
}

// countWrittenBytes returns the bytes that node has written to files.
func (f *fixture) countWrittenBytes(node *devcluster.Node) uint64 {
	process, err := procfs.NewProc(node.PID())
	requireNoError(f.T, err)
	counters, err := process.IO()
	requireNoError(f.T, err)
	return counters.WChar
}
