package operations

import (
	"fmt"
	"strconv"
	"testing"
)

func TestDedicatedRelayServesChildrenOnSeveralLoops(t *testing.T) {
	const loopCount = 3
	d := initDeployment(t, layout{memberCount: 1, brokerCount: 5, fanout: 64})
	leaves, relay := d.Brokers[:4], d.Brokers[4]
	// The relay's range is the last table of the file.
	d.writeFile(d.ClusterFile, d.readFile(d.ClusterFile)+"dedicated = true\n")
	relay.MetricsAddress = d.reserveAddress()
	relay.Argv = append(relay.Argv, "--loops", strconv.Itoa(loopCount), "--metrics-address", relay.MetricsAddress)
	d.bootstrapMembers()
	d.StartNodes(d.Nodes()...)
	d.waitForBrokers(d.Brokers...)
	for _, leaf := range leaves {
		d.waitForParent(leaf, relay)
	}
	background := d.startLoad(d.Brokers...)
	background.waitForProgress()
	d.waitForMetric(relay, "rootcast_broker_parent_connections_total", loopCount)
	d.waitForMetric(relay, "rootcast_child_brokers", float64(len(leaves)))
	requireContains(t, d.runClientCommand(leaves[0], 0, "status", "--brokers"), fmt.Sprint(len(d.Brokers), " ok"))

	d.writeClusterFile(d.Members, d.Brokers...)
	d.reloadNodes(d.Brokers...)
	for _, leaf := range leaves {
		d.waitForParent(leaf, d.Members[0])
	}
	requireContains(t, d.readLog(relay), "the number of loops changes only at the next start")
	background.waitForProgress()
}
