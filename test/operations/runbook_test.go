package operations

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
	"holloway.example/rootcast/internal/state/statemachine"
)

// runbook follows docs/operations.md on one deployment. Its load stops only for the restore.
type runbook struct {
	*deployment
	// members are the store's current members. Members also lists removed ones, so that their logs are checked.
	members    []*devcluster.Node
	background *load
}

// With -previous-binary the store starts on that release. Otherwise the upgrade is a rolling restart.
func TestRunbookUnderLoad(t *testing.T) {
	d := initDeployment(t, chainLayout)
	for _, node := range d.Nodes() {
		node.Argv[0] = cmp.Or(*previousBinary, node.Argv[0])
	}
	for _, node := range d.Members {
		testcluster.RunCommand(t, 0, slices.Concat([]string{node.Argv[0], "member", "bootstrap"}, node.Argv[3:])...)
	}
	d.StartNodes(d.Nodes()...)
	d.waitForBrokers(d.Brokers...)
	r := &runbook{deployment: d, members: slices.Clone(d.Members), background: d.startLoadWithHistory(d.Brokers...)}
	for _, runStep := range []func(){
		r.upgradeNodes, r.addBroker, r.manageUsers, r.replaceMachine, r.replaceDisk,
		r.replaceCertificates, r.observeNodes, r.restoreBackup, r.rebootMembers,
	} {
		runStep()
		r.background.waitForProgress()
		r.background.requireHistory(d.Brokers[len(d.Brokers)-1], r.background.roundCount.Load())
	}
	r.background.stop()
	for _, member := range d.waitForEqualRoots().Members {
		if member.Counters["digest_mismatches"] > 0 {
			t.Errorf("%s diverged from the leader: %v", member.Name, member.Counters)
		}
	}
}

// pushFiles reloads every running node. All nodes share the administrator's files.
func (r *runbook) pushFiles() {
	r.T.Helper()
	r.reloadNodes(slices.DeleteFunc(r.Nodes(), func(node *devcluster.Node) bool { return !node.IsRunning() })...)
}

func (r *runbook) upgradeNodes() {
	for _, node := range r.Nodes() {
		r.stopNodes(node)
		node.MetricsAddress = r.reserveAddress()
		node.Argv = slices.Concat([]string{testcluster.BuildBinary(r.T)}, node.Argv[1:], []string{"--metrics-address", node.MetricsAddress})
		r.StartNodes(node)
		r.waitForPage(node, "/readyz", http.StatusOK, "ok")
		r.waitForVoters(r.members...)
	}
	waitUntil(r.Ctx, r.T, func() error {
		if level := r.waitForVoters().FeatureLevel; level != uint32(statemachine.NewestLevel) {
			return fmt.Errorf("the feature level is %d, expected %d", level, statemachine.NewestLevel)
		}
		return nil
	})
}

func (r *runbook) addBroker() {
	added := r.describeBroker("compute3")
	r.writeClusterFile(r.members, r.Brokers...)
	r.runAdminCommand(0, "cert", "issue")
	r.pushFiles()
	r.StartNodes(added)
	r.waitForParent(added, r.Brokers[1])
}

func (r *runbook) manageUsers() {
	r.runAdminCommand(0, "grant", secondUser, "job/42/", "--quota", "1KiB")
	r.runAdminCommand(0, "grant", secondUser, "config/", "--read-only", "--force")
	r.runAsSecondUser(0, "", "put", "job/42/a", "1")
	r.runAsSecondUser(2, "permission denied", "put", "config/a", "1")
	r.runAsSecondUser(2, "permission denied", "get", r.background.key)
	r.runAsSecondUser(2, "may survey the brokers", "status", "--brokers")
	r.runAsSecondUser(2, "quota exceeded", "put", "job/42/b", strings.Repeat("x", 1024))
	r.runAdminCommand(0, "quota", "set", "job/42/", "4GiB")
	r.runAsSecondUser(0, "", "put", "job/42/b", strings.Repeat("x", 1024))
	r.runAdminCommand(0, "revoke", secondUser, "job/42/")
	r.runAsSecondUser(2, "permission denied", "put", "job/42/a", "2")
}

