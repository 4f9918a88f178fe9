package member

import (
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holloway.example/rootcast/internal/member/datadir"
	"holloway.example/rootcast/internal/member/recovery/rejoin"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/state/statemachine"
)

// drawGeneration stands for the administrator's clock.
func (c *testCluster) drawGeneration() uint64 {
	c.world.Run(time.Millisecond)
	c.generation = kv.ComputeNextGeneration(c.generation, c.world.ReadWallClock())
	return c.generation
}

// pushClusterFile gives members a cluster file that names the last generation.
func (c *testCluster) pushClusterFile(members ...*testMember) {
	for _, m := range members {
		if m.fileGeneration = c.generation; m.process != nil {
			m.replica.SetStoreGeneration(c.generation)
		}
	}
	c.world.Run(100 * time.Millisecond)
}

// restoreEmptyStore restarts members with the disks of a restore, and returns its store. It changes no cluster file.
func (c *testCluster) restoreEmptyStore(members ...*testMember) kv.StoreID {
	generation := c.drawGeneration()
	store := restoredStore + kv.StoreID(generation)
	clear(c.acknowledged)
	for _, m := range members {
		if m.process != nil {
			m.cutPower()
		}
		m.disk = vfs.NewCrashableMem()
		config := m.buildConfig()
		c.requireNoError(config.Resolve())
		machine := statemachine.New(store, 1, statemachine.Limits{})
		machine.Apply(1, statemachine.EncodeEntry(0, statemachine.AppendLevel(nil, statemachine.NewestLevel)))
		machine.StartRestoredStore(store, 0)
		_, err := datadir.CreateRestoredStore(&config, machine, generation)
		c.requireNoError(err)
	}
	for _, m := range members {
		m.start()
	}
	return store
}

func (f *faultRun) requireRefusal(m *testMember, expected ...string) {
	f.t.Helper()
	err := f.forceRecover(m)
	for _, text := range expected {
		if err == nil || !strings.Contains(err.Error(), text) {
			f.t.Fatalf("forcing on %s returned %v, expected %q", m.name, err, text)
		}
	}
}

// requireContinuation forces a recovery on holder, and requires that founder serves version in the new store.
func (f *faultRun) requireContinuation(holder, founder *testMember, version uint64) {
	f.t.Helper()
	f.requireNoError(f.forceRecover(holder))
	f.waitUntil("the founder serves the holder's log", func() bool {
		return founder.health.IsServing && founder.snapshot.Store == holder.replica.disk.Durable.Store && founder.snapshot.Version >= version
	})
}

func TestForcedRecoveryDoesNotResumeStoreFromBeforeRestore(t *testing.T) {
	for _, isNamed := range []bool{true, false} {
		f := &faultRun{testCluster: startTestCluster(t, 1, 3)}
		stale, holder, absent := f.members[0], f.members[1], f.members[2]
		f.waitForLeader().putMany("old", 20)
		f.requireConvergence()
		f.world.Run(time.Second)
		old, oldDisk := stale.snapshot, stale.copyDisk()
		store := f.restoreEmptyStore(f.members...)
		version := f.waitForLeader().put("new", nil)
		f.requireConvergence()
		absent.kill(false)
		stale.cutPower()
		if !isNamed { // No cluster file names the store, and no process has served it.
			holder.kill(false)
			holder.start()
		}
		stale.disk = oldDisk
		stale.start()
		f.world.Run(5 * time.Second)
		if row := holder.collectStatus().Members[0]; row.Role != kv.RoleRecovering || row.OtherStoreID != old.Store.String() {
			t.Errorf("the status of the member of another store is %+v", row)
		}
		f.requireRefusal(stale, rejoin.ErrStoreNotSelected.Error())
		if !isNamed {
			f.requireRefusal(holder, rejoin.ErrStoreNotSelected.Error())
			f.selection.Store = store
			f.requireRefusal(stale, rejoin.ErrStoreNotSelected.Error())
		}
		f.requireContinuation(holder, stale, version)
		f.world.Run(5 * time.Second)
		state, err := ReadDataDirectory(stale.disk, "/data/quarantine-1", slog.New(slog.DiscardHandler))
		if err != nil || state.Store != old.Store || state.Version != old.Version {
			t.Errorf("reading the quarantine returned %v, expected store %s at version %d", err, old.Store, old.Version)
		}
	}
}

