package operations

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"holloway.example/rootcast/internal/devcluster"
	"holloway.example/rootcast/internal/testcluster"
)

// rebootWithoutQuorum leaves a store of three voters without a leader.
func (d *deployment) rebootWithoutQuorum(rebooted, absent *devcluster.Node) {
	d.KillNodes(absent, rebooted)
	requireNoError(d.T, os.RemoveAll(rebooted.WitnessDirectory))
	d.StartNodes(rebooted)
}

// forceRecovery repeats the command, which members refuse while an election may still succeed.
func (d *deployment) forceRecovery() {
	waitUntil(d.Ctx, d.T, func() error {
		return exec.CommandContext(d.Ctx, testcluster.BuildBinary(d.T), "member", "force-recover", "--cluster", d.ClusterFile).Run()
	})
}

// The replaced store is not the backup's, and all records of it but one are lost.
func TestRestoreFindsReplacedStore(t *testing.T) {
	for _, record := range []string{"store log", "witness directory", "moved data directory", "broker"} {
		t.Run(record, func(t *testing.T) {
			d := startDeployment(t, layout{memberCount: 3, brokerCount: 1, fanout: 1})
			stale, reporter, absent := d.Members[0], d.Members[1], d.Members[2]
			path := filepath.Join(t.TempDir(), "backup")
			d.runAdminCommand(0, "backup", path)
			d.waitForEqualRoots()
			d.rebootWithoutQuorum(reporter, absent)
			d.forceRecovery()
			d.waitForBrokers(d.Brokers...)

			d.KillNodes(d.Members...)
			oldDirectory := filepath.Join(d.Directory, "detached")
			if record == "moved data directory" {
				oldDirectory = stale.DataDirectory + ".1"
			}
			requireNoError(t, os.Rename(stale.DataDirectory, oldDirectory))
			if record != "store log" {
				requireNoError(t, os.Remove(filepath.Join(d.Directory, "credentials", "stores.log")))
			}
			if record != "broker" {
				d.KillNodes(d.Brokers...)
				d.StartNodes(d.Brokers...)
			}
			for _, member := range d.Members {
				if record != "witness directory" {
					requireNoError(t, os.RemoveAll(member.WitnessDirectory))
				}
			}
			d.restartMembersEmpty()
			d.waitForRecoveringMember()
			d.runAdminCommand(0, "restore", path)
			d.runClientCommand(d.Brokers[0], 0, "put", "key", "value")
			d.waitForEqualRoots()

			// Without its witness, only the lineage of reporter can stop another member.
			d.rebootWithoutQuorum(reporter, absent)
			d.KillNodes(stale)
			requireNoError(t, errors.Join(os.RemoveAll(stale.DataDirectory), os.Rename(oldDirectory, stale.DataDirectory)))
			d.StartNodes(stale)
			d.waitForLog(stale, "the member's store was replaced", 1)
		})
	}
}

// waitForRecoveringMember waits until the first broker has connected to a member that reports that role.
func (d *deployment) waitForRecoveringMember() {
	waitUntil(d.Ctx, d.T, func() error {
		output, _ := exec.CommandContext(d.Ctx, testcluster.BuildBinary(d.T), "status", "--endpoint", d.Brokers[0].Endpoint).CombinedOutput()
		if !strings.Contains(string(output), "recovering") {
			return fmt.Errorf("status printed %q, expected a recovering member", output)
		}
		return nil
	})
}

func TestMachineOfRunningTrialRestoreCanBeAdded(t *testing.T) {
	d := startDeployment(t, layout{memberCount: 3, brokerCount: 1, fanout: 1})
	path := filepath.Join(t.TempDir(), "backup")
	d.runAdminCommand(0, "backup", path)
	reused, leftover := d.describeMember("kv4"), d.describeMember("kv5")
	d.writeClusterFile(d.Members[3:])
	d.runAdminCommand(0, "cert", "issue", reused.Name)
	d.runAdminCommand(0, "cert", "issue", leftover.Name)
	d.StartNodes(reused, leftover)
	d.runAdminCommand(0, "restore", path)

	d.KillNodes(reused)
	requireNoError(t, os.RemoveAll(reused.DataDirectory))
	d.writeClusterFile(d.Members[:4], d.Brokers...)
	d.StartNodes(reused)
	d.runAdminCommand(0, "member", "add", reused.Name, "--timeout", "1m")
	d.waitForMembership(d.Members[:4]...)
}

