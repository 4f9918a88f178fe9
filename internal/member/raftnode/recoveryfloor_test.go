package raftnode

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"holloway.example/rootcast/internal/member/recovery/rejoin"
)

func TestDeposedLeaderLowersNoRecoveryFloor(t *testing.T) {
	const nonce, ownTerm = 7, 3
	floor, previous := rejoin.Position{Term: 2, Index: 10}, rejoin.Position{Term: 2, Index: 5}
	for _, leaderTerm := range []uint64{ownTerm - 1, ownTerm} {
		recovery := rejoin.New(rejoin.Config{ID: 1, Voters: []uint64{1, 2, 3}, Nonce: nonce}, rejoin.Disk{})
		forced := rejoin.Disk{State: rejoin.State{Store: 1, Generation: 1, Epoch: 1}, Last: floor}
		recovery.Receive(rejoin.Disk{}, 2, rejoin.Message{Kind: rejoin.KindForce, ReceiverNonce: nonce, Disk: forced})
		node := &Node{raftState: &raftState{HardState: &raftpb.HardState{Term: new(uint64(ownTerm))}}, options: Options{Recovery: recovery}}
		node.limitRecoveryFloor(&raftpb.Message{Term: &leaderTerm, LogTerm: &previous.Term, Index: &previous.Index})
		if isLowered := recovery.AllowsVote(previous); isLowered != (leaderTerm == ownTerm) {
			t.Errorf("after an append of term %d in term %d, AllowsVote(%v) is %t", leaderTerm, ownTerm, previous, isLowered)
		}
	}
}
