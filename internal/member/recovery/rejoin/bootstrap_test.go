package rejoin

import (
	"testing"

	"holloway.example/rootcast/internal/model/kv"
)

func TestBootstrapAcceptsOnlyStoreDerivedFromItsNonce(t *testing.T) {
	const hash, derived = 1000, 1110 + testNonce
	buildDisk := func(store kv.StoreID, term uint64, bootstrap Bootstrap) Disk {
		return Disk{State: State{Store: store, Bootstrap: bootstrap}, Term: term, Last: Position{InitialTerm, 1}}
	}
	first, second, third := Bootstrap{hash, 1, 5}, Bootstrap{hash, 10, 7}, Bootstrap{hash, 100, 6}
	previousRelease := buildDisk(7, 0, Bootstrap{})
	for name, test := range map[string]struct {
		disks    [3]Disk
		expected kv.StoreID // 0 if the first member must wait
	}{
		"all provisional":              {[3]Disk{buildDisk(hash, 0, first), buildDisk(hash, 0, second), buildDisk(hash, 0, third)}, derived},
		"peer accepted":                {[3]Disk{buildDisk(hash, 0, first), buildDisk(derived, 1, second), buildDisk(hash, 0, third)}, derived},
		"peer crashed before the term": {[3]Disk{buildDisk(hash, 0, first), buildDisk(derived+1, 0, second), buildDisk(hash, 0, third)}, derived},
		"crash before the term":        {[3]Disk{buildDisk(derived+1, 0, first), buildDisk(hash, 0, second), buildDisk(hash, 0, third)}, derived},
		"peer accepted other ID":       {[3]Disk{buildDisk(hash, 0, first), buildDisk(derived+1, 1, second), buildDisk(hash, 0, third)}, 0},
		"previous release":             {[3]Disk{previousRelease, previousRelease, previousRelease}, 7},
		"beside previous release":      {[3]Disk{buildDisk(hash, 0, first), previousRelease, previousRelease}, 0},
	} {
		m := newTestMachine(1, test.disks[0])
		m.Receive(test.disks[0], 2, buildAnswer(test.disks[1]))
		output := m.Receive(test.disks[0], 3, buildAnswer(test.disks[2]))
		if output.StartRaft != (test.expected != 0) || output.StartRaft && m.state.Store != test.expected {
			t.Errorf("%s: StartRaft is %t with store %s, expected store %s", name, output.StartRaft, m.state.Store, test.expected)
		}
		if test.expected == derived && m.state.Generation != second.Generation {
			t.Errorf("%s: the generation is %d, expected the highest proposal, %d", name, m.state.Generation, second.Generation)
		}
	}
}

// The learner cannot revise its ID first, because a voter that has not recovered does not answer it.
func TestBootstrapDoesNotWaitForLearnerWithOutdatedStoreID(t *testing.T) {
	const hash = 1000
	own := Disk{State: State{Store: hash, Bootstrap: Bootstrap{hash, 1, 5}}, Last: Position{InitialTerm, 1}}
	for learnerTerm, shouldStart := range map[uint64]bool{InitialTerm: true, InitialTerm + 1: false} {
		learner := own
		learner.Store, learner.Term = hash+1, learnerTerm
		m := New(Config{ID: 1, Voters: []uint64{1}, Learners: []uint64{2}, Nonce: testNonce}, own)
		if output := m.Receive(own, 2, buildAnswer(learner)); output.StartRaft != shouldStart {
			t.Errorf("learner at term %d: StartRaft is %t, expected %t", learnerTerm, output.StartRaft, shouldStart)
		}
	}
}