// The third member misses the undoing, and returns with the restored store, its witness and a cluster file that names it.
func TestUndoneRestoreNeedsSelectionAndStopsNobody(t *testing.T) {
	f := &faultRun{testCluster: startTestCluster(t, 1, 3)}
	holder, founder, absent := f.members[0], f.members[1], f.members[2]
	version := f.waitForLeader().put("old", nil)
	f.world.Run(time.Second)
	oldStore, oldDisks := holder.snapshot.Store, []*vfs.MemFS{holder.copyDisk(), founder.copyDisk()}
	f.restoreEmptyStore(f.members...)
	f.requireConvergence()
	f.pushClusterFile(f.members...)
	absent.kill(false)
	clear(f.acknowledged)
	for index, m := range f.members[:2] {
		m.cutPower()
		m.disk = oldDisks[index]
	}
	holder.start()
	founder.start()
	f.requireNoServiceFor(5*time.Second, holder)
	f.requireRefusal(holder, rejoin.ErrStoreNotSelected.Error())
	f.selection.Store = oldStore
	f.requireContinuation(holder, founder, version)
	f.world.Run(time.Second)
	absent.start()
	f.waitUntil("the absent member joins", func() bool {
		if holder.replica.disk.Durable.IsDamaged || !holder.health.IsServing {
			t.Fatal("the member of the undone restore stopped the current store")
		}
		return absent.health.IsServing && absent.snapshot.Store == holder.snapshot.Store
	})
}

// Every member reboots with its disk from before the restore, which is a quorum.
func TestClusterFileKeepsReplacedStoreFromResuming(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	c.requireConvergence()
	c.drawGeneration()
	c.pushClusterFile(c.members...)
	for _, m := range c.members {
		if m.health.IsServing {
			t.Errorf("%s serves after the reload", m.name)
		}
		m.cutPower()
		m.start()
	}
	c.requireNoServiceFor(10*time.Second, c.members[0])
	c.generation = 0
	c.pushClusterFile(c.members...)
	c.requireConvergence()
}

func TestWrongClusterFileStopsOnlyItsMember(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	c.requireConvergence()
	misconfigured := c.listOthers(c.waitForLeader())[0]
	c.drawGeneration()
	c.pushClusterFile(misconfigured)
	c.requireContinuousService(c.listOthers(misconfigured)...)
}

func (c *testCluster) requireContinuousService(members ...*testMember) {
	c.t.Helper()
	if c.world.RunUntil(10*time.Second, func() bool {
		return slices.ContainsFunc(members, func(m *testMember) bool { return !m.health.IsServing })
	}) {
		c.t.Fatal("a member of the current store stopped serving")
	}
}

// The members lose their disks, and are bootstrapped with a cluster file from before the restore. One then boots from an old image.
func TestSecondBootstrapOutranksRestoredStore(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	c.restoreEmptyStore(c.members...)
	c.requireConvergence()
	stale, image := c.members[0], c.members[0].copyDisk()
	clear(c.acknowledged)
	for _, m := range c.members {
		m.cutPower()
		m.disk = vfs.NewCrashableMem()
		c.world.Run(time.Second)
		c.requireNoError(Bootstrap(m.buildConfig(), testStore, statemachine.DefaultLimits()))
	}
	c.startAll()
	c.requireConvergence()
	stale.cutPower()
	stale.disk, stale.fileGeneration = image, c.generation
	stale.start()
	c.requireContinuousService(c.members[1:]...)
	c.requireConvergence()
}

// A voter is bootstrapped again with a cluster file from the time when it was the only one.
func TestBootstrapOfOneVoterStopsNoOther(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	c.requireConvergence()
	stray, others := c.members[0], c.members[1:]
	stray.cutPower()
	c.members, stray.disk = c.members[:1], vfs.NewCrashableMem()
	c.requireNoError(Bootstrap(stray.buildConfig(), testStore, statemachine.DefaultLimits()))
	c.startAll()
	c.requireContinuousService(others...)
}

