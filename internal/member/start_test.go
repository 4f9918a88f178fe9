package member

import (
	"testing"
	"time"
)

func TestNewBootstrapReusesNoVersion(t *testing.T) {
	c := startTestCluster(t, 1, 1)
	sole := c.waitForLeader()
	lostVersion := sole.put("lost", nil)
	sole.bootstrapAgain()
	c.waitUntil("the member serves", func() bool { return sole.health.IsServing })
	if sole.snapshot.Version < lostVersion {
		t.Errorf("the new store serves version %d, expected at least the lost version %d", sole.snapshot.Version, lostVersion)
	}
}

// The second recovery continues the same disk as the first, and the third replays the second's start.
func TestForcedRecoveryReusesNoVersion(t *testing.T) {
	f := &faultRun{testCluster: startTestCluster(t, 1, 1)}
	sole := f.waitForLeader()
	sole.put("kept", nil)
	oldDisk := sole.copyDisk()
	for round := range 3 {
		if round == 2 {
			oldDisk = sole.copyDisk()
		}
		lostVersion := sole.put("lost", nil)
		sole.cutPower()
		sole.disk = oldDisk
		oldDisk = sole.copyDisk()
		sole.start()
		f.world.Run(5 * time.Second)
		f.requireNoError(f.forceRecover(sole))
		f.waitUntil("the member serves", func() bool { return sole.health.IsServing })
		firstVersion := sole.snapshot.Version
		if firstVersion < lostVersion {
			t.Fatalf("recovery %d serves version %d, expected at least the lost version %d", round, firstVersion, lostVersion)
		}
		sole.kill(false)
		sole.start()
		if version := f.waitForLeader().put("new", nil); version != firstVersion+1 {
			t.Fatalf("the first commit after recovery %d has version %d, expected %d", round, version, firstVersion+1)
		}
	}
}
