package operations

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"holloway.example/rootcast/internal/harness/testcluster"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/node/config"
	"holloway.example/rootcast/internal/state/statemachine"
)

var threeVoterLayout = layout{memberCount: 3, brokerCount: 1, fanout: 1}

// Of the three voters in the old log and in the cluster file, only the silent one has a vote.
func TestForceRecoverDiscountsRemovedVoters(t *testing.T) {
	d := startDeployment(t, threeVoterLayout)
	sole, emptied, outdated := d.Members[0], d.Members[1], d.Members[2]
	d.waitForVoters(d.Members...)
	d.stopNodes(outdated)
	d.runAdminCommand(0, "member", "remove", outdated.Name)
	d.runAdminCommand(0, "member", "remove", emptied.Name)
	d.KillNodes(sole, emptied)
	requireNoError(t, errors.Join(os.RemoveAll(emptied.DataDirectory), os.RemoveAll(emptied.WitnessDirectory)))
	d.StartNodes(emptied, outdated)
	var output string
	waitUntil(d.Ctx, t, func() error {
		output, _ = testcluster.TryCommand(t, testcluster.BuildBinary(t), "member", "force-recover", "--cluster", d.ClusterFile)
		if strings.Contains(output, "of 3 voters answer") {
			return errors.New(output)
		}
		return nil
	})
	requireContains(t, output, "voter count may be as low as 1,")
}

func TestRefusedReplacementLeavesLearnerWithoutVote(t *testing.T) {
	d := startDeployment(t, threeVoterLayout)
	learner, pending := d.addLearner("kv4"), d.describeMember("kv5")
	d.beginReplacement("kv1", pending.Name+"="+pending.Address)
	for name, argument := range map[string]string{learner.Name: learner.Name, "kv6": "kv6=" + d.reserveAddress()} {
		d.requireRefusedChange("kv5 is to replace kv1", "replace", "kv1", argument)
		cluster, err := config.Load(d.ClusterFile)
		requireNoError(t, err)
		if listed, err := cluster.FindMember(name); err != nil || !listed.IsLearner {
			t.Errorf("the cluster file lists %+v with error %v, expected learner %s", listed, err, name)
		}
	}
	d.runAdminCommand(0, "member", "remove", pending.Name, "--deny")
	requireContains(t, d.runAdminCommand(0, "member", "replace", "kv1", learner.Name), "Voters: kv2, kv3, kv4.")
}

func TestRaisingLearnerRaisesItsSuccessorInClusterFile(t *testing.T) {
	d := startDeployment(t, threeVoterLayout)
	learner := d.addLearner("kv4")
	d.beginReplacement(learner.Name, "kv5="+d.reserveAddress())
	d.runAdminCommand(0, "member", "add", learner.Name, "--spare")
	cluster, err := config.Load(d.ClusterFile)
	requireNoError(t, err)
	if listed, err := cluster.FindMember("kv5"); err != nil || !listed.IsSpare {
		t.Errorf("the cluster file lists %+v with error %v, expected a spare", listed, err)
	}
}

func TestLateWithdrawalRemovesNoVoter(t *testing.T) {
	d := startDeployment(t, threeVoterLayout)
	successor := d.describeMember("kv4")
	d.beginReplacement("kv1", successor.Name+"="+successor.Address)
	d.StartNodes(successor)
	d.waitForMembership(d.Members[1:]...)
	d.requireRefusedChange(`finish it with "rootcast member replace kv1 kv4"`, "remove", successor.Name, "--deny")
	requireContains(t, d.runAdminCommand(0, "member", "replace", "kv1", successor.Name), "Voters: kv2, kv3, kv4.")
	d.runAdminCommand(0, "member", "remove", successor.Name, "--deny")
}

// beginReplacement runs a command that times out once the store has recorded its replacement.
func (d *deployment) beginReplacement(oldName, argument string) {
	d.T.Helper()
	d.WaitForStatus(testcluster.Dial(d.T, d.Brokers[0]), func(status kv.Status) error {
		if status.FeatureLevel < uint32(statemachine.LevelIntegrity) {
			return fmt.Errorf("the feature level is %d", status.FeatureLevel)
		}
		return nil
	})
	waitUntil(d.Ctx, d.T, func() error {
		output, _ := testcluster.TryCommand(d.T, testcluster.BuildBinary(d.T), "member", "replace", oldName, argument, "--cluster", d.ClusterFile, "--timeout", "2s")
		if !strings.Contains(output, "to start and catch up") {
			return errors.New(output)
		}
		return nil
	})
}

func TestRestoreTimesOutWhilePipeStalls(t *testing.T) {
	d := startDeployment(t, layout{memberCount: 1, brokerCount: 1, fanout: 1})
	path, pipePath := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "pipe")
	d.runAdminCommand(0, "backup", path)
	d.restartMembersEmpty()
	requireNoError(t, unix.Mkfifo(pipePath, 0o600))
	d.runAdminCommand(retryableStatus, "restore", pipePath, "--timeout", "200ms")
	writer, err := os.OpenFile(pipePath, os.O_RDWR, 0)
	requireNoError(t, err)
	defer writer.Close()
	d.runAdminCommand(retryableStatus, "restore", pipePath, "--timeout", "200ms", "--stopped", "kv1")
	content := d.readFile(path)
	_, err = writer.WriteString(content[:len(content)-1])
	requireNoError(t, err)
	d.runAdminCommand(retryableStatus, "restore", pipePath, "--timeout", "3s")
	d.runAdminCommand(0, "restore", path)
}

func TestSoleBootstrapExecutesNoCommandForSeveralVoters(t *testing.T) {
	d := startDeployment(t, threeVoterLayout)
	stray, others, fullFile := d.Members[0], d.Members[1:], d.readFile(d.ClusterFile)
	d.runAdminCommand(0, "job", "start", "job/1/", "--user", "1001")
	d.waitForVoters(d.Members...)
	d.KillNodes(d.Members...)
	requireNoError(t, errors.Join(os.RemoveAll(stray.DataDirectory), os.RemoveAll(stray.WitnessDirectory)))
	d.writeClusterFile(d.Members[:1], d.Brokers...)
	d.runAdminCommand(0, "member", "bootstrap", "--name", stray.Name, "--data-dir", stray.DataDirectory, "--witness-dir", stray.WitnessDirectory)
	d.StartNodes(stray)
	d.runAdminCommand(0, "job", "start", "job/2/", "--user", "1002")
	d.writeFile(d.ClusterFile, fullFile)
	for _, arguments := range [][]string{{"job", "end", "job/1/"}, {"backup", filepath.Join(t.TempDir(), "backup")}} {
		d.runAdminCommand(retryableStatus, append(arguments, "--timeout", "2s")...)
	}
	d.StartNodes(others...)
	d.runAdminCommand(0, "job", "end", "job/1/")
}
