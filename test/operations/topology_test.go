package operations

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
)

func TestInitTakesRacksAndTopologyPrintsThem(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	slurmFile, clusterFile, changedFile := filepath.Join(directory, "topology.conf"), filepath.Join(directory, "cluster.toml"), filepath.Join(directory, "changed.toml")
	requireNoError(t, os.WriteFile(slurmFile, []byte("SwitchName=s0 Nodes=kv1,n[08-11]\nSwitchName=top Switches=s0\n"), 0o600))
	arguments := []string{"init", "--dir", directory, "--member", "kv1=kv1:7400", "--brokers", "login", "--slurm-topology", slurmFile, "--rack"}
	requireContains(t, runRootcast(t, 2, append(slices.Clone(arguments), "gpu[1-3]")...), "expected NAME=LIST")
	requireContains(t, runRootcast(t, 0, append(arguments, "gpus=gpu[1-3]")...), "kv1 is a member, so its rack has no broker")
	const expected = `kv1 (member, children: 3)
  gpu1 (relay of gpus, children: 2)
    gpu[2-3]
  n08 (relay of s0, children: 3)
    n[09-11]
  login

depth 1: brokers: 3, relays: 2, most children: 3
depth 2: brokers: 5, relays: 0, most children: 0`
	if actual := strings.TrimSpace(runRootcast(t, 0, "topology", "--cluster", clusterFile)); actual != expected {
		t.Errorf("the tree is\n%s\nexpected\n%s", actual, expected)
	}
	requireContains(t, runRootcast(t, 0, "topology", "--cluster", clusterFile, "--json", "n09"), `"parent":"n08","fallbacks":["gpu1","kv1"]`)
	requireContains(t, runRootcast(t, 2, "topology", "--cluster", clusterFile, "n[11-12]"), `no broker "n12"`)

	contents, err := os.ReadFile(clusterFile)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(changedFile, []byte(strings.Replace(string(contents), "gpu[1-3]", "gpu[2-4]", 1)), 0o600))
	requireContains(t, runRootcast(t, 0, "topology", "--cluster", clusterFile, "--compare", changedFile), "2 of 8 brokers")
	requireContains(t, runRootcast(t, 0, "topology", "--cluster", clusterFile, "--compare", changedFile, "--json"),
		`"added":["gpu4"],"removed":["gpu1"],"new_relays":["gpu2"],"former_relays":[]`, `{"name":"gpu3","old_parent":"gpu1","new_parent":"gpu2"}`)
}

// waitForPrintedParents waits until each of brokers that has a relay in the output of `topology` is connected to that.
func (d *deployment) waitForPrintedParents(brokers ...*devcluster.Node) {
	d.T.Helper()
	var topology struct {
		Brokers []struct{ Name, Parent string }
	}
	requireNoError(d.T, json.Unmarshal([]byte(d.runAdminCommand(0, "topology", "--json")), &topology))
	for _, position := range topology.Brokers {
		index := slices.IndexFunc(brokers, func(broker *devcluster.Node) bool { return broker.Name == position.Name })
		if index >= 0 && !strings.HasPrefix(position.Parent, "kv") {
			d.waitForParent(brokers[index], &devcluster.Node{Name: position.Parent})
		}
	}
}

func TestRetiredLeafMovesNoOtherBroker(t *testing.T) {
	d := startDeployment(t, layout{memberCount: 1, brokerCount: 6, fanout: 2})
	d.reloadNodes(d.Brokers...)
	d.waitForPrintedParents(d.Brokers...)
	kept := slices.Delete(slices.Clone(d.Brokers), 2, 3)
	countMoves := func() (count int) {
		for _, broker := range kept {
			count += strings.Count(d.readLog(broker), "reason=preferred") + strings.Count(d.readLog(broker), "reason=reconfigured")
		}
		return count
	}
	background, moveCount := d.startLoad(kept...), countMoves()
	d.stopNodes(d.Brokers[2])
	d.writeClusterFile(d.Members, kept...)
	d.reloadNodes(kept...)
	background.waitForProgress()
	d.waitForPrintedParents(kept...)
	if actual := countMoves(); actual != moveCount {
		t.Errorf("the brokers have changed their parents %d times, expected %d as before the reload", actual, moveCount)
	}
}

func TestRelayIsRetiredDuringUpgrade(t *testing.T) {
	if *previousBinary == "" {
		t.Skip("needs -previous-binary")
	}
	// The two releases choose different parents in this order. The tree has three levels.
	d := initDeployment(t, layout{memberCount: 1, brokerCount: 16, fanout: 3})
	slices.Reverse(d.Brokers[:9])
	d.writeClusterFile(d.Members, d.Brokers...)
	d.bootstrapMembers()
	for index, node := range d.Brokers {
		if index%2 == 1 {
			node.Argv = slices.Concat([]string{*previousBinary}, node.Argv[1:], []string{devcluster.MetricsOffArgument})
		}
	}
	d.StartNodes(d.Nodes()...)
	d.waitForBrokers(d.Brokers...)
	retired, kept := d.Brokers[0], d.Brokers[1:]
	background := d.startLoad(kept...)
	requireContains(t, d.runClientCommand(kept[0], 0, "status", "--brokers"), fmt.Sprint(len(d.Brokers), " ok"))

	d.stopNodes(retired)
	d.writeClusterFile(d.Members, kept...)
	for _, index := range []int{14, 2, 7, 0, 11, 5, 9, 3, 13, 1, 6, 12, 4, 10, 8} {
		d.reloadNodes(kept[index])
		background.waitForProgress()
	}
	for _, broker := range kept {
		if broker.Argv[0] == *previousBinary {
			d.stopNodes(broker)
			broker.Argv[0] = testcluster.BuildBinary(t)
			d.StartNodes(broker)
			background.waitForProgress()
		}
	}
	d.reloadNodes(kept...)
	d.waitForPrintedParents(kept...)
}
