package member

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/storage"
	"holloway.example/rootcast/internal/model/admin"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

// newStore is the store ID after a forced recovery.
const newStore = testStore + 1

// diskFaults damage a killed member. oldDisk is an earlier copy of its disk.
var diskFaults = map[string]func(m *testMember, oldDisk *vfs.MemFS){
	"wiped":                 func(m *testMember, _ *vfs.MemFS) { m.disk = vfs.NewCrashableMem() },
	"rolled back":           func(m *testMember, oldDisk *vfs.MemFS) { m.disk = oldDisk },
	"rebooted, rolled back": func(m *testMember, oldDisk *vfs.MemFS) { m.disk, m.witness = oldDisk, vfs.NewMem() },
	"corrupt checkpoint":    func(m *testMember, _ *vfs.MemFS) { m.corruptFiles("checkpoint") },
	"corrupt manifest":      func(m *testMember, _ *vfs.MemFS) { m.corruptFiles("manifest") },
}

// corruptFiles overwrites the middle of each data file whose name contains kind.
func (m *testMember) corruptFiles(kind string) {
	c := m.cluster
	names, err := m.disk.List("/data")
	c.requireNoError(err)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.Contains(strings.ToLower(name), kind) })
	if len(names) == 0 {
		c.t.Fatalf("%s has no %s file", m.name, kind)
	}
	for _, name := range names {
		file, err := m.disk.OpenReadWrite("/data/"+name, vfs.WriteCategoryUnspecified)
		c.requireNoError(err)
		info, err := file.Stat()
		c.requireNoError(err)
		_, err = file.WriteAt([]byte("garbage"), info.Size()/2)
		c.requireNoError(errors.Join(err, file.Sync(), file.Close()))
	}
}

func (c *testCluster) requireNoServiceFor(duration time.Duration, m *testMember) {
	c.t.Helper()
	if c.world.RunUntil(duration, func() bool {
		return m.health.IsServing || slices.ContainsFunc(c.members, func(other *testMember) bool { return other.health.IsLeader })
	}) {
		c.t.Fatalf("%s serves or a leader was elected: its health is %+v", m.name, m.health)
	}
}

// The damaged member and a member that missed the last writes form a majority, which must not elect a leader.
func TestDamagedMemberNeitherVotesNorServes(t *testing.T) {
	for name, damage := range diskFaults {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, 1, 3)
			holder := c.waitForLeader()
			damaged, lagging := c.listOthers(holder)[0], c.listOthers(holder)[1]
			holder.putMany("early", 20)
			oldDisk := damaged.copyDisk()
			lagging.kill(false)
			holder.putMany("late", 20)
			holder.kill(false)
			damaged.kill(false)
			damage(damaged, oldDisk)
			damaged.start()
			lagging.start()
			c.requireNoServiceFor(10*time.Second, damaged)
			status := lagging.collectStatus()
			role := status.Members[slices.Index(c.members, damaged)].Role
			if role != kv.RoleRecovering || !slices.Equal(status.AwaitedMembers, []string{holder.name}) {
				t.Errorf("status has role %q and awaits %q, expected %q and %s", role, status.AwaitedMembers, kv.RoleRecovering, holder.name)
			}
			holder.start()
			c.requireConvergence()
		})
	}
}

func TestDamagedMemberRejoinsAndVotes(t *testing.T) {
	for name, damage := range diskFaults {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, 1, 3)
			damaged := c.waitForLeader()
			oldDisk := damaged.copyDisk()
			damaged.putMany("before", 100)
			damaged.kill(false)
			damage(damaged, oldDisk)
			expected := c.listOthers(damaged)[0].put("during", nil)
			damaged.start()
			startTime := c.world.Now()
			c.waitUntil("the member serves", func() bool { return damaged.health.IsServing })
			t.Logf("rejoined in %v", c.world.Now()-startTime)
			if damaged.snapshot.Version < expected {
				t.Errorf("the member serves version %d, expected at least %d", damaged.snapshot.Version, expected)
			}
			// With its new witness, it restarts and votes while another member is down.
			c.listOthers(damaged)[0].kill(false)
			damaged.kill(false)
			damaged.start()
			c.requireConvergence()
		})
	}
}

// Two rolled-back disks must not count as the good majority of a recovery, even if each member's first start was cut short.
func TestDetectedRollbackSurvivesInterruptedStart(t *testing.T) {
	for name, interrupt := range map[string]func(m *testMember){
		"power loss during the load": func(m *testMember) {
			m.start()
			m.cutPower()
		},
		"crash right after the detection": func(m *testMember) {
			config := m.buildConfig()
			store, err := storage.Open(config.BuildStorageOptions())
			m.cluster.requireNoError(err)
			m.cluster.requireNoError(store.Close())
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, 1, 3)
			c.requireConvergence()
			leader := c.waitForLeader()
			follower, lagging := c.listOthers(leader)[0], c.listOthers(leader)[1]
			oldDisks := []*vfs.MemFS{leader.copyDisk(), follower.copyDisk()}
			lagging.kill(false)
			leader.putMany("late", 5)
			for index, m := range []*testMember{leader, follower} {
				m.kill(false)
				m.disk = oldDisks[index]
				interrupt(m)
			}
			for _, m := range c.members {
				m.start()
			}
			c.requireNoServiceFor(10*time.Second, leader)
		})
	}
}

