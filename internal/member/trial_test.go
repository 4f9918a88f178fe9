package member

import (
	"bytes"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holloway.example/rootcast/internal/member/peernet"
	"holloway.example/rootcast/internal/model/admin"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/state/statemachine"
)

// Two machines of a trial restore are emptied and added to the live store. The third runs throughout.
func TestTrialRestoreDoesNotStopMachinesAddedAfterIt(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	c.requireConvergence()
	live, store := c.members, c.waitForLeader().snapshot.Store
	trial := []*testMember{c.startEmptyMember("m4"), c.startEmptyMember("m5"), c.startEmptyMember("m6")}
	c.members = trial
	c.restoreEmptyStore(trial...)
	c.requireConvergence()
	c.pushClusterFile(trial[2])
	c.world.Run(time.Second)
	trialDisk := trial[0].copyDisk()
	c.members = slices.Clone(live)
	reboot := func(m *testMember, disk *vfs.MemFS) {
		m.cutPower()
		m.disk = disk
		m.start()
	}
	requireServing := func(step string, members []*testMember) {
		c.world.Run(10 * time.Second)
		for _, m := range members {
			if !m.health.IsServing || m.snapshot.Store != store {
				t.Fatalf("after %s, %s does not serve store %s", step, m.name, store)
			}
		}
	}
	for _, m := range trial[:2] {
		c.members = append(c.members, m)
		reboot(m, vfs.NewCrashableMem())
		c.requireNoError(completeChange(c, admin.AddRequest{Name: m.name, Address: m.name}))
	}
	requireServing("the additions", c.members)
	for _, m := range c.members {
		reboot(m, m.copyDisk())
	}
	requireServing("a power loss", c.members)
	reboot(trial[0], trialDisk)
	requireServing("a voter's start with its trial disk", c.listOthers(trial[0]))
	reboot(trial[0], vfs.NewCrashableMem())
	requireServing("the loss of a disk", c.members)

	// The trial's announcement arrives just before the completion of the write that joins the live store.
	var log bytes.Buffer
	joiner := trial[0]
	joiner.editConfig = func(config *ReplicaConfig) { config.Logger = slog.New(slog.NewTextHandler(&log, nil)) }
	reboot(joiner, vfs.NewCrashableMem())
	c.waitUntil("the member begins to join", func() bool { return joiner.replica.disk.IsBusy })
	paused, trialNetwork := &pausedWorker{}, trial[2].replica.network
	joiner.interceptor = paused
	for joiner.replica.disk.IsBusy {
		c.waitUntil("a worker has a task", func() bool { return len(paused.tasks) > 0 })
		work, done := paused.tasks[0][0], paused.tasks[0][1]
		paused.tasks = paused.tasks[1:]
		work()
		_, err := joiner.replica.network.HandleAnnouncement(trial[2].name, peernet.FramePing,
			trialNetwork.Codec.Encode(peernet.FramePing, trialNetwork.BuildAnnouncement())[1:])
		c.requireNoError(err)
		done()
	}
	joiner.interceptor = nil
	requireServing("an announcement during a join", c.members)
	if strings.Contains(log.String(), "store was replaced") {
		t.Errorf("the trial stopped the joining member:\n%s", &log)
	}
}

func TestVoterOfRunningStoreConfirmsNoBootstrap(t *testing.T) {
	for _, isTrial := range []bool{true, false} {
		c := startTestCluster(t, 1, 3)
		c.requireConvergence()
		live, reused := c.members, c.members[0]
		reused.cutPower()
		c.members = []*testMember{reused, {cluster: c, name: "m4", witness: vfs.NewMem()}, {cluster: c, name: "m5", witness: vfs.NewMem()}}
		for _, m := range c.members {
			m.disk = vfs.NewCrashableMem()
			c.requireNoError(Bootstrap(m.buildConfig(), testStore, statemachine.DefaultLimits()))
		}
		for _, m := range c.members {
			m.start()
		}
		c.requireContinuousService(live[1:]...)
		if slices.ContainsFunc(c.members, func(m *testMember) bool { return m.health.IsServing }) {
			t.Fatal("both stores serve")
		}
		if isTrial {
			for _, m := range c.members {
				m.cutPower()
			}
			c.members, reused.disk = live, vfs.NewCrashableMem()
			reused.start()
		} else {
			clear(c.acknowledged)
			live[1].kill(false)
			live[2].kill(false)
		}
		c.requireConvergence()
	}
}

func TestSoleVoterBesideRunningStoreExecutesNoRequest(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	c.requireConvergence()
	stray, others := c.members[0], c.members[1:]
	stray.cutPower()
	c.members, stray.disk = c.members[:1], vfs.NewCrashableMem()
	c.requireNoError(Bootstrap(stray.buildConfig(), testStore, statemachine.DefaultLimits()))
	c.startAll()
	c.world.Run(time.Second)
	for _, request := range []admin.Request{admin.PrepareChangeRequest{}, admin.BackupRequest{AllowLeader: true}} {
		if err := openAdminStream(stray, request).waitForReply(); !kv.IsRetryable(err) {
			t.Errorf("request %q returned %v, expected a retryable error", request.Kind(), err)
		}
	}
	others[0].kill(false)
	c.world.Run(5 * time.Second)
	c.requireNoError(openAdminStream(stray, admin.PrepareChangeRequest{}).waitForReply())
}
