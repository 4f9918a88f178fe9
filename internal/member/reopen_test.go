package member

import (
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"holloway.example/rootcast/internal/member/recovery/rejoin"
)

// rebootWithFullWitness restarts m so that it cannot write a witness, until the returned function is called.
func (m *testMember) rebootWithFullWitness() (freeSpace func()) {
	isFull := true
	m.editConfig = func(config *ReplicaConfig) {
		config.WitnessFS = errorfs.Wrap(m.witness, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFull && operation.Kind == errorfs.OpFileWriteAt {
				return syscall.ENOSPC
			}
			return nil
		}))
	}
	m.cutPower()
	m.start()
	return func() { isFull = false }
}

func TestRecoveryThatFailsRepeatedlyCostsOneElection(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	c.requireConvergence()
	healthy := c.waitForLeader()
	faulty := c.listOthers(healthy)[0]
	freeSpace := faulty.rebootWithFullWitness()
	c.waitUntil("five attempts fail", func() bool { return faulty.replica.env.Counters.DiskFailures.Load() >= 5 })
	freeSpace()
	c.requireConvergence()
	if epoch := rejoin.ExtractEpoch(healthy.replica.disk.Durable.Term); epoch != 1 {
		t.Errorf("the healthy members were fenced %d times, expected once", epoch)
	}
}

func TestRecoveryStartsAgainIfDiskIsRolledBackWhileClosed(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	c.requireConvergence()
	healthy := c.waitForLeader()
	faulty := c.listOthers(healthy)[0]
	oldDisk := faulty.copyDisk()
	healthy.putMany("key", 3)
	freeSpace := faulty.rebootWithFullWitness()
	c.waitUntil("an attempt fails", func() bool { return faulty.replica.env.Counters.DiskFailures.Load() > 0 })
	c.world.Run(100 * time.Millisecond)
	names, err := faulty.disk.List("/data")
	c.requireNoError(err)
	for _, name := range names {
		c.requireNoError(faulty.disk.RemoveAll("/data/" + name))
	}
	names, err = oldDisk.List("/data")
	c.requireNoError(err)
	for _, name := range names {
		c.requireNoError(vfs.CopyAcrossFS(oldDisk, "/data/"+name, faulty.disk, "/data/"+name))
	}
	clear(faulty.replies) // It applies the lost entries again.
	freeSpace()
	c.requireConvergence()
	if epoch := rejoin.ExtractEpoch(healthy.replica.disk.Durable.Term); epoch != 2 {
		t.Errorf("the healthy members were fenced %d times, expected twice", epoch)
	}
}
