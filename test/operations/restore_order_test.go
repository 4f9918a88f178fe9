package operations

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
	"holloway.example/rootcast/internal/node/config"
)

// rebootWithoutQuorum leaves a store of three voters without a leader.
func (d *deployment) rebootWithoutQuorum(rebooted, absent *devcluster.Node) {
	d.KillNodes(absent, rebooted)
	requireNoError(d.T, os.RemoveAll(rebooted.WitnessDirectory))
	d.StartNodes(rebooted)
}

// forceRecovery repeats the command, which is refused until the members have started.
func (d *deployment) forceRecovery(flags ...string) {
	arguments := append([]string{"member", "force-recover", "--cluster", d.ClusterFile}, flags...)
	waitUntil(d.Ctx, d.T, func() error {
		return exec.CommandContext(d.Ctx, testcluster.BuildBinary(d.T), arguments...).Run()
	})
}

func TestForceRecoverWaitsForMemberThatHasJustStarted(t *testing.T) {
	d := startDeployment(t, layout{memberCount: 1, brokerCount: 1, fanout: 1})
	member := d.Members[0]
	d.KillNodes(member)
	requireNoError(t, os.RemoveAll(member.WitnessDirectory))
	d.StartNodes(member)
	d.waitForLog(member, "neither votes nor serves until it has recovered", 1)
	requireContains(t, d.runAdminCommand(0, "member", "force-recover"), "continues its log")
}

// The replaced store is not the backup's. The restore uses a copy of the cluster file from before that store, after every node has rebooted.
func TestRestoreWithOldClusterFileOutranksReplacedStore(t *testing.T) {
	d := startDeployment(t, layout{memberCount: 3, brokerCount: 1, fanout: 1})
	stale, reporter, absent := d.Members[0], d.Members[1], d.Members[2]
	path := filepath.Join(t.TempDir(), "backup")
	d.runAdminCommand(0, "backup", path)
	d.waitForEqualRoots()
	d.rebootWithoutQuorum(reporter, absent)
	d.forceRecovery()
	forcedGeneration := d.readStoreGeneration()

	d.KillNodes(d.Members...)
	d.KillNodes(d.Brokers...)
	oldDirectory := filepath.Join(d.Directory, "detached")
	requireNoError(t, os.Rename(stale.DataDirectory, oldDirectory))
	for _, member := range d.Members {
		requireNoError(t, os.RemoveAll(member.WitnessDirectory))
	}
	d.writeClusterFile(d.Members, d.Brokers...)
	d.StartNodes(d.Brokers...)
	d.restartMembersEmpty()
	requireContains(t, d.runAdminCommand(0, "restore", path), "store_generation = ")
	if generation := d.readStoreGeneration(); forcedGeneration == 0 || generation <= forcedGeneration {
		t.Fatalf("the restored store has generation %d, expected one above the forced store's %d", generation, forcedGeneration)
	}
	token := d.runClientCommand(d.Brokers[0], 0, "put", "key", "value")
	d.waitForEqualRoots()

	d.KillNodes(stale)
	requireNoError(t, errors.Join(os.RemoveAll(stale.DataDirectory), os.Rename(oldDirectory, stale.DataDirectory)))
	d.StartNodes(stale)
	d.waitForLog(stale, "the member's store was replaced", 1)
	d.waitForLog(stale, "the discarded log stays in quarantine", 1)
	d.waitForVoters(d.Members...)
	d.runClientCommand(d.Brokers[0], 0, "get", "key", "--token", token)
}

// A store_generation that only the bootstrap sees has the effect of a clock that is a day ahead.
func TestRestoreOutranksStoreOfItsBackup(t *testing.T) {
	for name, isOffline := range map[string]bool{"online": false, "offline": true} {
		t.Run(name, func(t *testing.T) {
			d := initDeployment(t, layout{memberCount: 3, brokerCount: 1, fanout: 1})
			original, firstGeneration := d.readFile(d.ClusterFile), uint64(time.Now().Add(24*time.Hour).UnixMilli())
			requireNoError(t, config.SetStoreGeneration(d.ClusterFile, firstGeneration))
			d.bootstrapMembers()
			d.writeFile(d.ClusterFile, original)
			d.StartNodes(d.Members...)
			d.StartNodes(d.Brokers...)
			d.waitForBrokers(d.Brokers...)
			d.waitForEqualRoots()
			path := filepath.Join(t.TempDir(), "backup")
			if isOffline {
				d.KillNodes(d.Members[0])
				runRootcast(t, 0, "backup", path, "--data-dir", d.Members[0].DataDirectory)
			} else {
				d.runAdminCommand(0, "backup", path)
			}
			d.restartMembersEmpty()
			d.runAdminCommand(0, "restore", path)
			if generation := d.readStoreGeneration(); generation <= firstGeneration {
				t.Fatalf("the restored store has generation %d, expected one above %d", generation, firstGeneration)
			}
			d.runClientCommand(d.Brokers[0], 0, "put", "key", "value")
		})
	}
}

