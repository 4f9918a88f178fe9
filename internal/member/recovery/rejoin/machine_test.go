package rejoin

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"holloway.example/rootcast/internal/model/wire"
)

const testNonce = 77

var (
	testDisk  = Disk{State: State{Store: 9}, Term: 3, Last: Position{3, 10}}
	emptyDisk = Disk{State: State{IsDamaged: true}} // as an empty member reports it
)

func newTestMachine(id uint64, disk Disk) *Machine {
	m := New(Config{ID: id, Voters: voterIDs[:3], Nonce: testNonce}, disk)
	m.Tick(disk, false)
	return m
}

func buildAnswer(disk Disk) Message {
	return Message{Kind: KindAnswer, SenderNonce: 1, ReceiverNonce: testNonce, Disk: disk}
}

// recoverAlone ticks m, with answers from peers that satisfy each poll, and requires that it recovers.
func recoverAlone(t *testing.T, m *Machine, disk Disk, peers ...uint64) {
	t.Helper()
	hasStarted := false
	applyOutput := func(output Output) []Envelope {
		if output.Save != nil {
			disk.State = *output.Save
		}
		disk.Term, hasStarted = max(disk.Term, output.Term), hasStarted || output.StartRaft
		return output.Messages
	}
	for range phaseRecovered {
		for _, poll := range applyOutput(m.Tick(disk, false)) {
			if slices.Contains(peers, poll.To) {
				peerDisk := testDisk
				peerDisk.Recoveries = disk.Recoveries
				peerDisk.Epoch, peerDisk.Term = poll.Message.ReserveEpoch, poll.Message.FenceEpoch<<epochShift
				applyOutput(m.Receive(disk, poll.To, buildAnswer(peerDisk)))
			}
		}
	}
	if !hasStarted || !m.IsRecovered() || ExtractEpoch(disk.Term) != 1 {
		t.Fatalf("Raft started: %t, recovered: %t, disk %+v", hasStarted, m.IsRecovered(), disk)
	}
}

func TestSoleVoterRecoversAlone(t *testing.T) {
	recoverAlone(t, New(Config{ID: 1, Voters: []uint64{1}}, testDisk), testDisk)
}

func TestLearnerRecoversWithMajority(t *testing.T) {
	recoverAlone(t, newTestMachine(4, testDisk), testDisk, 1, 2)
}

func TestIntactMemberStartsAtOnceAndIsSilentWithLeader(t *testing.T) {
	m := New(Config{ID: 1, Voters: voterIDs[:3], DiskStatus: DiskIntact}, testDisk)
	if output := m.Tick(testDisk, false); !output.StartRaft || output.Save != nil || !m.AllowsVote(Position{}) {
		t.Fatalf("first output is %+v", output)
	}
	if output := m.Tick(testDisk, true); output.StartRaft || len(output.Messages) > 0 || m.ListAwaited() != nil {
		t.Fatalf("output with a leader is %+v", output)
	}
}

func TestListAwaitedNamesSilentThenDamagedVoters(t *testing.T) {
	m := newTestMachine(1, testDisk)
	requireAwaited := func(expected ...uint64) {
		t.Helper()
		if awaited := m.ListAwaited(); !slices.Equal(awaited, expected) {
			t.Fatalf("awaited voters are %v, expected %v", awaited, expected)
		}
	}
	m.Receive(testDisk, 2, buildAnswer(emptyDisk))
	requireAwaited(3)
	m.Receive(testDisk, 3, buildAnswer(emptyDisk))
	requireAwaited(2, 3)
	for range answerLifetimeTicks {
		m.Receive(testDisk, 3, buildAnswer(testDisk))
		m.Tick(testDisk, false)
	}
	requireAwaited(2)
	// A voter with the data directory of an unrelated store answers, and never completes a quorum.
	m.Receive(testDisk, 2, buildAnswer(Disk{State: State{Store: testDisk.Store + 1}}))
	requireAwaited(2)
}

