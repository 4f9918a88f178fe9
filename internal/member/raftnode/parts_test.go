package raftnode

import (
	"encoding/binary"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/membership"
	"holloway.example/rootcast/internal/member/peernet"
)

func newSoleVoterStorage(t *testing.T) *raft.MemoryStorage {
	log := raft.NewMemoryStorage()
	metadata := &raftpb.SnapshotMetadata{Index: new(uint64(1)), Term: new(uint64(1)), ConfState: &raftpb.ConfState{Voters: []uint64{1}, AutoLeave: new(false)}}
	requireNoError(t, log.ApplySnapshot(&raftpb.Snapshot{Metadata: metadata}))
	return log
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestRefusedProposalsAreNotLogged(t *testing.T) {
	var output strings.Builder
	node, err := raft.NewRawNode(&raft.Config{
		ID: 1, Storage: newSoleVoterStorage(t), Logger: raftLogger{slog.New(slog.NewTextHandler(&output, nil))},
		ElectionTick: base.ElectionTicks, HeartbeatTick: 1, MaxInflightMsgs: 1, MaxUncommittedEntriesSize: 1,
	})
	requireNoError(t, err)
	requireNoError(t, node.Campaign())
	node.Advance(node.Ready())
	requireNoError(t, node.Propose([]byte("first")))
	if err := node.Propose([]byte("second")); err == nil || output.Len() > 0 {
		t.Errorf("a proposal above the limit returned %v and logged %q, expected a silent refusal", err, output.String())
	}
}

func TestRepeatedAcknowledgmentIsSentOnceInEachTick(t *testing.T) {
	follower, leader := messageSender{raftState: &raftState{Instance: &base.Instance{Env: new(base.Env)}}}, new(peernet.Peer)
	admitResponse := func(index uint64, isRejection bool) bool {
		return follower.admitAcknowledgment(leader, &raftpb.Message{Index: &index, Reject: &isRejection})
	}
	admitted := []bool{admitResponse(7, false), admitResponse(7, false), admitResponse(8, false), admitResponse(8, true), admitResponse(8, false)}
	follower.TickCount++
	if admitted = append(admitted, admitResponse(8, false)); !slices.Equal(admitted, []bool{true, false, true, true, true, true}) {
		t.Errorf("admitted is %v, expected only the second response to be dropped", admitted)
	}
}

func TestReadIndexAnswersOnlyEarlierCallers(t *testing.T) {
	c := confirmer{raftState: &raftState{Instance: &base.Instance{Env: new(base.Env)}}, answeredID: 10, nextID: 10}
	var indexes []uint64
	for range 2 {
		c.addConfirmation(func(index uint64, _ error) { indexes = append(indexes, index) })
		c.nextID++ // as flush does when it sends a request
	}
	for _, id := range []uint64{9, 12, 10, 10, 11} {
		c.finishConfirmations(raft.ReadState{Index: 100 + id, RequestCtx: binary.LittleEndian.AppendUint64(nil, id)})
	}
	if !slices.Equal(indexes, []uint64{110, 111}) {
		t.Errorf("the callers got the indexes %v, expected 110 and 111", indexes)
	}
}

func TestVotersCampaignTwoTicksApart(t *testing.T) {
	members := membership.New([]base.Peer{{Name: "absent"}, {Name: "first"}, {Name: "learner", IsLearner: true}, {Name: "second"}})
	for name, expected := range map[string]int{"first": 1, "second": 3} {
		e := election{raftState: &raftState{Members: members, RaftID: members.FindName(name).RaftID}}
		e.scheduleCampaign(members.FindName("absent").RaftID, 0)
		if e.timeoutTicks != expected {
			t.Errorf("%s campaigns after %d ticks, expected %d", name, e.timeoutTicks, expected)
		}
	}
}
