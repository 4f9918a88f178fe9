package operations

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
	"holloway.example/rootcast/internal/node/config"
	"holloway.example/rootcast/internal/node/rosterfile"
	"holloway.example/rootcast/scheduler"
)

// runWithNewMember runs a command whose last argument is added, and starts that once the command has issued its credentials.
func (d *deployment) runWithNewMember(added *devcluster.Node, arguments ...string) string {
	d.T.Helper()
	argv := slices.Concat([]string{testcluster.BuildBinary(d.T)}, arguments, []string{added.Name + "=" + added.Address, "--cluster", d.ClusterFile})
	var output string
	var status int
	done := make(chan struct{})
	go func() {
		defer close(done)
		output, status = testcluster.TryCommand(d.T, argv...)
	}()
	waitUntil(d.Ctx, d.T, func() error {
		_, err := os.Stat(d.getCredentialsPath(added.Name))
		return err
	})
	d.StartNodes(added)
	if <-done; status != 0 {
		d.T.Fatalf("%q exited with status %d: %s", argv, status, output)
	}
	return output
}

// freezeClusterFile gives each of nodes, from its next start, a copy of the cluster file that no command changes. It returns the path.
func (d *deployment) freezeClusterFile(nodes ...*devcluster.Node) string {
	frozen := filepath.Join(d.Directory, "frozen.toml")
	d.writeFile(frozen, d.readFile(d.ClusterFile))
	for _, node := range nodes {
		node.Argv[slices.Index(node.Argv, d.ClusterFile)] = frozen
	}
	return frozen
}

func TestAllMembersAreReplacedWithoutAnyPush(t *testing.T) {
	d := initDeployment(t, chainLayout)
	d.bootstrapMembers()
	frozen := d.freezeClusterFile(d.Nodes()...)
	d.StartNodes(d.Nodes()...)
	d.waitForBrokers(d.Brokers...)
	background := d.startLoadWithHistory(d.Brokers...)
	d.runAdminCommand(0, "cert", "issue", "scheduler", "--scheduler-prefix", "job/")
	jobs, err := scheduler.NewClient(frozen, d.getCredentialsPath("scheduler"))
	requireNoError(t, err)
	original := d.readFile(d.ClusterFile)
	d.requireRefusedChange(`"kv9" is not a member`, "replace", "kv9", "kv4=127.0.0.1:1")
	d.requireRefusedChange("the same address", "replace", "kv1", "kv4="+d.Members[0].Address)
	d.requireRefusedChange("both voters", "replace", "kv1", "kv2")
	d.requireRefusedChange("rootcast member remove kv1 --deny", "replace", "kv1", "kv2")
	if actual := d.readFile(d.ClusterFile); actual != original {
		t.Fatalf("a refused replacement changed the cluster file to %q", actual)
	}

	holder := d.loadCredentials("kv1")
	for index, name := range []string{"kv4", "kv5", "kv6"} {
		old := d.Members[index]
		if index == 0 {
			d.KillNodes(old)
		} else {
			d.runAdminCommand(0, "member", "transfer-leader", old.Name)
		}
		requireContains(t, d.runWithNewMember(d.describeMember(name), "member", "replace", old.Name), "Replaced member "+old.Name+" by "+name)
		_, err = jobs.EndJob(d.Ctx, "job/1/")
		requireNoError(t, err)
		background.waitForProgress()
	}
	requireContains(t, d.runAdminCommand(0, "member", "replace", "kv3", "kv6"), "already replaced", "erase its data directory", "Copy the cluster file to the members")
	d.stopNodes(d.Members[1:3]...)
	current := d.Members[3:]
	d.waitForMembership(current...)
	cluster, err := config.Load(d.ClusterFile)
	requireNoError(t, err)
	if omitted := cluster.ListOmittedMembers(config.CredentialsDirectory(d.ClusterFile)); len(cluster.Members) != 3 || omitted != nil || cluster.ValidateNewStore() != nil {
		t.Errorf("the cluster file has members %+v and omits %+v, expected three voters and none", cluster.Members, omitted)
	}
	d.requireCertificateRefused(holder, nil, d.FindLeader())

	// Every restarted process has a cluster file that lists no member of the store.
	d.stopNodes(d.Brokers...)
	d.StartNodes(d.Brokers...)
	background.waitForProgress()
	background.requireHistory(d.Brokers[1], background.roundCount.Load())
	background.stop()
	d.requireCertificateRefused(holder, nil, d.Brokers[0])
	runRootcast(t, 0, "job", "end", "job/1/", "--cluster", frozen, "--credentials", d.getCredentialsPath("scheduler"))
	if output := d.runClientCommand(d.Brokers[1], 0, "status", "--brokers"); strings.Contains(output, "kv1") {
		t.Errorf("the survey names a former member: %s", output)
	}

	relay := d.Brokers[0]
	d.stopNodes(relay)
	requireNoError(t, os.Remove(filepath.Join(d.Directory, relay.Name+rosterfile.Extension)))
	const advice = "copy the current cluster file to this broker"
	previousCount := strings.Count(d.readLog(relay), advice) // The first process may have started before the store.
	d.StartNodes(relay)
	d.waitForLog(relay, advice, previousCount+1)
	d.writeFile(frozen, d.readFile(d.ClusterFile))
	d.reloadNodes(relay)
	d.waitForBrokers(relay)
}

