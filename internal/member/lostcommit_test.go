package member

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holloway.example/rootcast/internal/member/datadir"
	"holloway.example/rootcast/internal/model/admin"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/event"
)

// lastValue is that of the commits which two bad disks have acknowledged.
const lastValue = "the value of the last commit"

// damageLastValue overwrites the last copy of lastValue in the log of a stopped member.
func (m *testMember) damageLastValue() {
	m.damageLastFrame(func(valueOffset int) int { return valueOffset })
}

// damageLastFrame is damageLastValue for the bytes at another offset of that file.
func (m *testMember) damageLastFrame(selectOffset func(valueOffset int) int) {
	c := m.cluster
	names, err := m.disk.List("/data")
	c.requireNoError(err)
	slices.Sort(names)
	for _, name := range slices.Backward(names) {
		if !strings.HasPrefix(name, "log-") {
			continue
		}
		file, err := m.disk.OpenReadWrite("/data/"+name, vfs.WriteCategoryUnspecified)
		c.requireNoError(err)
		content, err := io.ReadAll(file)
		offset := bytes.LastIndex(content, []byte(lastValue))
		if err == nil && offset >= 0 {
			_, err = file.WriteAt([]byte("garbage"), int64(selectOffset(offset)))
		}
		c.requireNoError(errors.Join(err, file.Sync(), file.Close()))
		if offset >= 0 {
			return
		}
	}
	c.t.Fatalf("the log of %s lacks %q", m.name, lastValue)
}

// lossSetup is a store whose last commits only two of the three voters have.
type lossSetup struct {
	*testCluster
	stale, leader, follower *testMember
	// oldDisks holds a copy of each member's disk from before those commits.
	oldDisks map[*testMember]*vfs.MemFS
}

func newLossSetup(t *testing.T, learnerCount int) *lossSetup {
	c := newTestCluster(t, 1, 3, learnerCount)
	c.checkpointLogBytes = 1 << 20
	c.startAll()
	c.requireConvergence()
	s := &lossSetup{testCluster: c, leader: c.waitForLeader(), oldDisks: map[*testMember]*vfs.MemFS{}}
	s.stale, s.follower = c.listOthers(s.leader)[0], c.listOthers(s.leader)[1]
	for _, m := range c.members {
		s.oldDisks[m] = m.copyDisk()
	}
	return s
}

func (s *lossSetup) commitWithoutStaleVoter() {
	s.stale.kill(false)
	for range 3 {
		s.leader.put("key", []byte(lastValue))
	}
}

func (c *testCluster) startStoppedMembers() {
	for _, m := range c.members {
		if m.process == nil {
			m.start()
		}
	}
}

func (c *testCluster) restartWithPowerLoss(members ...*testMember) {
	for _, m := range members {
		m.cutPower()
	}
	for _, m := range members {
		m.start()
	}
}

// requireRefusalUntilForced also requires that a power loss does not end the refusal.
func (c *testCluster) requireRefusalUntilForced(voters ...*testMember) {
	c.t.Helper()
	c.requireNoServiceFor(10*time.Second, voters[0])
	c.restartWithPowerLoss(voters...)
	c.requireNoServiceFor(10*time.Second, voters[0])
	var refusals []error
	for _, m := range voters {
		err := m.requestForce(event.RoleAdmin)
		if refusals = append(refusals, err); err == nil {
			clear(c.acknowledged)
			c.requireConvergence()
			if m.snapshot.Store != newStore {
				c.t.Errorf("the store is %s, expected %s", m.snapshot.Store, newStore)
			}
			return
		}
	}
	c.t.Fatalf("every voter refused the forced recovery: %v", refusals)
}

func (m *testMember) requireLostCommitStatus() {
	m.cluster.t.Helper()
	if status := m.collectStatus(); !slices.ContainsFunc(status.Members, func(member kv.MemberStatus) bool { return member.HasLostCommit }) {
		m.cluster.t.Errorf("the status of %s reports no lost commit: %+v", m.name, status)
	}
}

func TestRecoveryRefusesToContinueBelowLearner(t *testing.T) {
	for name, isWiped := range map[string]bool{"empty and old disk": true, "two old disks": false} {
		t.Run(name, func(t *testing.T) {
			s := newLossSetup(t, 1)
			learner := s.members[3]
			s.commitWithoutStaleVoter()
			s.world.Run(time.Second)
			for _, m := range []*testMember{s.leader, s.follower} {
				m.cutPower()
				m.disk = s.oldDisks[m]
			}
			if isWiped {
				s.leader.disk = vfs.NewCrashableMem()
			}
			s.startStoppedMembers()
			s.requireNoServiceFor(10*time.Second, s.follower)
			s.stale.requireLostCommitStatus()
			// The refusal outlives its evidence.
			learner.cutPower()
			learner.disk = vfs.NewCrashableMem()
			learner.start()
			s.requireRefusalUntilForced(s.follower, s.stale, s.leader)
		})
	}
}