func TestForcedRecoveryDoesNotResumeProvisionalDisk(t *testing.T) {
	f := &faultRun{testCluster: startTestCluster(t, 1, 3)}
	provisional, holder, absent := f.members[0], f.members[1], f.members[2]
	f.restoreEmptyStore(f.members...)
	version := f.waitForLeader().put("new", nil)
	f.requireConvergence()
	absent.kill(false)
	provisional.cutPower()
	provisional.disk = vfs.NewCrashableMem()
	f.requireNoError(Bootstrap(provisional.buildConfig(), testStore, statemachine.Limits{}))
	provisional.start()
	f.world.Run(5 * time.Second)
	f.requireRefusal(provisional, "has no log")
	f.requireContinuation(holder, provisional, version)
}

func TestInterruptedForcedRecoveryDoesNotOutrankContinuedStore(t *testing.T) {
	f := &faultRun{testCluster: startTestCluster(t, 1, 3)}
	absent := f.waitForLeader()
	forked, holder := f.listOthers(absent)[0], f.listOthers(absent)[1]
	absent.put("before", nil)
	f.world.Run(time.Second)
	absent.kill(false)
	forked.cutPower()
	forked.start()
	f.world.Run(5 * time.Second)
	holder.kill(true)
	f.requireNoError(f.forceRecover(forked))
	holder.start()
	absent.start()
	version := f.waitForLeader().put("after", nil)
	f.world.Run(time.Second)
	absent.kill(false)
	f.world.Run(10 * time.Second)
	f.requireRefusal(forked, "has a more recent log")
	f.requireContinuation(holder, forked, version)
}

// The restore omits two members, which are cut off and later form a majority of the replaced store.
func TestOmittedMembersStopAndMisleadNoEmptyMember(t *testing.T) {
	c := startTestCluster(t, 1, 4)
	c.waitForLeader()
	c.members[3].kill(false)
	c.removeMember(c.members[3]) // The old store has the higher membership version.
	kept, omitted := c.members[0], []*testMember{c.members[1], c.members[2]}
	current := []*testMember{kept, c.startEmptyMember("m5"), c.startEmptyMember("m6")}
	c.members = current
	store := c.restoreEmptyStore(current...)
	c.waitForLeader().put("new", nil)
	c.waitUntil("the omitted members stop", func() bool { return !omitted[0].health.IsServing && !omitted[1].health.IsServing })
	if expected := (wire.Succession{Generation: c.generation, Members: "m1 m5 m6"}); kept.health.Succession != expected {
		t.Errorf("the member tells its brokers %+v, expected %+v", kept.health.Succession, expected)
	}
	c.world.Run(time.Second)
	kept.cutPower()
	omitted[0].kill(false)
	c.members = append([]*testMember{kept}, omitted...)
	omitted[0].start()
	c.members = current
	if c.world.RunUntil(10*time.Second, func() bool { return omitted[0].health.IsServing || omitted[1].health.IsServing }) {
		t.Fatal("an omitted member serves again while it reaches no member of the restored store")
	}
	kept.disk = vfs.NewCrashableMem()
	kept.start()
	for _, isIsolated := range []bool{true, false} {
		c.setIsolated(current[1], isIsolated)
		c.setIsolated(current[2], isIsolated)
		c.world.Run(time.Second)
	}
	c.waitUntil("the empty member serves the restored store", func() bool { return kept.health.IsServing && kept.snapshot.Store == store })
}

// New machines take the other two names and fail, so the restored store has no leader when the old machines return.
func TestOmittedMachinesStopWhileTheirSuccessorsAreDown(t *testing.T) {
	for _, shouldRestart := range []bool{false, true} {
		c := startTestCluster(t, 1, 3)
		c.requireConvergence()
		kept, omitted := c.members[0], c.members[1:]
		c.members = []*testMember{kept}
		for _, m := range omitted {
			m.kill(false)
			c.members = append(c.members, &testMember{cluster: c, name: m.name, witness: vfs.NewMem()})
		}
		c.restoreEmptyStore(c.members...)
		c.requireConvergence()
		for _, successor := range c.members[1:] {
			successor.kill(false)
		}
		if shouldRestart {
			c.pushClusterFile(kept)
			kept.kill(false)
			kept.start()
		}
		c.world.Run(5 * time.Second)
		for _, m := range omitted {
			m.start()
		}
		c.waitUntil("the old machines stop", func() bool {
			return omitted[0].replica.disk.Durable.IsDamaged && omitted[1].replica.disk.Durable.IsDamaged
		})
	}
}

