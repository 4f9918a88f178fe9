package rejoin

import (
	"errors"
	"testing"

	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

func buildDisk(store kv.StoreID, generation uint64) Disk {
	return Disk{State: State{Store: store, Generation: generation}, Term: 3, Last: Position{3, 10}}
}

func TestOnlyHigherGenerationStopsMember(t *testing.T) {
	disk := buildDisk(9, 5)
	for generation, shouldStop := range map[uint64]bool{0: false, 4: false, 5: false, 6: true} {
		m := New(Config{ID: 1, Voters: voterIDs[:3], DiskStatus: DiskIntact}, disk)
		m.Tick(disk, false)
		output := m.ObserveGeneration(generation)
		if output.StopRaft != shouldStop || shouldStop && !output.Save.IsDamaged || output.DiscardLog {
			t.Errorf("generation %d: output is %+v, expected StopRaft %t", generation, output, shouldStop)
		}
	}
}

func TestClusterFileStopsMemberWithoutDamagingItsDisk(t *testing.T) {
	disk := buildDisk(9, 5)
	config := Config{ID: 1, Voters: voterIDs[:3], DiskStatus: DiskIntact}
	m := New(config, disk)
	m.Tick(disk, false)
	m.SetMinGeneration(6)
	if output := m.Tick(disk, true); !output.StopRaft || output.Save.IsDamaged || output.DiscardLog {
		t.Errorf("output after a reload is %+v", output)
	}
	config.MinGeneration = 6
	if output := New(config, disk).Tick(disk, false); output.StartRaft || output.Save != nil {
		t.Errorf("output after a restart is %+v", output)
	}
}

func TestEmptyMemberJoinsNoStoreBelowItsClusterFile(t *testing.T) {
	for generation, shouldJoin := range map[uint64]bool{4: false, 5: true, 6: true} {
		m := New(Config{ID: 1, Voters: voterIDs[:3], Nonce: testNonce, MinGeneration: 5}, Disk{})
		m.Receive(Disk{}, 2, buildAnswer(buildDisk(9, generation)))
		if output := m.Receive(Disk{}, 3, buildAnswer(buildDisk(9, generation))); output.DiscardLog != shouldJoin {
			t.Errorf("generation %d: DiscardLog is %t, expected %t", generation, output.DiscardLog, shouldJoin)
		}
	}
}

func TestSelectionSinglesOutOneStore(t *testing.T) {
	older, named, newer, twin := buildDisk(1, 4), buildDisk(2, 5), buildDisk(3, 6), buildDisk(4, 5)
	attempt, unservedRestore := newer, Disk{State: NewRestoredState(5, 7), Term: InitialTerm, Last: Position{InitialTerm, 99}}
	attempt.Origin, attempt.OriginTerm = named.FindOrigin(), named.Last.Term
	electedAttempt := attempt
	electedAttempt.Last.Term++
	byFile := Selection{Generation: 5}
	for name, test := range map[string]struct {
		selection  Selection
		own, other Disk
		isAccepted bool
	}{
		"named beside older":            {byFile, named, older, true},
		"older beside empty":            {byFile, older, Disk{}, false},
		"named beside newer":            {byFile, named, newer, false},
		"newer beside named":            {byFile, newer, named, false},
		"newer beside older":            {byFile, newer, older, false},
		"newer beside empty":            {byFile, newer, Disk{}, false},
		"unnamed beside empty":          {Selection{}, newer, Disk{}, true},
		"unnamed beside older":          {Selection{}, newer, older, false},
		"equal generations":             {byFile, named, twin, false},
		"named beside its attempt":      {byFile, named, attempt, true},
		"elected attempt beside empty":  {byFile, electedAttempt, Disk{}, true},
		"elected attempt beside named":  {byFile, electedAttempt, named, false},
		"attempt beside named":          {byFile, attempt, named, true},
		"named beside unserved restore": {byFile, named, unservedRestore, true},
		"unserved restore beside named": {byFile, unservedRestore, named, false},
		"selected older":                {Selection{Store: 1, Generation: 5}, older, named, true},
		"named but not selected":        {Selection{Store: 1, Generation: 5}, named, Disk{}, false},
	} {
		err := test.selection.CheckLogs(test.own.DescribeLog(), test.other.DescribeLog(), 2)
		if test.isAccepted && err != nil || !test.isAccepted && !errors.Is(err, ErrStoreNotSelected) {
			t.Errorf("%s: error is %v, expected acceptance: %t", name, err, test.isAccepted)
		}
	}
}

// The answer has a count of forced recoveries, a revocable fence and a lineage.
func TestAnswerOfRelease080HasGenerationZero(t *testing.T) {
	encoded := []byte{byte(KindAnswer), 1, 2, 0, 1, 1, 9, 3, 4, 0b1001, 1, 'm', 7, 5, 5, 10, 2, 8, 7, 8, 2, 1, 0}
	var message Message
	expected := Disk{State: State{Store: 9, Epoch: 4, IsDamaged: true}, Term: 5, Last: Position{5, 10}}
	if err := new(wire.Codec).Parse(encoded, &message); err != nil || message.Disk != expected {
		t.Errorf("decoded %+v, %v; expected %+v", message.Disk, err, expected)
	}
}

// The attempt has the longest log, and the other two voters cannot recover without a third answer from their store.
func TestInterruptedForcedRecoveryIsRepeatedBesideMajorityOfItsOrigin(t *testing.T) {
	origin, attempt := buildDisk(1, 4), buildDisk(2, 5)
	attempt.Origin, attempt.OriginTerm = origin.FindOrigin(), origin.Last.Term
	attempt.Last.Index++
	m := newTestMachine(1, attempt)
	m.Receive(attempt, 2, buildAnswer(origin))
	m.Receive(attempt, 3, buildAnswer(origin))
	if _, err := m.ForceRecover(attempt, ForceRequest{NewStore: 3}); err != nil {
		t.Error(err)
	}
}
