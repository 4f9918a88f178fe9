package e2e

import (
	"path/filepath"
	"syscall"
	"testing"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/model/kv"
)

// Rank 0 is paused from before the release until a restart of all nodes has dropped its snapshot.
func TestLateRankGetsItsAllgather(t *testing.T) {
	for name, isValueLost := range map[string]bool{"complete round": false, "round without values": true} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t, describeSmallTree())
			observer, barrier := f.openSession(1), kv.FormatGatherBarrier("job/a")
			// With a session file, the broker keeps the arrival for the whole timeout.
			startRank := func(rank string) *program {
				return f.startProgram(2, "rootcast", "allgather", "job/a", "--rank", rank, "--size", "2", "value"+rank,
					"--timeout", "3m", "--session", filepath.Join(t.TempDir(), "session"))
			}
			late := startRank("0")
			f.waitForMissingRanks(barrier, 1)
			late.sendSignal(syscall.SIGSTOP)
			key := f.ListEntries(observer, "job/", client.Latest())[0].Key
			if isValueLost {
				// The deletion of the other key shows the release.
				f.CommitOperations(observer, client.DeleteOperation(key), client.PutOperation(barrier+"/other", nil))
				key = barrier + "/other"
			}
			last := startRank("1")
			f.WaitForAbsence(observer, key)
			f.putValue(observer, "later", "")
			f.KillNodes(f.Nodes()...)
			f.StartNodes(f.Nodes()...)
			late.sendSignal(syscall.SIGCONT)
			late.requireExit(0, "value0\nvalue1\n")
			last.requireExit(0, "value0\nvalue1\n")
			f.requireNoKeys("job/")
		})
	}
}