func TestRecoveryResumesWhenCurrentDiskReturns(t *testing.T) {
	s := newLossSetup(t, 1)
	s.commitWithoutStaleVoter()
	s.world.Run(time.Second)
	s.leader.cutPower()
	s.follower.cutPower()
	currentDisk := s.leader.disk
	s.leader.disk, s.follower.disk = vfs.NewCrashableMem(), s.oldDisks[s.follower]
	s.startStoppedMembers()
	s.requireNoServiceFor(10*time.Second, s.follower)
	s.leader.cutPower()
	s.leader.disk = currentDisk
	s.leader.start()
	s.requireConvergence()
}

func TestDiskWithoutItsLastRecoveryCountsAsDamaged(t *testing.T) {
	s := newLossSetup(t, 0)
	s.restartWithPowerLoss(s.follower)
	s.requireConvergence()
	s.commitWithoutStaleVoter()
	s.leader.cutPower()
	s.follower.cutPower()
	s.leader.disk, s.follower.disk = vfs.NewCrashableMem(), s.oldDisks[s.follower]
	s.startStoppedMembers()
	s.requireRefusalUntilForced(s.follower, s.stale, s.leader)
}

// A recovery that the peers knew of before its own disk did would make that intact disk count as damaged.
func TestInterruptedRecoveriesDamageNoDisk(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	c.requireConvergence()
	c.world.WorkLatency = func(string) time.Duration { return c.world.DrawDuration(0, 100*time.Millisecond) }
	for range 100 {
		c.restartWithPowerLoss(c.members[c.world.Random.IntN(3):]...)
		c.world.Run(c.world.DrawDuration(0, 800*time.Millisecond))
		for _, m := range c.members {
			if m.replica.disk.Durable.IsDamaged {
				t.Fatalf("%s counts its intact disk as damaged", m.name)
			}
		}
	}
	c.world.WorkLatency = func(string) time.Duration { return time.Millisecond }
	c.requireConvergence()
}

func TestRecoveryRefusesToContinueBelowRemnant(t *testing.T) {
	for name, damage := range map[string]func(m *testMember){
		"corrupt checkpoint":          func(m *testMember) { m.witness = vfs.NewMem(); m.corruptFiles("checkpoint") },
		"corrupt manifest":            func(m *testMember) { m.witness = vfs.NewMem(); m.corruptFiles("manifest") },
		"corrupt log":                 func(m *testMember) { m.witness = vfs.NewMem(); m.damageLastValue() },
		"empty disk beside a witness": func(m *testMember) { m.disk = vfs.NewCrashableMem() },
		"old disk beside a witness":   nil,
	} {
		t.Run(name, func(t *testing.T) {
			s := newLossSetup(t, 0)
			s.commitWithoutStaleVoter()
			s.leader.putMany("later", 3)
			s.leader.kill(false)
			if damage == nil {
				s.leader.disk = s.oldDisks[s.leader]
			} else {
				damage(s.leader)
			}
			s.follower.cutPower()
			s.follower.disk = s.oldDisks[s.follower]
			s.startStoppedMembers()
			s.requireRefusalUntilForced(s.leader, s.stale, s.follower)
			if _, err := s.leader.disk.Stat("/data/quarantine-1"); err != nil && strings.HasPrefix(name, "corrupt") {
				t.Errorf("the last copy was not retained: %v", err)
			}
		})
	}
}

func TestPowerLossWithOneCorruptDiskRecoversAndRetainsFiles(t *testing.T) {
	s := newLossSetup(t, 0)
	s.commitWithoutStaleVoter()
	s.follower.cutPower()
	s.leader.propose("unacknowledged", nil)
	s.world.Run(100 * time.Millisecond)
	s.leader.cutPower()
	s.leader.corruptFiles("checkpoint")
	s.startStoppedMembers()
	s.requireConvergence()
	if _, err := s.leader.disk.Stat("/data/quarantine-1"); err != nil {
		t.Errorf("the longest log was not retained: %v", err)
	}
}