func TestReceiveIgnoresInvalidMessages(t *testing.T) {
	m := newTestMachine(1, testDisk)
	stale := buildAnswer(testDisk)
	stale.ReceiverNonce++
	for _, message := range []Message{
		stale,
		{Kind: 200, ReceiverNonce: testNonce},
		{Kind: KindPoll, Store: testDisk.Store, FenceEpoch: maxEpoch + 1},
		{Kind: KindPoll, Store: testDisk.Store + 1, ReserveEpoch: 5, FenceEpoch: 5},
	} {
		if output := m.Receive(testDisk, 2, message); output.Save != nil || output.Term != 0 {
			t.Errorf("message %+v gave output %+v", message, output)
		}
	}
	m.Receive(testDisk, 99, buildAnswer(testDisk))
	if awaited := m.ListAwaited(); len(awaited) != 2 {
		t.Fatalf("awaited voters are %v, expected both peers", awaited)
	}
}

func TestUnrelatedStoreIsNeverAdopted(t *testing.T) {
	m, unrelated := newTestMachine(1, testDisk), testDisk
	unrelated.Store++
	m.Receive(testDisk, 2, buildAnswer(unrelated))
	if output := m.Receive(testDisk, 3, buildAnswer(unrelated)); output.DiscardLog || output.StartRaft {
		t.Fatalf("output is %+v", output)
	}
}

func TestForceRecoverRefusals(t *testing.T) {
	better, unrelated := testDisk, testDisk
	better.Last.Index++
	unrelated.Store++
	for expected, test := range map[string]struct {
		own   Disk
		peers []Disk
	}{
		"1 of 3 voters answer":            {testDisk, nil},
		"Raft ID 2 has a more recent log": {testDisk, []Disk{better}},
		"no log":                          {Disk{}, []Disk{testDisk}},
		"automatic recovery":              {testDisk, []Disk{testDisk, testDisk}},
		"not known to be the current one": {testDisk, []Disk{unrelated, unrelated}},
	} {
		m := newTestMachine(1, test.own)
		for index, disk := range test.peers {
			m.Receive(test.own, uint64(index+2), buildAnswer(disk))
		}
		if _, err := m.ForceRecover(test.own, ForceRequest{NewStore: 100}); !errors.Is(err, ErrForceRefused) || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func TestMessageEncodingKeepsEveryField(t *testing.T) {
	disk := Disk{State: State{Store: 6, Generation: 7, Origin: Origin{14, 15}, OriginTerm: 16, Epoch: 8, IsDamaged: true, Bootstrap: Bootstrap{12, 13, 17}}, Term: 9, Last: Position{10, 11}}
	disk.HasDroppedFrame, disk.Committed, disk.HaltVersion = true, Position{18, 19}, 20
	for _, expected := range []Message{
		{Kind: KindPoll, SenderNonce: 1, Store: 3, ReserveEpoch: 4, FenceEpoch: 5},
		{Kind: KindForce, SenderNonce: 1, ReceiverNonce: 2, Store: 3, AnsweredLast: Position{4, 5}, Disk: disk},
		{Kind: KindAnswer, SenderNonce: 1, ReceiverNonce: 2, IsRecovered: true, Disk: disk},
	} {
		var codec wire.Codec
		var decoded Message
		if err := codec.Parse(codec.Append(nil, &expected), &decoded); err != nil || decoded != expected {
			t.Errorf("decoded %+v, %v; expected %+v", decoded, err, expected)
		}
	}
}

// The driver ticks a member until it learns that it is the only voter, and may still receive answers then.
func TestSoleVoterAcceptsForcedRecoveryAfterLateAnswer(t *testing.T) {
	m := newTestMachine(1, testDisk)
	m.SetMembers(1, []uint64{1}, []uint64{2})
	if output := m.Receive(testDisk, 2, buildAnswer(testDisk)); output.Save != nil {
		t.Errorf("a late answer advanced the recovery: the output is %+v", output)
	}
	m.Tick(testDisk, false)
	if _, err := m.ForceRecover(testDisk, ForceRequest{NewStore: 100}); err != nil {
		t.Error(err)
	}
}