func TestMemberIsAddedBesideUnresponsiveDirectory(t *testing.T) {
	d := startDeployment(t, layout{memberCount: 1, brokerCount: 1, fanout: 1})
	added := d.describeMember("kv2")
	d.writeClusterFile(d.Members, d.Brokers...)
	d.runAdminCommand(0, "cert", "issue", added.Name)
	requireNoError(t, os.Mkdir(added.DataDirectory+".1", 0o700))
	requireNoError(t, syscall.Mkfifo(added.DataDirectory+".1/MANIFEST", 0o600)) // Its read blocks.
	d.StartNodes(added)
	defer d.KillNodes(added)
	d.waitForLog(added, "not a member yet", 1)
	d.runAdminCommand(0, "member", "add", added.Name, "--timeout", "2m")
	logBeforeJoin, _, _ := strings.Cut(d.readLog(added), "the member has recovered")
	requireContains(t, logBeforeJoin, "does not respond", added.DataDirectory+".1")
}

func TestForcedRecoveryDoesNotReplaceLaterStore(t *testing.T) {
	d := startDeployment(t, layout{memberCount: 3, brokerCount: 1, fanout: 1})
	reused := d.Members[2]
	path := filepath.Join(t.TempDir(), "backup")
	d.runAdminCommand(0, "backup", path)
	d.waitForEqualRoots()
	d.KillNodes(d.Brokers...)
	d.KillNodes(d.Members...)
	requireNoError(t, os.RemoveAll(reused.DataDirectory))
	d.writeClusterFile(d.Members[2:])
	d.StartNodes(reused)
	d.runAdminCommand(0, "restore", path)
	d.stopNodes(reused)

	d.writeClusterFile(d.Members)
	for _, member := range d.Members[:2] {
		requireNoError(t, os.RemoveAll(member.WitnessDirectory))
		d.StartNodes(member)
	}
	d.forceRecovery()
	d.writeClusterFile(d.Members[2:], d.Brokers...)
	d.StartNodes(reused)
	d.waitForLog(reused, "peer belongs to another store", 1)
	d.StartNodes(d.Brokers...)
	d.waitForBrokers(d.Brokers...)
	d.runClientCommand(d.Brokers[0], 0, "put", "key", "value")
}

func TestUndoRestore(t *testing.T) {
	d := startDeployment(t, chainLayout)
	path := filepath.Join(t.TempDir(), "backup")
	d.runAdminCommand(0, "backup", path)
	oldToken := d.runClientCommand(d.Brokers[1], 0, "put", "key", "after the backup")
	d.waitForEqualRoots()
	d.stopNodes(d.Members...)
	for _, member := range d.Members {
		requireNoError(t, os.Rename(member.DataDirectory, member.DataDirectory+".1"))
	}
	d.StartNodes(d.Members...)
	d.runAdminCommand(0, "restore", path)
	restoredToken := d.runClientCommand(d.Brokers[1], 0, "put", "key", "after the restore")

	d.stopNodes(d.Members...)
	for _, member := range d.Members {
		requireNoError(t, errors.Join(os.RemoveAll(member.DataDirectory), os.Rename(member.DataDirectory+".1", member.DataDirectory)))
	}
	d.StartNodes(d.Members...)
	d.forceRecovery()
	for _, broker := range d.Brokers {
		d.stopNodes(broker)
		d.StartNodes(broker)
		if value := d.runClientCommand(broker, 0, "get", "key"); value != "after the backup" {
			t.Errorf("%s returned %q, expected the last value before the restore", broker.Name, value)
		}
	}
	d.runClientCommand(d.Brokers[1], 0, "put", "key", "after the recovery")
	d.waitForEqualRoots()
	for _, token := range []string{oldToken, restoredToken} {
		requireContains(t, d.runClientCommand(d.Brokers[1], 2, "get", "key", "--token", token), parseLastToken(t, token).Store.String())
	}
}