func TestCorruptMemberHaltsOnlyMajorityThatLacksItsCommit(t *testing.T) {
	for name, test := range map[string]struct {
		isRebooted, isRolledBack bool
		laterCount               int
		isHalted                 bool
	}{
		"restart":           {},
		"power loss":        {isRebooted: true, laterCount: 20},
		"shorter history":   {isRebooted: true, isRolledBack: true, isHalted: true},
		"longer history":    {isRebooted: true, isRolledBack: true, laterCount: 20, isHalted: true},
		"compacted history": {isRebooted: true, isRolledBack: true, laterCount: 400}, // A known issue: no voter has the index any more.
	} {
		t.Run(name, func(t *testing.T) {
			s := newLossSetup(t, 1)
			learner := s.members[3]
			s.commitWithoutStaleVoter()
			s.leader.putMany("lost", 10)
			s.world.Run(time.Second)
			learner.kill(false)
			learner.corruptFiles("checkpoint")
			for _, m := range []*testMember{s.leader, s.follower} {
				if m.kill(false); test.isRebooted {
					m.witness = vfs.NewMem()
				}
				if test.isRolledBack {
					m.disk = s.oldDisks[m]
				}
			}
			if test.laterCount > 100 {
				s.checkpointLogBytes = 1 << 10
			}
			for _, m := range s.members[:3] {
				m.mayDiverge = test.isRolledBack
				m.start()
			}
			s.waitForLeader().putMany("later", test.laterCount)
			s.world.Run(2 * time.Second)
			learner.mayDiverge = test.isRolledBack
			learner.start()
			if test.isHalted {
				for _, m := range s.members {
					s.waitUntil(m.name+" halts", m.replica.supervisor.HasLostCommit)
				}
				s.requireRefusalUntilForced(s.members[:3]...)
			} else {
				s.waitUntil("the learner serves", func() bool { return learner.health.IsServing || learner.replica.supervisor.HasLostCommit() })
				if !learner.health.IsServing {
					t.Fatal("the store halted; if it was rolled back, remove the known issue")
				}
			}
			if _, err := learner.disk.Stat("/data/quarantine-1"); (err == nil) != test.isRebooted {
				t.Errorf("the stat of the quarantine returned %v, expected that it exists: %t", err, test.isRebooted)
			}
		})
	}
}

func TestDroppedFrameDoesNotVouchBesideEmptyDisk(t *testing.T) {
	s := newLossSetup(t, 0)
	s.commitWithoutStaleVoter()
	s.leader.cutPower()
	s.follower.cutPower()
	s.leader.disk = vfs.NewCrashableMem()
	s.follower.damageLastValue()
	s.startStoppedMembers()
	s.world.Run(5 * time.Second)
	if status := s.stale.collectStatus(); !slices.ContainsFunc(status.Members, func(member kv.MemberStatus) bool { return member.LacksDisks }) {
		t.Errorf("the status reports no lack of disks: %+v", status)
	}
	s.requireRefusalUntilForced(s.follower, s.stale, s.leader)
}

func TestDamagedPaddingOfTwoLastFramesLosesNoCommit(t *testing.T) {
	s := newLossSetup(t, 0)
	s.commitWithoutStaleVoter()
	for _, m := range []*testMember{s.leader, s.follower} {
		m.cutPower()
		m.damageLastFrame(func(valueOffset int) int { return valueOffset + 1000 })
	}
	s.startStoppedMembers()
	s.requireConvergence()
}

func TestPowerLossThatTearsEveryLogRecovers(t *testing.T) {
	s := newLossSetup(t, 0)
	s.leader.put("key", []byte(lastValue))
	s.world.Run(10 * time.Millisecond)
	delete(s.acknowledged, "key")
	for _, m := range s.members {
		m.cutPower()
		m.damageLastValue()
	}
	s.publishedIndex = 0
	clear(s.digests)
	s.startStoppedMembers()
	s.requireConvergence()
	for _, m := range s.members {
		if m.replica.disk.Durable.HasDroppedFrame {
			t.Errorf("%s still records a dropped frame after its recovery", m.name)
		}
	}
}

func TestTwoOldDisksOfFiveAwaitFifthVoter(t *testing.T) {
	c := startTestCluster(t, 1, 5)
	c.requireConvergence()
	holder := c.waitForLeader()
	others := c.listOthers(holder)
	oldDisks := []*vfs.MemFS{others[2].copyDisk(), others[3].copyDisk()}
	others[0].kill(false)
	others[1].kill(false)
	holder.putMany("late", 3)
	holder.cutPower()
	for index, m := range others[2:] {
		m.cutPower()
		m.disk = oldDisks[index]
	}
	for _, m := range others {
		m.start()
	}
	c.requireNoServiceFor(10*time.Second, others[2])
	holder.start()
	c.requireConvergence()
}

