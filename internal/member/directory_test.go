package member

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holloway.example/rootcast/internal/member/recovery/rejoin"
	"holloway.example/rootcast/internal/member/storage"
	"holloway.example/rootcast/internal/state/statemachine"
)

func TestRepeatedRollbackIsDetected(t *testing.T) {
	for name, shouldReboot := range map[string]bool{"restart": false, "reboot": true} {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, 1, 3)
			c.requireConvergence()
			oldDisks := []*vfs.MemFS{c.members[0].copyDisk(), c.members[1].copyDisk(), c.members[2].copyDisk()}
			c.requireConvergence()
			for range 2 {
				for index, m := range c.members {
					m.kill(false)
					m.disk = oldDisks[index].CrashClone(vfs.CrashCloneCfg{})
					m.start()
					if shouldReboot {
						m.cutPower()
						m.start()
					}
				}
				c.requireNoServiceFor(10*time.Second, c.members[0])
			}
		})
	}
}

func TestRefusedDirectoryLeavesWitnessIntact(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	c.requireConvergence()
	m := c.members[0]
	m.kill(false)
	config := m.buildConfig()
	config.FS = c.members[1].copyDisk()
	if _, err := OpenReplica(m.loop, config); err == nil {
		t.Fatalf("%s opened the data directory of %s", m.name, c.members[1].name)
	}
	m.start()
	if diskStatus := m.replica.opened.DiskStatus; diskStatus != rejoin.DiskIntact {
		t.Errorf("the disk status on the member's own disk is %d, expected %d", diskStatus, rejoin.DiskIntact)
	}
}

func TestDirectoryStaysLockedWithoutStore(t *testing.T) {
	for name, closeStore := range map[string]func(m *testMember){
		"empty": func(m *testMember) {
			m.kill(false)
			m.disk = vfs.NewCrashableMem()
			m.cluster.requireNoError(m.disk.MkdirAll("/data", 0o700))
			m.cluster.setIsolated(m, true)
			m.start()
		},
		"disk failure": func(m *testMember) { m.isDiskFull = true },
	} {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, 1, 3)
			c.requireConvergence()
			leader := c.waitForLeader()
			m := c.listOthers(leader)[0]
			closeStore(m)
			leader.put("key", nil)
			c.world.RunUntil(3*time.Second, func() bool { return false })
			if err := Bootstrap(m.buildConfig(), testStore, statemachine.DefaultLimits()); !errors.Is(err, storage.ErrLocked) {
				t.Errorf("Bootstrap returned %v, expected %v", err, storage.ErrLocked)
			}
		})
	}
}

func TestLateMountIsOpenedAndNotWiped(t *testing.T) {
	for name, lateCount := range map[string]int{"one member": 1, "all members": 3} {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, 1, 3)
			c.requireConvergence()
			for _, m := range c.members[:lateCount] {
				m.kill(false)
				volume := m.disk
				m.disk = vfs.NewCrashableMem()
				m.start()
				_, err := vfs.Clone(volume, m.disk, "/data", "/data", vfs.CloneSync)
				c.requireNoError(err)
			}
			if c.world.RunUntil(10*time.Second, func() bool {
				_, err := c.members[0].disk.Stat("/data/quarantine")
				return err == nil
			}) {
				t.Fatal("the member discarded files that it had not opened")
			}
			c.requireConvergence()
		})
	}
}

// Release 0.8.0 reads version 3, so it can return to a member until the level rises.
func TestManifestVersionFollowsFeatureLevel(t *testing.T) {
	c := newClusterAtLevel(t, 1, 3, statemachine.OldestServingLevel)
	for index, started := range [][]*testMember{c.members[:3], c.members[3:]} {
		for _, m := range started {
			m.start()
		}
		c.world.Run(10 * time.Second)
		c.requireConvergence()
		content, err := c.members[0].disk.UnsafeGetFileDataBuffer("/data/MANIFEST")
		c.requireNoError(err)
		if version := int(content[8]); version != 3+2*index {
			t.Errorf("the manifest has version %d at feature level %d, expected %d", version, c.members[0].snapshot.Level, 3+2*index)
		}
	}
}

// The member cannot know that the level has not risen to 6 on its peers.
func TestManifestBelowServingLevelStaysReadableByRelease8(t *testing.T) {
	c := newClusterAtLevel(t, 1, 3, statemachine.LevelAccounting)
	lagging := c.members[0]
	lagging.start()
	c.world.Run(time.Second)
	lagging.loop.Post(func() {
		store := lagging.replica.disk.Store
		c.requireNoError(store.SetIdentity(store.Identity()))
	})
	c.world.Run(time.Second)
	content, err := lagging.disk.UnsafeGetFileDataBuffer("/data/MANIFEST")
	c.requireNoError(err)
	if version := content[8]; version != 3 {
		t.Errorf("the manifest has version %d, expected 3", version)
	}
}
