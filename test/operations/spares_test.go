package operations

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"testing"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
	"holloway.example/rootcast/internal/model/kv"
)

// startWithSpare returns a deployment of three voters and the spare kv4, which replaces a voter after two seconds.
func startWithSpare(t *testing.T) (d *deployment, spare *devcluster.Node) {
	d = initDeployment(t, chainLayout)
	d.bootstrapMembers()
	spare = d.describeMember("kv4")
	spare.MetricsAddress = d.reserveAddress()
	spare.Argv = append(spare.Argv, "--metrics-address", spare.MetricsAddress)
	for _, node := range d.Members {
		node.Argv = append(node.Argv, "--spare-delay", "2s")
	}
	d.StartNodes(slices.Concat(d.Members[:3], d.Brokers)...)
	d.waitForBrokers(d.Brokers...)
	requireContains(t, d.runWithNewMember(spare, "member", "add", "--spare"), "Voters: kv1, kv2, kv3. Learners: none. Spares: kv4.")
	return d, spare
}

// waitForSpare waits until three members vote, and node is the spare, with role.
func (d *deployment) waitForSpare(node *devcluster.Node, role string) {
	d.T.Helper()
	d.WaitForStatus(testcluster.Dial(d.T, d.Brokers[0]), func(status client.Status) error {
		for _, member := range status.Members {
			if isExpected := member.Name == node.Name; member.IsSpare != isExpected || isExpected && member.Role != role || !isExpected && !testcluster.IsVoting(member) {
				return fmt.Errorf("%s is not the only spare, with role %s", node.Name, role)
			}
		}
		return nil
	})
}

func (d *deployment) rebootMembers(nodes ...*devcluster.Node) {
	d.T.Helper()
	d.KillNodes(nodes...)
	for _, node := range nodes {
		requireNoError(d.T, os.RemoveAll(node.WitnessDirectory))
	}
	d.StartNodes(nodes...)
}

func TestSpareReplacesDeadLeaderUnderLoad(t *testing.T) {
	d, spare := startWithSpare(t)
	background := d.startLoadWithHistory(d.Brokers...)
	dead := d.FindLeader()
	d.KillNodes(dead)
	d.waitForSpare(dead, kv.RoleUnreachable)
	d.waitForLog(spare, "a spare has become a voter", 1)
	d.waitForMetric(spare, "rootcast_member_spare_promotions_total", 1)
	requireContains(t, d.runClientCommand(d.Brokers[1], 0, "status"), "spare  "+dead.Address)

	// Without the promotion, this reboot would stop writes until the dead member returned.
	d.rebootMembers(d.FindLeader())
	background.waitForProgress()
	requireNoError(t, os.RemoveAll(dead.DataDirectory))
	d.StartNodes(dead)
	d.waitForSpare(dead, kv.RoleLearner)

	requireNoError(t, spare.Signal(syscall.SIGSTOP))
	d.waitForSpare(spare, kv.RoleUnreachable)
	requireNoError(t, spare.Signal(syscall.SIGCONT))
	d.waitForSpare(spare, kv.RoleLearner)
	background.waitForProgress()
	background.requireHistory(d.Brokers[1], background.roundCount.Load())
}

func TestForcedRecoveryContinuesLogOfPromotedSpare(t *testing.T) {
	d, spare := startWithSpare(t)
	kv1, kv2, kv3 := d.Members[0], d.Members[1], d.Members[2]
	d.KillNodes(kv3)
	d.waitForSpare(kv3, kv.RoleUnreachable)
	d.CommitOperations(d.openSession(d.Brokers[0]), client.PutOperation("late", nil))

	// By the cluster file, kv1 and kv3 are a majority. But kv2 and the spare could still be serving.
	d.KillNodes(kv1, kv2, spare)
	requireNoError(t, errors.Join(os.RemoveAll(kv1.DataDirectory), os.RemoveAll(kv2.DataDirectory)))
	d.StartNodes(kv1, kv3)
	d.waitForLog(kv1, "member started", 2)
	d.waitForLog(kv3, "member started", 2)
	d.requireRefusedChange("2 of 3 voters answer, by the roles in the cluster file, and a majority is required, plus one for each spare", "force-recover")

	d.StartNodes(spare)
	d.waitForLog(spare, "member started", 2)
	waitUntil(d.Ctx, t, func() error {
		if output, status := testcluster.TryCommand(t, testcluster.BuildBinary(t), "member", "force-recover", "--cluster", d.ClusterFile); status != 0 {
			return errors.New(output)
		}
		return nil
	})
	d.runClientCommand(d.Brokers[1], 0, "get", "late", "--latest")
}

func TestEmptyMemberAtDeadAddressRestoresServiceWithValidTokens(t *testing.T) {
	d := startDeployment(t, layout{memberCount: 3, brokerCount: 1, fanout: 1})
	token := d.CommitOperations(d.openSession(d.Brokers[0]), client.PutOperation("key", nil))
	dead, rebooted := d.Members[0], d.Members[1]
	d.KillNodes(dead)
	d.rebootMembers(rebooted)
	d.waitForLog(rebooted, "neither votes nor serves until it has recovered", 1)
	d.runClientCommand(d.Brokers[0], retryableStatus, "status")

	requireNoError(t, errors.Join(os.RemoveAll(dead.DataDirectory), os.RemoveAll(dead.WitnessDirectory)))
	d.StartNodes(dead)
	d.waitForVoters(d.Members...)
	session := d.openSession(d.Brokers[0])
	_, err := session.Get(d.Ctx, "key", client.AtLeast(token))
	requireNoError(t, err)
	if next := d.CommitOperations(session, client.PutOperation("key", nil)); next.Store != token.Store {
		t.Errorf("a commit has token %s, expected the store of %s", next, token)
	}
}
