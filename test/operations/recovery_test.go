package operations

import (
	"os"
	"slices"
	"testing"
	"time"

	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
	"holloway.example/rootcast/internal/model/kv"
)

// The member recovers from three peers of the previous release, and the fifth member is down.
func TestEmptyDiskRecoversDuringUpgrade(t *testing.T) {
	if *previousBinary == "" {
		t.Skip("needs -previous-binary")
	}
	t.Parallel()
	d, processIDs := startDevCommand(t, *previousBinary, "--members", "5", "--brokers", "1")
	d.waitForVoters(d.Members...)
	replaced := d.Members[3]
	d.terminateDevProcess(replaced, processIDs[3])
	d.terminateDevProcess(d.Members[4], processIDs[4])
	requireNoError(t, os.RemoveAll(replaced.Argv[slices.Index(replaced.Argv, "--data-dir")+1]))
	replaced.Argv[0] = testcluster.BuildBinary(t)
	d.StartNodes(replaced)
	d.waitForLog(replaced, "the member has recovered", 1)
	d.waitForVoters(d.Members[:4]...)
}

// kv1 and kv2 are each the sole voter of a store, and kv3 is down, so only the command sees both logs.
func TestForceRecoverRefusesBesideMemberOfOtherStore(t *testing.T) {
	d := initDeployment(t, layout{memberCount: 3, brokerCount: 1, fanout: 1})
	members := d.Members
	for _, node := range members[:2] {
		d.Members = []*devcluster.Node{node}
		d.writeClusterFile(d.Members, d.Brokers...)
		d.bootstrapMembers()
		d.StartNodes(node)
		d.runAdminCommand(0, "grant", "54321", "job/1/") // waits until the member serves
	}
	d.Members = members
	d.writeClusterFile(members, d.Brokers...)
	for index, expected := range []string{`member "kv2" leads store`, "member kv2 holds store"} {
		node := members[index]
		d.stopNodes(node)
		requireNoError(t, os.RemoveAll(node.WitnessDirectory))
		d.StartNodes(node)
		d.waitForLog(node, "neither votes nor serves until it has recovered", 1)
		requireContains(t, d.runAdminCommand(2, "member", "force-recover"), expected)
	}
}

// kv1 is upgraded, kv2 reboots into the previous release, and kv3 is down.
func TestForcedRecoveryDuringUpgradeReusesNoVersion(t *testing.T) {
	if *previousBinary == "" {
		t.Skip("needs -previous-binary")
	}
	t.Parallel()
	d, processIDs := startDevCommand(t, *previousBinary, "--brokers", "1")
	d.waitForVoters(d.Members...)
	for index, member := range d.Members {
		d.terminateDevProcess(member, processIDs[index])
	}
	upgraded, rebooted, absent := d.Members[0], d.Members[1], d.Members[2]
	requireNoError(t, os.RemoveAll(rebooted.Argv[slices.Index(rebooted.Argv, "--witness-dir")+1]))
	upgraded.Argv[0] = testcluster.BuildBinary(t)
	d.StartNodes(upgraded, rebooted)
	d.waitForLog(rebooted, "neither votes nor serves until it has recovered", 1)
	minVersion := kv.ComputeFirstVersion(time.Now())
	d.forceRecovery()
	d.StartNodes(absent)
	if version := d.waitForVoters(d.Members...).Version; version < minVersion {
		t.Errorf("the forced store has version %d, expected at least %d", version, minVersion)
	}
}
