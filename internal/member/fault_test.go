package member

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// faultRun writes unique keys through random members while it injects faults.
type faultRun struct {
	*testCluster
	proposals []*testProposal
	// oldDisks holds an earlier copy of each member's disk.
	oldDisks map[*testMember]*vfs.MemFS
	// damaged is the last member to lose data. The fault model allows one at a time.
	damaged *testMember
}

func (f *faultRun) chooseMember() *testMember { return f.members[f.world.Random.IntN(len(f.members))] }

// runLoad proposes and confirms for duration.
func (f *faultRun) runLoad(duration time.Duration) {
	for deadline := f.world.Now() + duration; f.world.Now() < deadline; f.world.Run(f.world.DrawDuration(0, 20*time.Millisecond)) {
		m := f.chooseMember()
		if m.process == nil {
			continue
		}
		f.proposals = append(f.proposals, m.propose(fmt.Sprintf("key/%d", f.lastTag), make([]byte, f.world.Random.IntN(400))))
		expected := f.publishedIndex
		m.replica.ReadIndex(func(index uint64, err error) {
			if err == nil && index < expected {
				f.t.Errorf("%s confirmed index %d after index %d was published", m.name, index, expected)
			}
		})
	}
}

// injectFault returns a function that heals the fault.
func (f *faultRun) injectFault() (heal func()) {
	m, other := f.chooseMember(), f.chooseMember()
	process := m.process
	if process == nil {
		return func() {}
	}
	if f.oldDisks[m] == nil || f.world.Random.IntN(4) == 0 {
		f.oldDisks[m] = m.copyDisk()
	}
	switch f.world.Random.IntN(10) {
	case 0:
		m.kill(f.world.Random.IntN(2) == 0)
		return f.restartMembers
	case 5:
		m.cutPower()
		f.damageDisk(m)
		return f.restartMembers
	case 6, 7:
		m.kill(false)
		f.damageDisk(m)
		return f.restartMembers
	case 8:
		for _, member := range f.members {
			if member.process != nil {
				member.cutPower()
			}
		}
		f.damageDisk(m)
		return f.restartMembers
	case 1:
		process.SetPaused(true)
		return func() { process.SetPaused(false) }
	case 2:
		f.setIsolated(m, true)
		return func() { f.setIsolated(m, false) }
	case 3:
		f.world.SetBlocked(m.name, other.name, true)
		return func() { f.world.SetBlocked(m.name, other.name, false) }
	case 4:
		m.isDiskFull = true
		return func() { m.isDiskFull = false }
	default:
		process.ResetConnections(other.name)
		return func() {}
	}
}

// damageDisk may empty or roll back the disk of a killed member.
func (f *faultRun) damageDisk(m *testMember) {
	if f.damaged != nil && !f.damaged.health.IsServing {
		return
	}
	switch f.world.Random.IntN(3) {
	case 0:
		f.damaged, m.disk = m, vfs.NewCrashableMem()
	case 1:
		f.damaged, m.disk, f.oldDisks[m] = m, f.oldDisks[m], nil
	}
}

func (f *faultRun) restartMembers() {
	for _, m := range f.members {
		if m.process == nil {
			m.isDiskFull = false
			m.start()
		}
	}
}

func (f *faultRun) verifyProposals() {
	for _, proposed := range f.proposals {
		_, _ = proposed.getResult() // records an acknowledgment
	}
	f.requireConvergence()
	for _, proposed := range f.proposals {
		_, item := f.members[0].snapshot.Tree.Value([]byte(proposed.key))
		if version, err := proposed.getResult(); !errors.Is(err, errNoResult) && item.Version != version {
			f.t.Errorf("key %q has version %d, but its proposal returned (%d, %v)", proposed.key, item.Version, version, err)
		} else if proposed.refusal != nil && item.Version != 0 {
			f.t.Errorf("key %q has version %d, but was refused: %v", proposed.key, item.Version, proposed.refusal)
		}
	}
	for _, m := range f.members {
		f.requireNoError(m.fatalErr)
	}
}

func TestRandomFaultsLoseNothing(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			f := &faultRun{testCluster: newTestCluster(t, seed, 3+2*int(seed%2), int(seed/2%2)), oldDisks: map[*testMember]*vfs.MemFS{}}
			maxWorkLatency := []time.Duration{time.Millisecond, 5 * time.Millisecond, 30 * time.Millisecond}[seed%3]
			f.world.WorkLatency = func(string) time.Duration { return f.world.DrawDuration(0, maxWorkLatency) }
			f.startAll()
			for range 10 {
				healFirst := f.injectFault()
				f.runLoad(f.world.DrawDuration(0, time.Second))
				healSecond := f.injectFault()
				f.runLoad(f.world.DrawDuration(0, 2*time.Second))
				healFirst()
				f.runLoad(f.world.DrawDuration(0, 300*time.Millisecond))
				healSecond()
				f.runLoad(f.world.DrawDuration(0, 3*time.Second))
			}
			f.verifyProposals()
		})
	}
}
