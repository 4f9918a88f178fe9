package operations

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
	"holloway.example/rootcast/internal/model/kv"
)

const retryableStatus = 75

// waitForMembership waits until the status lists exactly members, at their addresses.
func (d *deployment) waitForMembership(members ...*devcluster.Node) {
	d.T.Helper()
	d.WaitForStatus(testcluster.Dial(d.T, d.Brokers[0]), func(status kv.Status) error {
		if !slices.EqualFunc(status.Members, members, func(member kv.MemberStatus, node *devcluster.Node) bool {
			return member.Name == node.Name && member.Address == node.Address
		}) {
			return fmt.Errorf("expected %d other members", len(members))
		}
		return nil
	})
}

// requireRefusedChange runs a member command, which must fail with fragment.
func (d *deployment) requireRefusedChange(fragment string, arguments ...string) {
	d.T.Helper()
	requireContains(d.T, d.runAdminCommand(2, append([]string{"member"}, arguments...)...), fragment)
}

func TestReplaceLeaderUnderLoad(t *testing.T) {
	d := startDeployment(t, chainLayout)
	background := d.startLoad(d.Brokers...)
	kv1, kv2, kv3, kv4 := d.Members[0], d.Members[1], d.Members[2], d.describeMember("kv4")
	d.requireRefusedChange(`cluster file has no member "kv4"`, "add", "kv4")
	d.writeClusterFile(d.Members, d.Brokers...)
	d.runAdminCommand(0, "cert", "issue", "kv4")

	// The first command is interrupted while the member has not started.
	d.runAdminCommand(3, "member", "add", "kv4", "--timeout", "1s")
	d.StartNodes(kv4)
	requireContains(t, d.runAdminCommand(0, "member", "add", "kv4"), "Voters: kv1, kv2, kv3, kv4. Learners: none.")
	requireContains(t, d.runAdminCommand(0, "member", "add", "kv4"), "kv4 is already a member")

	// Neither the brokers nor the other members have read the new file.
	requireContains(t, d.runAdminCommand(0, "member", "transfer-leader", "kv4"), "Leader: kv4.")
	background.waitForProgress()
	requireContains(t, d.runAdminCommand(0, "member", "transfer-leader", "kv1"), "Leader: kv1.")
	requireContains(t, d.runAdminCommand(0, "member", "remove", "kv1"), "Voters: kv2, kv3, kv4.")
	requireContains(t, d.runAdminCommand(0, "member", "remove", "kv1"), "nothing changed")
	d.waitForLog(kv1, "this member was removed", 1)
	d.waitForMembership(kv2, kv3, kv4)
	requireContains(t, d.runClientCommand(d.Brokers[1], 0, "status"), "yes    "+kv4.Address)

	// The removed member returns, and a remaining one loses its disk.
	d.stopNodes(kv1, kv2)
	requireNoError(t, os.RemoveAll(kv2.DataDirectory))
	d.StartNodes(kv1, kv2)
	d.waitForLog(kv1, "this member was removed", 2)
	d.waitForVoters(kv2, kv3, kv4)
	d.writeClusterFile([]*devcluster.Node{kv2, kv3, kv4}, d.Brokers...)
	d.reloadNodes(d.Brokers...)
	d.stopNodes(kv1, kv3)
	background.waitForProgress()
}

func TestReplaceFailedMemberAtNewAddress(t *testing.T) {
	d := startDeployment(t, layout{memberCount: 3, brokerCount: 1, fanout: 1})
	background := d.startLoad(d.Brokers...)
	kv1, kv2, failed := d.Members[0], d.Members[1], d.Members[2]
	requireNoError(t, failed.Kill())
	background.waitForProgress()
	d.requireRefusedChange("would lose the majority", "remove", "kv1")
	d.requireRefusedChange("kv3 is unreachable", "transfer-leader", "kv3")
	d.requireRefusedChange(`"kv9" is not among the voters`, "transfer-leader", "kv9")

	failed.Address = d.reserveAddress()
	requireNoError(t, os.RemoveAll(failed.DataDirectory))
	d.writeClusterFile(d.Members, d.Brokers...)
	d.requireRefusedChange("remove it, and add it again", "add", "kv3")
	requireContains(t, d.runAdminCommand(0, "member", "remove", "kv3"), "Voters: kv1, kv2.")
	d.StartNodes(failed)
	d.waitForLog(failed, "not a member yet", 1)
	requireContains(t, d.runAdminCommand(0, "member", "add", "kv3"), "Voters: kv1, kv2, kv3.")
	d.waitForMembership(kv1, kv2, failed)
	d.stopNodes(kv1)
	background.waitForProgress()
}

// The member misses its removal, and its data directory is not emptied before it is added again.
func TestRemovedMembersDiskDoesNotVoteAfterAddition(t *testing.T) {
	d := startDeployment(t, layout{memberCount: 3, brokerCount: 1, fanout: 1})
	background := d.startLoad(d.Brokers...)
	kv3 := d.Members[2]
	d.stopNodes(kv3)
	d.runAdminCommand(0, "member", "remove", "kv3")
	waitUntil(d.Ctx, t, func() error {
		if output := d.runAdminCommand(3, "member", "add", "kv3", "--timeout", "1s"); !strings.Contains(output, "Waiting for the learner") {
			return fmt.Errorf("kv3 is not a learner yet: %s", output)
		}
		return nil
	})
	d.StartNodes(kv3)
	d.waitForLog(kv3, "empty its data directory before it is added again", 1)
	t.Log(d.runAdminCommand(3, "member", "add", "kv3", "--timeout", "2s"))
	background.waitForProgress()

	d.stopNodes(kv3)
	requireNoError(t, os.RemoveAll(kv3.DataDirectory))
	d.StartNodes(kv3)
	requireContains(t, d.runAdminCommand(0, "member", "add", "kv3"), "Voters: kv1, kv2, kv3.")
}

// A leader that merely exits is also replaced quickly, so this checks the order of events and not the time.
func TestStoppedLeaderHandsOverLeadership(t *testing.T) {
	d := startDeployment(t, layout{memberCount: 3, brokerCount: 1, fanout: 1})
	background := d.startLoad(d.Brokers...)
	requireContains(t, d.runAdminCommand(0, "member", "transfer-leader"), "Transferred leadership.")
	// A handover has 400 ms, which a loaded machine can miss.
	waitUntil(d.Ctx, t, func() error {
		d.waitForVoters(d.Members...)
		leader := d.FindLeader()
		d.stopNodes(leader)
		log := d.readLog(leader)
		stopLog := log[strings.LastIndex(log, "member is stopping"):]
		d.StartNodes(leader)
		if !slices.ContainsFunc(d.Members, func(node *devcluster.Node) bool {
			return node != leader && strings.Contains(stopLog, "leader="+node.Name)
		}) {
			return fmt.Errorf("%s exited before it knew a successor: %s", leader.Name, stopLog)
		}
		return nil
	})
	background.waitForProgress()
}