func (d *deployment) readStoreGeneration() uint64 {
	cluster, err := config.Load(d.ClusterFile)
	requireNoError(d.T, err)
	return cluster.StoreGeneration
}

func TestRestoreRefusesUntilOmittedMembersAreStopped(t *testing.T) {
	d := startDeployment(t, layout{memberCount: 3, brokerCount: 1, fanout: 1})
	kept := d.Members[0]
	path := filepath.Join(t.TempDir(), "backup")
	d.runAdminCommand(0, "backup", path)
	d.KillNodes(d.Members...)
	requireNoError(t, os.RemoveAll(kept.DataDirectory))
	d.writeClusterFile(d.Members[:1], d.Brokers...)
	d.StartNodes(kept)
	requireContains(t, d.runAdminCommand(2, "restore", path), "kv2 at "+d.Members[1].Address, "--stopped kv2,kv3")
	copiedFile := filepath.Join(t.TempDir(), "cluster.toml")
	d.writeFile(copiedFile, d.readFile(d.ClusterFile))
	requireContains(t, runRootcast(t, 2, "restore", path, "--cluster", copiedFile, "--credentials", d.getCredentialsPath("admin")), "--stopped kv2,kv3")
	requireContains(t, d.runAdminCommand(2, "restore", path, "--stopped", "kv2"), "--stopped kv2,kv3")
	requireContains(t, d.runAdminCommand(2, "restore", path, "--stopped", "kv2,kv3,kv9"), `no member "kv9"`)
	requireContains(t, d.runAdminCommand(2, "restore", path, "--stopped", "kv2,kv3,admin"), `no member "admin"`)
	d.runAdminCommand(2, "restore", path+".missing", "--stopped", "kv2,kv3")
	requireContains(t, d.runAdminCommand(0, "restore", path, "--stopped", "kv2,kv3"), "Denied the certificates of kv2, kv3", "1 brokers have not reported")
	cluster, err := config.Load(d.ClusterFile)
	requireNoError(t, err)
	if !cluster.HasDenial("kv2") || !cluster.HasDenial("kv3") || cluster.HasDenial("kv1") {
		t.Error("the cluster file does not deny exactly kv2 and kv3")
	}
	d.reloadNodes(d.Brokers...)
	d.waitForBrokers(d.Brokers...)
	d.runClientCommand(d.Brokers[0], 0, "put", "key", "value")
}

func TestStoppedFlagDeniesListedMemberAgainButNotBesideLeader(t *testing.T) {
	d := startDeployment(t, layout{memberCount: 3, brokerCount: 1, fanout: 1})
	original := d.readFile(d.ClusterFile)
	requireContains(t, d.runAdminCommand(2, "member", "force-recover", "--stopped", "kv3"), "needs no recovery")
	if text := d.readFile(d.ClusterFile); text != original {
		t.Fatalf("the refused command changed the cluster file to %q", text)
	}
	d.KillNodes(d.Members...)
	for _, expected := range []string{"min_generation = 1", "min_generation = 2"} {
		requireContains(t, d.runAdminCommand(2, "member", "force-recover", "--stopped", "kv3"), "issued new credentials for kv3")
		requireContains(t, d.readFile(d.ClusterFile), expected)
	}
}

// restoreWithCopyOfClusterFile leaves neither the generation nor the denials in d.ClusterFile.
func (d *deployment) restoreWithCopyOfClusterFile(backupPath, stoppedNames string) {
	original := d.readFile(d.ClusterFile)
	d.runAdminCommand(0, "restore", backupPath, "--stopped", stoppedNames)
	d.writeFile(d.ClusterFile, original)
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
	d.restoreWithCopyOfClusterFile(path, "kv1,kv2,kv3")

	d.KillNodes(reused)
	requireNoError(t, os.RemoveAll(reused.DataDirectory))
	d.writeClusterFile(d.Members[:4], d.Brokers...)
	d.StartNodes(reused)
	d.runAdminCommand(0, "member", "add", reused.Name, "--timeout", "1m")
	d.waitForMembership(d.Members[:4]...)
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
	d.restoreWithCopyOfClusterFile(path, "kv1,kv2")
	d.stopNodes(reused)
	restoredFile := d.readFile(d.ClusterFile)

	d.writeClusterFile(d.Members)
	for _, member := range d.Members[:2] {
		requireNoError(t, os.RemoveAll(member.WitnessDirectory))
		d.StartNodes(member)
	}
	d.forceRecovery()
	d.writeFile(d.ClusterFile, restoredFile)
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
	oldStore := parseLastToken(t, oldToken).Store.String()
	d.waitForLog(d.Members[2], "the member's store was replaced", 1)
	requireContains(t, d.runAdminCommand(2, "member", "force-recover"), "holds store "+oldStore, "--store STORE")
	d.forceRecovery("--store", oldStore)
	for _, broker := range d.Brokers {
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