// The first forced store's only remaining holder returns with its witness, and has never been in the second one.
func TestHolderOfAbandonedForcedStoreDoesNotStopLaterOne(t *testing.T) {
	f := &faultRun{testCluster: startTestCluster(t, 1, 3)}
	first, wiped, second := f.members[0], f.members[1], f.members[2]
	version := f.waitForLeader().put("key", nil)
	f.world.Run(time.Second)
	second.kill(false)
	for _, holder := range []*testMember{first, second} {
		if holder == second {
			first.kill(false)
		}
		wiped.cutPower()
		wiped.disk = vfs.NewCrashableMem()
		wiped.start()
		if holder == second {
			second.start()
		}
		f.world.Run(10 * time.Second)
		f.requireContinuation(holder, wiped, version)
		f.world.Run(time.Second)
	}
	first.start()
	// Otherwise the answer to its own first ping stops it before it serves.
	first.replica.env.Config.DialAddresses = map[string]string{wiped.name: "unreachable", second.name: "unreachable"}
	f.requireContinuousService(wiped, second)
}

// The voter's disk is from a trial of a higher generation, whose other members are gone. Its cluster file is the live store's.
func TestVoterWithDiskOfTrialDoesNotStopStore(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	c.requireConvergence()
	members, stale := c.members, c.members[0]
	earlier := []*testMember{stale, c.startEmptyMember("m4"), c.startEmptyMember("m5")}
	c.members = earlier
	for _, m := range members[1:] {
		c.world.SetBlocked(m.name, stale.name, true)
	}
	c.restoreEmptyStore(earlier...)
	c.requireConvergence()
	for _, m := range earlier {
		m.cutPower()
	}
	stale.start()
	for _, m := range members[1:] {
		c.world.SetBlocked(m.name, stale.name, false)
	}
	c.requireContinuousService(members[1:]...)
}

// A second restore gives one voter's name to a new machine. That fails, and the old one returns with its witness and its cluster file.
func TestVoterWithWitnessOfEarlierRestoreDoesNotStopStore(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	c.restoreEmptyStore(c.members...)
	c.requireConvergence()
	c.pushClusterFile(c.members...)
	stale, successor, others := c.members[0], &testMember{cluster: c, name: "m1", witness: vfs.NewMem()}, c.members[1:]
	stale.kill(false)
	c.members[0] = successor
	c.restoreEmptyStore(c.members...)
	c.requireConvergence()
	c.waitUntil("another member leads", func() bool {
		if successor.process != nil {
			successor.kill(false)
		}
		return others[0].health.IsLeader || others[1].health.IsLeader
	})
	stale.start()
	// Otherwise the answer to its own first ping stops it before it serves.
	stale.replica.env.Config.DialAddresses = map[string]string{"m2": "unreachable", "m3": "unreachable"}
	c.requireContinuousService(others...)
}

// The spare restores a backup by itself, and then starts with a cluster file that also lists the members.
func TestTrialRestoreOnNonMemberDoesNotStopStore(t *testing.T) {
	for _, isForced := range []bool{false, true} {
		f := &faultRun{testCluster: startTestCluster(t, 1, 3)}
		members := f.members
		spare := f.startEmptyMember("m4")
		f.members = []*testMember{spare}
		f.restoreEmptyStore(spare)
		version := f.waitForLeader().put("trial", nil)
		if isForced {
			f.world.Run(time.Second)
			spare.cutPower()
			spare.start()
			f.world.Run(5 * time.Second)
			f.requireContinuation(spare, spare, version)
		}
		f.world.Run(time.Second)
		spare.cutPower()
		f.members = append(f.members, members...)
		spare.start()
		f.world.Run(5 * time.Second)
		for _, m := range members {
			if !m.health.IsServing || m.replica.disk.Durable.IsDamaged {
				t.Errorf("isForced=%t: %s stopped serving after the announcement of a non-member", isForced, m.name)
			}
		}
	}
}

