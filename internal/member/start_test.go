package member

import (
	"testing"
	"time"
)

// The second recovery continues the same disk as the first, and the third replays the second's start.
func TestForcedRecoveryReusesNoVersion(t *testing.T) {
	f := &faultRun{testCluster: startTestCluster(t, 1, 1)}
	sole := f.waitForLeader()
	if version := sole.put("kept", nil); version != 1 {
		t.Fatalf("the first commit after a bootstrap has version %d, expected 1", version)
	}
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