func TestDenialClosesOpenConnectionsWithoutAnyPush(t *testing.T) {
	d := initDeployment(t, layout{memberCount: 3, brokerCount: 4, fanout: 1})
	d.bootstrapMembers()
	d.freezeClusterFile(d.Nodes()...)
	d.StartNodes(d.Nodes()...)
	d.waitForBrokers(d.Brokers...)
	relay, lost := d.Brokers[0], d.Brokers[1]
	servers := append([]*devcluster.Node{relay, d.Brokers[2]}, d.Members...)
	background := d.startLoad(relay)
	holder := d.loadCredentials(lost.Name)
	conns := d.openStoreConns(holder, servers...)
	requireContains(t, d.runAdminCommand(2, "cert", "deny", "compute[4-5]"), `no node "compute5"`)
	requireContains(t, d.runAdminCommand(2, "cert", "deny", "compute[4-"), "malformed range")
	requireNoError(t, os.Remove(d.getCredentialsPath("admin")))
	requireContains(t, d.runAdminCommand(0, "cert", "deny", "compute[2,4]"), "and the store (names: 2)")
	for _, node := range servers {
		d.waitForLog(node, "applied the store's denials", 1)
	}
	d.requireCertificateRefused(holder, conns, servers...)
	d.waitForBrokers(d.Brokers[2]) // Its parent is denied.

	restarted := d.FindFollowers()[0]
	d.stopNodes(restarted)
	d.StartNodes(restarted)
	d.waitForVoters(d.Members...)
	d.requireCertificateRefused(holder, nil, restarted)
	background.waitForProgress()

	d.runAdminCommand(0, "cert", "issue", lost.Name)
	d.reloadNodes(lost)
	d.waitForBrokers(lost)
}

func TestDenialInMembersFileReachesBrokers(t *testing.T) {
	d := initDeployment(t, chainLayout)
	d.bootstrapMembers()
	d.freezeClusterFile(d.Brokers...)
	requireContains(t, d.runAdminCommand(0, "cert", "deny", "compute2"), "no member answers", "Updated only")
	d.StartNodes(append(slices.Clone(d.Members), d.Brokers[0])...)
	d.waitForLog(d.Brokers[0], "applied the store's denials", 1)
	d.requireCertificateRefused(d.loadCredentials("compute2"), nil, d.Brokers[0])
}

func TestDenialReachesOldBrokersDuringUpgrade(t *testing.T) {
	d := startMixedTree(t)
	d.runAdminCommand(0, "cert", "deny", "compute6")
	for _, broker := range d.Brokers[:5] {
		path := filepath.Join(filepath.Dir(broker.Endpoint), broker.Name+rosterfile.Extension)
		d.waitForOutput(func() string {
			contents, _ := os.ReadFile(path) // It is absent until the broker has saved a roster.
			return string(contents)
		}, `"denials":[{"name":"compute6"`)
	}
}
