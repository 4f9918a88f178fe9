package operations

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
	"holloway.example/rootcast/internal/member/apply"
	"holloway.example/rootcast/internal/member/storage"
)

// appendPromotion leaves the log of the stopped voter as a power loss does just after it has received the promotion of learner.
func appendPromotion(t *testing.T, voter, learner *devcluster.Node) {
	store, err := storage.Open(storage.Options{FS: vfs.Default, Directory: voter.DataDirectory, WitnessFS: vfs.NewMem()})
	requireNoError(t, err)
	applier := apply.NewApplier(slog.New(slog.DiscardHandler))
	_, err = applier.ReplayWholeLog(store)
	requireNoError(t, err)
	promoted := applier.Members.FindName(learner.Name)
	promoted.IsVoter = true
	next := applier.Members.PutMembers(promoted)
	data, err := proto.Marshal(&raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: &promoted.RaftID, Context: next.Encode()})
	entry := &raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Term: &applier.Term, Index: new(applier.Index + 1), Data: data}
	requireNoError(t, errors.Join(err, store.Append(nil, []*raftpb.Entry{entry}), store.Close()))
}

// A majority of the voters runs, both before and after the promotion.
func TestOneForcedRecoveryCompletesPendingPromotion(t *testing.T) {
	for _, voterCount := range []int{1, 3} {
		t.Run(fmt.Sprintf("voters=%d", voterCount), func(t *testing.T) {
			d := startDeployment(t, layout{memberCount: voterCount, brokerCount: 1, fanout: 1})
			learner := d.addLearner("spare")
			d.runClientCommand(d.Brokers[0], 0, "put", "job/state", "kept")
			d.waitForEqualLogs()
			d.KillNodes(d.Members...)
			running := d.Members[voterCount/2:]
			appendPromotion(t, running[0], learner)
			for _, node := range running {
				requireNoError(t, os.RemoveAll(node.WitnessDirectory))
			}
			d.StartNodes(running...)
			waitUntil(d.Ctx, t, func() error {
				output, err := exec.CommandContext(d.Ctx, testcluster.BuildBinary(t), "member", "force-recover", "--cluster", d.ClusterFile).CombinedOutput()
				if err != nil && !strings.Contains(string(output), "nothing changed") {
					t.Fatalf("force-recover failed after a member had accepted it: %s", output)
				}
				return err
			})
			d.runClientCommand(d.Brokers[0], 0, "put", "job/next", "1")
			requireContains(t, d.runClientCommand(d.Brokers[0], 0, "get", "job/state"), "kept")
		})
	}
}
