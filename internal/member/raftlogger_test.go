package member

import (
	"log/slog"
	"strings"
	"testing"

	"go.etcd.io/raft/v3"

	"holloway.example/rootcast/internal/member/base"
)

func TestRefusedProposalsAreNotLogged(t *testing.T) {
	c := startTestCluster(t, 1, 1)
	leader := c.waitForLeader().replica.consensus
	var output strings.Builder
	node, err := raft.NewRawNode(&raft.Config{
		ID: leader.raftID, Storage: leader.log, Logger: raftLogger{slog.New(slog.NewTextHandler(&output, nil))},
		ElectionTick: base.ElectionTicks, HeartbeatTick: 1, MaxInflightMsgs: 1, MaxUncommittedEntriesSize: 1,
	})
	c.requireNoError(err)
	c.requireNoError(node.Campaign())
	node.Advance(node.Ready())
	c.requireNoError(node.Propose([]byte("first")))
	if err := node.Propose([]byte("second")); err == nil || output.Len() > 0 {
		t.Errorf("a proposal above the limit returned %v and logged %q, expected a silent refusal", err, output.String())
	}
}