func TestReportedLossHaltsEveryMember(t *testing.T) {
	for reporterIndex := range 4 {
		s := newLossSetup(t, 1)
		reporter, absent := s.members[reporterIndex], s.members[(reporterIndex+1)%3]
		reporter.loop.Post(func() { reporter.replica.supervisor.ReportLostCommit(reporter.snapshot.Store+1, "another store") })
		s.requireConvergence()
		absent.kill(false)
		store := reporter.snapshot.Store
		reporter.loop.Post(func() { reporter.replica.supervisor.ReportLostCommit(store, "a test") })
		s.world.Run(time.Second)
		// The other members pass the halt on, although the reporter has lost it.
		reporter.cutPower()
		reporter.disk = s.oldDisks[reporter]
		s.startStoppedMembers()
		s.world.Run(time.Second)
		for _, m := range s.members {
			if m.health.IsServing {
				t.Errorf("%s serves after %s has reported a loss", m.name, reporter.name)
			}
		}
		absent.requireLostCommitStatus()
		s.requireRefusalUntilForced(s.members[:3]...)
	}
}

func TestOutdatedMembershipHaltsOnlyEarlierVersions(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	c.requireConvergence()
	leader := c.waitForLeader()
	reporter := c.listOthers(leader)[0]
	report := func(version uint64) {
		store := leader.snapshot.Store
		reporter.loop.Post(func() { reporter.replica.supervisor.ReportOutdatedMembership(store, version, "a test") })
		c.world.Run(time.Second)
	}
	_, err := requestChange(leader, admin.AddRequest{Name: "absent", Address: "absent"})
	c.requireNoError(err)
	c.requireConvergence()
	version := leader.replica.network.Known.Version
	report(version)
	if leader.put("key", nil); reporter.health.IsServing {
		t.Error("the reporter serves")
	}
	report(version + 1)
	c.requireNoServiceFor(10*time.Second, leader)
}

// A voter's disk and witness are restored together, so that it and a stale voter elect a leader without the last commits.
func TestMemberWithLostCommitHaltsOtherHistory(t *testing.T) {
	for name, laterCount := range map[string]int{"shorter history": 0, "longer history": 20, "history in a checkpoint": 400, "checkpoint that does not fit": 401} {
		t.Run(name, func(t *testing.T) {
			s := newLossSetup(t, 0)
			holder, restored := s.leader, s.follower
			restored.kill(false)
			oldDisk := restored.copyDisk()
			restored.start()
			s.commitWithoutStaleVoter()
			s.world.Run(time.Second)
			holder.kill(false)
			restored.cutPower()
			restored.disk = oldDisk
			config := restored.buildConfig()
			s.requireNoError(datadir.CreateWitness(&config))
			for _, m := range s.members {
				m.mayDiverge = true
			}
			isCompacted := laterCount > 100
			if isCompacted {
				s.checkpointLogBytes = 1 << 10
			}
			s.stale.start()
			restored.start()
			s.waitForLeader().putMany("later", laterCount)

			if strings.HasSuffix(name, "does not fit") {
				holder.memory = fullMemory{}
			}
			holder.start()
			s.waitUntil("no member serves", func() bool {
				return !slices.ContainsFunc(s.members, func(m *testMember) bool { return !m.replica.supervisor.HasLostCommit() })
			})
			s.requireNoServiceFor(10*time.Second, holder)
			for _, m := range s.members {
				if m.requestForce(event.RoleAdmin) == nil {
					t.Fatalf("%s accepted a forced recovery beside a running member with other commits", m.name)
				}
			}
			holder.kill(false)
			state, err := ReadDataDirectory(holder.disk, "/data", slog.New(slog.DiscardHandler))
			s.requireNoError(err)
			if _, item := state.Tree.Value([]byte("key")); item.Version != s.acknowledged["key"] {
				t.Errorf("the backup has version %d of the key, expected %d", item.Version, s.acknowledged["key"])
			}
			s.requireRefusalUntilForced(s.stale, restored)
			holder.start()
			s.requireConvergence()
			if _, err := holder.disk.Stat("/data/quarantine-1"); err != nil {
				t.Errorf("the other history was not retained: %v", err)
			}
		})
	}
}