// runAsSecondUser checks the exit status and the output of a client command. It does nothing without root.
func (r *runbook) runAsSecondUser(expectedStatus int, fragment string, arguments ...string) {
	r.T.Helper()
	if os.Geteuid() == 0 {
		user, binary := newUserRunner(r.deployment, testcluster.BuildBinary(r.T))
		requireContains(r.T, user.start(slices.Concat([]string{binary}, arguments, []string{"--timeout", "1m"})...)(expectedStatus), fragment)
	}
}

func (r *runbook) replaceMachine() {
	removed, added := r.members[0], r.describeMember("kv4")
	r.runAdminCommand(0, "member", "transfer-leader", removed.Name)
	r.runWithNewMember(added, "member", "replace", removed.Name)
	r.stopNodes(removed)
	r.members = append(r.members[1:], added)
	r.waitForMembership(r.members...)
}

func (r *runbook) replaceDisk() {
	failed := r.FindLeader()
	requireNoError(r.T, errors.Join(failed.Kill(), os.RemoveAll(failed.DataDirectory)))
	r.StartNodes(failed)
	r.waitForLog(failed, "the member has recovered", 1)
	r.waitForVoters(r.members...)
}

func (r *runbook) replaceCertificates() {
	r.runAdminCommand(0, "cert", "issue", "--renew")
	r.pushFiles()
	lost := r.Brokers[2]
	holder := r.loadCredentials(lost.Name)
	r.stopNodes(lost)
	r.runAdminCommand(0, "cert", "deny", lost.Name)
	for _, node := range r.members {
		r.waitForLog(node, `"applied the store's denials" node=`+node.Name+" name_count=2", 1)
	}
	r.requireCertificateRefused(holder, nil, r.members...)
	r.runAdminCommand(0, "cert", "issue", lost.Name)
	r.StartNodes(lost)
	r.waitForBrokers(lost)
	holder = r.loadCredentials(lost.Name)
	for _, step := range []string{"trust", "reissue", "drop"} {
		r.runAdminCommand(0, "cert", "rotate-ca", step)
		r.pushFiles()
		r.background.waitForProgress()
	}
	r.requireCertificateRefused(holder, nil, r.members...)
}

func (r *runbook) observeNodes() {
	var output string
	waitUntil(r.Ctx, r.T, func() error {
		if output = r.runClientCommand(r.Brokers[2], 0, "status", "--brokers"); !strings.Contains(output, "3: 3 ok") {
			return fmt.Errorf("expected 3 brokers in state ok:\n%s", output)
		}
		return nil
	})
	for _, node := range []*devcluster.Node{r.members[0], r.Brokers[0]} {
		output += r.waitForPage(node, "/metrics", http.StatusOK, "\nrootcast_ready 1\n")
	}
	for _, prefix := range []string{"load/", "job/", "config/"} {
		if strings.Contains(output, prefix) {
			r.T.Errorf("the status or the metrics contain the prefix %q:\n%s", prefix, output)
		}
	}
}

func (r *runbook) restoreBackup() {
	path, savedRoundCount := filepath.Join(r.Directory, "backup"), r.background.roundCount.Load()
	r.runAdminCommand(0, "backup", path)
	runRootcast(r.T, 0, "backup", "--verify", path)
	r.background.stop()
	r.stopNodes(r.members...)
	for _, node := range r.members {
		requireNoError(r.T, os.Rename(node.DataDirectory, node.DataDirectory+".old"))
	}
	r.StartNodes(r.members...)
	first := parseLastToken(r.T, r.runAdminCommand(0, "restore", path))
	for _, broker := range r.Brokers {
		connection := testcluster.Dial(r.T, broker)
		waitUntil(r.Ctx, r.T, func() error {
			return getError(connection.NewSession().Get(r.Ctx, r.background.key, client.AtLeast(first)))
		})
		r.background.requireHistory(broker, savedRoundCount)
	}
	r.runAsSecondUser(0, "", "list", "config/")
	r.runAsSecondUser(2, "permission denied", "get", "job/42/a")
	r.background = r.startLoadWithHistory(r.Brokers...)
}

func (r *runbook) rebootMembers() {
	for _, node := range r.members {
		requireNoError(r.T, errors.Join(node.Kill(), os.RemoveAll(node.WitnessDirectory)))
	}
	r.StartNodes(r.members...)
}
