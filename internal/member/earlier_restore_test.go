package member

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holloway.example/rootcast/internal/member/datadir"
	"holloway.example/rootcast/internal/rejoin"
	"holloway.example/rootcast/internal/statemachine"
)

// A second restore of the same backup gives one voter's name to a new machine. That fails, and the old one returns with its witness.
func TestVoterWithWitnessOfEarlierRestoreDoesNotStopStore(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	c.restoreEmptyStore(testStore, c.members...)
	c.requireConvergence()
	stale, successor, others := c.members[0], &testMember{cluster: c, name: "m1", witness: vfs.NewMem()}, c.members[1:]
	stale.kill(false)
	for _, m := range others {
		m.cutPower()
	}
	c.members[0] = successor
	clear(c.acknowledged)
	for _, m := range c.members {
		m.disk = vfs.NewCrashableMem()
		config, machine := m.buildConfig(), statemachine.New(restoredStore+1, 1, statemachine.Limits{})
		c.requireNoError(config.Resolve())
		machine.Apply(1, statemachine.EncodeEntry(0, statemachine.AppendLevel(nil, statemachine.NewestLevel)))
		machine.Publish()
		_, err := datadir.CreateRestoredStore(&config, machine, rejoin.NewRestoredLineage(testStore, restoredStore))
		c.requireNoError(err)
	}
	c.startAll()
	c.requireConvergence()
	successor.kill(false)
	stale.start()
	// Otherwise the answer to its own first ping stops it before it serves.
	stale.replica.env.Config.DialAddresses = map[string]string{"m2": "unreachable", "m3": "unreachable"}
	if c.world.RunUntil(10*time.Second, func() bool { return !others[0].health.IsServing || !others[1].health.IsServing }) {
		t.Fatal("a member stopped serving after the announcement of a store without a leader")
	}
}
