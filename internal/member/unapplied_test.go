package member

import (
	"testing"
	"time"

	"holloway.example/rootcast/internal/platform/event"
)

// pausedWorker queues its tasks until resume.
type pausedWorker struct {
	event.Worker
	tasks [][2]func()
}

func (w *pausedWorker) Do(work, done func()) { w.tasks = append(w.tasks, [2]func(){work, done}) }

// pauseLogWrites stalls only the disk worker of m.
func (m *testMember) pauseLogWrites() (resume func()) {
	m.cluster.world.Run(time.Second)
	paused := &pausedWorker{Worker: m.replica.env.DiskWorker}
	m.replica.env.DiskWorker = paused
	return func() {
		m.replica.env.DiskWorker = paused.Worker
		for _, task := range paused.tasks {
			m.loop.Post(func() { paused.Worker.Do(task[0], task[1]) })
		}
	}
}

func TestOneStalledLogDelaysNoCommit(t *testing.T) {
	for _, isLeaderStalled := range []bool{false, true} {
		c := startTestCluster(t, 1, 3)
		c.requireConvergence()
		stalled := c.waitForLeader()
		if !isLeaderStalled {
			stalled = c.listOthers(stalled)[0]
		}
		stalled.pauseLogWrites()
		startTime, durableIndex := c.world.Now(), stalled.replica.disk.Store.LastIndex()
		for _, key := range []string{"a", "b", "c"} {
			stalled.put(key, nil)
		}
		if elapsed := c.world.Now() - startTime; elapsed >= DefaultTickInterval || stalled.snapshot.Index != durableIndex+3 {
			t.Errorf("isLeaderStalled=%t: index is %d after %s of simulated time, expected %d within a tick",
				isLeaderStalled, stalled.snapshot.Index, elapsed, durableIndex+3)
		}
		stalled.kill(false)
		stalled.start()
		c.requireConvergence()
	}
}

func TestDiskFailureKeepsStateAppliedAheadOfSync(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	c.requireConvergence()
	failing := c.listOthers(c.waitForLeader())[0]
	resume, machine := failing.pauseLogWrites(), failing.replica.applier.GetMachine()
	failing.put("key", nil)
	failing.isDiskFull = true
	resume()
	c.waitUntil("the disk failure", func() bool { return !failing.health.IsServing })
	failing.isDiskFull = false
	c.requireConvergence()
	if failing.replica.applier.GetMachine() != machine {
		t.Error("the member reloaded its checkpoint, expected it to keep its state machine")
	}
}

func TestNoEntryIsAppliedWithoutMajoritySync(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	c.requireConvergence()
	leader := c.waitForLeader()
	resumeLeader, resumeFollower := leader.pauseLogWrites(), c.listOthers(leader)[0].pauseLogWrites()
	version, proposed := leader.snapshot.Version, leader.propose("key", nil)
	c.world.Run(4 * DefaultTickInterval)
	for _, m := range c.members {
		if m.snapshot.Version != version {
			t.Errorf("%s has version %d with one sync of three, expected %d", m.name, m.snapshot.Version, version)
		}
	}
	resumeFollower()
	_, err := proposed.waitForResult()
	c.requireNoError(err)
	resumeLeader()
	c.requireConvergence()
}
