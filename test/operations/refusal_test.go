package operations

import (
	"flag"
	"slices"
	"testing"

	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
	"holloway.example/rootcast/internal/model/wire"
)

var refusedBinary = flag.String("refused-binary", "", "absolute `PATH` of the rootcast executable of release 0.8.0")

// An operator attempts a rolling upgrade, and then follows the step in the refusals.
func TestReleaseBefore9IsRefusedAndUpgradesWithAllNodesStopped(t *testing.T) {
	if *refusedBinary == "" {
		t.Skip("needs -refused-binary")
	}
	t.Parallel()
	binary := testcluster.BuildBinary(t)
	d, processIDs := startDevCommand(t, *refusedBinary, "--brokers", "2")
	runClient := func(expectedStatus int, binary string, broker *devcluster.Node, arguments ...string) string {
		t.Helper()
		return testcluster.RunCommand(t, expectedStatus, slices.Concat([]string{binary}, arguments, []string{"--endpoint", broker.Endpoint})...)
	}
	runClient(0, *refusedBinary, d.Brokers[1], "put", "before", "1")
	runClient(0, binary, d.Brokers[1], "get", "before")
	counter := d.createExpiringCounter(*refusedBinary)

	nodes := d.Nodes()
	upgraded := []*devcluster.Node{d.Members[0], d.Brokers[0]}
	for _, node := range upgraded {
		d.terminateDevProcess(node, processIDs[slices.Index(nodes, node)])
		node.Argv[0] = binary
		d.StartNodes(node)
		d.waitForLog(node, wire.UpgradeStep, 1)
	}
	// The other nodes still form a cluster.
	runClient(0, *refusedBinary, d.Brokers[1], "put", "during", "2")

	d.stopNodes(upgraded...)
	for index, node := range nodes {
		if !slices.Contains(upgraded, node) {
			d.terminateDevProcess(node, processIDs[index])
			node.Argv[0] = binary
		}
	}
	d.StartNodes(nodes...)
	for _, node := range nodes {
		requireNoError(t, d.WaitUntilReady(d.Ctx, node))
	}
	d.waitForNewestLevel()
	requireContains(t, runClient(0, binary, d.Brokers[0], "get", "before", "during", "--latest"), "1\n2")
	runClient(0, *refusedBinary, d.Brokers[0], "put", "after", "3")
	runClient(0, binary, d.Brokers[0], "add", counter, "1")
	d.waitForEqualRoots()
	d.stopNodes(d.Members...)
	d.requireDirectoryRefusal(*refusedBinary, d.Members[0])
}