// The absent member misses the removal, and then hears the removed voter before any current member. It recovers as after a lost disk.
func TestTrialRestoreOnRemovedVoterStopsMemberOnlyUntilItRecovers(t *testing.T) {
	for restartCount := range 3 {
		c := startTestCluster(t, 1, 3)
		c.requireConvergence()
		holder, absent, removed, added := c.members[0], c.members[1], c.members[2], c.startEmptyMember("m4")
		c.addMember(added, false)
		c.requireConvergence()
		absent.kill(false)
		c.world.Run(2 * time.Second)
		c.removeMember(removed)
		c.world.Run(time.Second)
		members := c.members
		c.members = []*testMember{removed}
		c.restoreEmptyStore(removed)
		c.waitForLeader()
		c.members = slices.Concat(members, []*testMember{removed}) // The absent member's cluster file is as old as its log.
		added.kill(false)
		c.world.SetBlocked(holder.name, absent.name, true)
		absent.start()
		c.members = members
		c.waitUntil("the absent member stops", func() bool { return absent.replica.disk.Durable.IsDamaged })
		for range restartCount {
			absent.kill(false)
			absent.start()
			c.world.Run(time.Second)
		}
		c.world.SetBlocked(holder.name, absent.name, false)
		added.start()
		c.waitUntil("the absent member serves", func() bool { return absent.health.IsServing && absent.health.HasLeader })
		absent.kill(false)
		absent.start()
		c.waitUntil("it serves after a restart", func() bool { return absent.health.IsServing && absent.health.HasLeader })
	}
}

func TestAbsentMemberJoinsForcedStoreWithOtherVoters(t *testing.T) {
	f := &faultRun{testCluster: startTestCluster(t, 1, 3)}
	removed, holder, absent := f.members[0], f.members[1], f.members[2]
	version := f.waitForLeader().put("key", nil)
	f.world.Run(time.Second)
	absent.kill(false)
	removed.cutPower()
	removed.start()
	f.world.Run(10 * time.Second)
	f.requireContinuation(holder, removed, version)
	f.addMember(f.startEmptyMember("m4"), false)
	f.removeMember(removed)
	removed.kill(false)
	absent.start()
	f.waitUntil("the absent member joins", func() bool { return absent.health.IsServing && absent.snapshot.Store == holder.snapshot.Store })
}

func TestForcedRecoveryRespectsVoterThatIsOutOfService(t *testing.T) {
	f := &faultRun{testCluster: startTestCluster(t, 1, 3)}
	holder := f.waitForLeader()
	behind, wiped := f.listOthers(holder)[0], f.listOthers(holder)[1]
	f.world.Run(time.Second)
	behind.cutPower()
	holder.put("key", nil)
	f.world.Run(time.Second)
	wiped.cutPower()
	holder.cutPower()
	holder.start()
	f.world.Run(time.Second)
	holder.replica.disk.IsBusy = true // As with a full disk, the member answers no poll.
	wiped.disk = vfs.NewCrashableMem()
	wiped.start()
	behind.start()
	f.world.Run(5 * time.Second)
	f.requireRefusal(behind, holder.name, "has a more recent log")
}

func TestConcurrentStatusRequestsReportEveryMember(t *testing.T) {
	const requestCount = 1000
	c := startTestCluster(t, 1, 3)
	leader := c.waitForLeader()
	c.requireConvergence()
	answerCount, unreachableCount := 0, 0
	for range requestCount {
		leader.replica.CollectStatus(func(status kv.Status) {
			answerCount++
			for _, member := range status.Members {
				if member.Role == kv.RoleUnreachable {
					unreachableCount++
				}
			}
		})
	}
	c.waitUntil("all requests end", func() bool { return answerCount == requestCount })
	if unreachableCount > 0 {
		t.Errorf("%d rows report a healthy member as unreachable", unreachableCount)
	}
}

func TestFollowerWithLeaderJoinsNoForcedStore(t *testing.T) {
	f := &faultRun{testCluster: startTestCluster(t, 1, 3)}
	leader := f.waitForLeader()
	follower, isolated := f.listOthers(leader)[0], f.listOthers(leader)[1]
	f.requireConvergence()
	f.world.Run(time.Second)
	store := leader.snapshot.Store
	f.world.SetBlocked(leader.name, isolated.name, true)
	f.world.SetBlocked(isolated.name, leader.name, true)
	f.world.Run(7 * time.Second)
	f.requireNoError(f.forceRecover(isolated))
	f.world.Run(5 * time.Second)
	if follower.snapshot.Store != store || !leader.health.IsLeader {
		t.Errorf("the follower serves store %s, expected %s; IsLeader is %t", follower.snapshot.Store, store, leader.health.IsLeader)
	}
}