func TestSitePowerLossNeedsEveryVoter(t *testing.T) {
	for _, voterCount := range []int{3, 5} {
		t.Run(fmt.Sprintf("voters=%d", voterCount), func(t *testing.T) {
			c := newTestCluster(t, 1, voterCount, 1)
			c.startAll()
			first, last := c.members[0], c.members[voterCount-1]
			oldDisk := first.copyDisk()
			first.putMany("key", 100)
			for _, m := range c.members {
				m.cutPower()
			}
			first.disk = oldDisk
			for _, m := range c.members[:voterCount-1] {
				m.start()
			}
			c.requireNoServiceFor(10*time.Second, first)
			if awaited := first.collectStatus().AwaitedMembers; !slices.Equal(awaited, []string{last.name}) {
				t.Errorf("status awaits %q, expected %s", awaited, last.name)
			}
			last.start()
			startTime := c.world.Now()
			first.put("after", nil)
			t.Logf("recovered in %v", c.world.Now()-startTime)
			for _, m := range c.members[voterCount:] {
				m.start()
			}
			c.requireConvergence()
		})
	}
}

func TestEmptyDirectoriesNeverCreateStore(t *testing.T) {
	c := newTestCluster(t, 1, 3, 0)
	for _, m := range c.members {
		m.disk = vfs.NewCrashableMem()
		m.start()
	}
	c.requireNoServiceFor(10*time.Second, c.members[0])
	if err := c.members[0].requestForce(event.RoleAdmin); err == nil {
		t.Error("a forced recovery without a log succeeded")
	}
}

type replyRecorder struct {
	closeRecorder
	reply wire.Error
}

func (r *replyRecorder) HandleFrame(frame []byte) {
	base.MustSucceed(new(wire.Codec).Parse(frame, &r.reply))
}

func (m *testMember) requestForce(role event.Role) error {
	loop := m.cluster.world.NewProcess(event.Peer{Role: role, Name: "operator"}).NewLoop()
	recorder := &replyRecorder{reply: *wire.NewError(errNoResult)}
	request, err := admin.NewRequestFrame(admin.ForceRequest{NewStore: newStore})
	m.cluster.requireNoError(err)
	loop.Post(func() {
		loop.Dial(event.Endpoint{Name: m.name, Address: m.name, Service: event.ServiceAdmin}, recorder).
			Send(new(wire.Codec).Append(nil, request))
	})
	m.cluster.waitUntil("the member replies", func() bool { return recorder.isClosed })
	if recorder.reply.Cause.Code == kv.CodeOK {
		return nil
	}
	return &recorder.reply.Cause
}

func TestForcedRecoveryChangesStoreID(t *testing.T) {
	for _, isWiped := range []bool{false, true} {
		c := startTestCluster(t, 1, 3)
		absent := c.waitForLeader()
		best, behind := c.listOthers(absent)[0], c.listOthers(absent)[1]
		if err := best.requestForce(event.RoleAdmin); err == nil || !strings.Contains(err.Error(), "needs no recovery") {
			t.Fatalf("forcing a healthy store returned %v", err)
		}
		best.putMany("early", 50)
		behind.cutPower()
		best.putMany("late", 5)
		best.cutPower()
		absent.cutPower()
		if isWiped {
			behind.disk = vfs.NewCrashableMem()
		}
		best.start()
		behind.start()
		c.requireNoServiceFor(5*time.Second, best)
		if err := best.requestForce(event.RoleBroker); !errors.Is(err, kv.ErrPermissionDenied) {
			t.Errorf("forcing as a broker returned %v, expected ErrPermissionDenied", err)
		}
		if err := behind.requestForce(event.RoleAdmin); err == nil {
			t.Fatal("forcing on the member with the shorter log succeeded")
		}
		c.requireNoError(best.requestForce(event.RoleAdmin))
		c.requireConvergence()
		absent.start()
		c.waitUntil("the absent member serves", func() bool { return absent.health.IsServing })
		behind.kill(false)
		behind.start()
		best.putMany("after", 300)
		c.requireConvergence()
		for _, m := range c.members {
			if m.snapshot.Store != newStore || m.fatalErr != nil {
				t.Errorf("%s has store %s and error %v, expected store %s", m.name, m.snapshot.Store, m.fatalErr, newStore)
			}
		}
	}
}
