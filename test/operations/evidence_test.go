package operations

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/client/adminclient"
	"holloway.example/rootcast/internal/node/config"
	"holloway.example/rootcast/internal/node/rosterfile"
	"holloway.example/rootcast/scheduler"
)

// powerOffMembers kills the members, and deletes their witnesses.
func (d *deployment) powerOffMembers() {
	d.KillNodes(d.Members...)
	for _, member := range d.Members {
		requireNoError(d.T, os.RemoveAll(member.WitnessDirectory))
	}
}

// bootMembersFromCopies replaces each data directory by the copy that copyDataDirectories made.
func (d *deployment) bootMembersFromCopies() {
	d.powerOffMembers()
	for _, member := range d.Members {
		requireNoError(d.T, errors.Join(os.RemoveAll(member.DataDirectory), os.Rename(member.DataDirectory+".copy", member.DataDirectory)))
	}
	d.StartNodes(d.Members...)
}

// copyDataDirectories leaves the members powered off.
func (d *deployment) copyDataDirectories() {
	d.powerOffMembers()
	for _, member := range d.Members {
		requireNoError(d.T, os.CopyFS(member.DataDirectory+".copy", os.DirFS(member.DataDirectory)))
	}
}

// bootstrapMembersAgain gives the new store a generation above minGeneration, and leaves the cluster file as it is.
func (d *deployment) bootstrapMembersAgain(minGeneration uint64) {
	original := d.readFile(d.ClusterFile)
	d.powerOffMembers()
	for _, member := range d.Members {
		requireNoError(d.T, os.RemoveAll(member.DataDirectory))
	}
	requireNoError(d.T, config.SetStoreGeneration(d.ClusterFile, minGeneration))
	d.bootstrapMembers()
	d.writeFile(d.ClusterFile, original)
	d.StartNodes(d.Members...)
	d.waitForLog(d.Brokers[0], "reason=store_changed", 1)
}

func TestBrokerStopsRevertedStoreUntilForcedRecovery(t *testing.T) {
	d := startDeployment(t, layout{memberCount: 3, brokerCount: 2, fanout: 2})
	witness, restarted := d.Brokers[0], d.Brokers[1]
	d.runClientCommand(witness, 0, "put", "key", "old")
	d.copyDataDirectories()
	d.StartNodes(d.Members...)
	lostToken := d.runClientCommand(witness, 0, "put", "key", "lost")
	d.runClientCommand(witness, 0, "get", "key", "--token", lostToken)

	// The store passes the lost version before the only broker that has seen it reconnects.
	requireNoError(t, witness.Pause())
	d.KillNodes(restarted)
	d.bootMembersFromCopies()
	d.StartNodes(restarted)
	for range 3 {
		d.runClientCommand(restarted, 0, "put", "other", "value")
	}
	requireNoError(t, witness.Resume())
	for _, member := range d.Members {
		d.waitForLog(member, "force-recover", 1)
	}
	d.forceRecovery()
	requireContains(t, d.runClientCommand(witness, 0, "get", "key", "--latest"), "old")
	requireContains(t, d.runClientCommand(witness, 2, "get", "key", "--token", lostToken), "wrong store")
}

func TestStoreBeforeBootstrapGetsNoRequestAfterRestarts(t *testing.T) {
	d := startDeployment(t, layout{memberCount: 3, brokerCount: 1, fanout: 1})
	d.runClientCommand(d.Brokers[0], 0, "put", "key", "value")
	d.copyDataDirectories()
	d.bootstrapMembersAgain(0)
	d.runAdminCommand(0, "grants")
	d.stopNodes(d.Brokers...)
	d.bootMembersFromCopies()
	d.StartNodes(d.Brokers...)
	d.waitForLog(d.Brokers[0], "was replaced by one of generation", 1)
	requireContains(t, d.runAdminCommand(75, "grants", "--timeout", "3s"), "was replaced by one of generation")
}

func TestRestoreOutranksBootstrapThatOnlyBrokersKnow(t *testing.T) {
	d := startDeployment(t, layout{memberCount: 3, brokerCount: 1, fanout: 1})
	path, future := filepath.Join(t.TempDir(), "backup"), uint64(time.Now().Add(24*time.Hour).UnixMilli())
	d.runAdminCommand(0, "backup", path)
	d.bootstrapMembersAgain(future)
	d.restartMembersEmpty()
	// A restore waits only briefly for the brokers, which a busy machine delays.
	waitUntil(d.Ctx, t, func() error {
		if output := d.runClientCommand(d.Brokers[0], 75, "status", "--json"); !strings.Contains(output, "recovering") {
			return errors.New("the broker has reached no empty member")
		}
		return nil
	})
	d.runAdminCommand(0, "restore", path)
	if generation := d.readStoreGeneration(); generation <= future+1 {
		t.Errorf("the restored store has generation %d, expected one above the bootstrap's %d", generation, future+1)
	}
}

func TestSchedulerAndBackupLearnRosterOfRestoredStore(t *testing.T) {
	d := startDeployment(t, layout{memberCount: 3, brokerCount: 1, fanout: 1})
	d.runAdminCommand(0, "cert", "issue", "scheduler", "--scheduler-prefix", "job/")
	frozen, path := d.freezeClusterFile(), filepath.Join(t.TempDir(), "backup")
	d.runAdminCommand(0, "backup", path)
	d.restartMembersEmpty()
	d.runAdminCommand(0, "restore", path)
	jobs, err := scheduler.NewClient(frozen, d.getCredentialsPath("scheduler"))
	requireNoError(t, err)
	_, err = jobs.EndJob(d.Ctx, "job/1/")
	requireNoError(t, err)
	runRootcast(t, 0, "backup", path+".second", "--cluster", frozen, "--credentials", d.getCredentialsPath("admin"))
	for _, name := range []string{"scheduler", "admin"} {
		saved := d.readFile(strings.TrimSuffix(d.getCredentialsPath(name), ".pem") + rosterfile.Extension)
		requireContains(t, saved, fmt.Sprint(`"generation":`, d.readStoreGeneration()), d.Members[2].Address)
	}
}

func TestWaitingMemberChangeEndsWithItsStore(t *testing.T) {
	d := startDeployment(t, layout{memberCount: 3, brokerCount: 1, fanout: 1})
	path := filepath.Join(t.TempDir(), "backup")
	d.runAdminCommand(0, "backup", path)
	admin, err := adminclient.Load(d.ClusterFile, d.getCredentialsPath("admin"))
	requireNoError(t, err)
	ctx, cancel := context.WithCancel(d.Ctx)
	defer cancel()
	isRestored := false
	_, err = admin.AddMember(ctx, config.Member{Name: "kv4", Address: d.reserveAddress(), IsLearner: true}, func(string) {
		if !isRestored {
			isRestored = true
			d.restartMembersEmpty()
			d.runAdminCommand(0, "restore", path)
			time.AfterFunc(30*time.Second, cancel)
		}
	})
	if err == nil || !strings.Contains(err.Error(), "the command began in store") {
		t.Errorf("AddMember returned %v, expected a refusal by the restored store", err)
	}
}

func TestRestoreWaitsForEveryLoopOfRelay(t *testing.T) {
	const loopCount = 8
	d := initDeployment(t, layout{memberCount: 3, brokerCount: 2, fanout: 1})
	relay, path := d.Brokers[0], filepath.Join(t.TempDir(), "backup")
	relay.Argv = append(relay.Argv, fmt.Sprint("--loops=", loopCount), "--link-delay", "1ms+400ms")
	d.bootstrapMembers()
	d.StartNodes(append([]*devcluster.Node{relay}, d.Members...)...)
	d.waitForLog(relay, "broker is serving", loopCount)
	d.writeClusterFile(d.Members, relay) // The restore would wait for a leaf, which hides an early answer of the relay.
	d.runAdminCommand(0, "backup", path)
	d.restartMembersEmpty()
	output := d.runAdminCommand(0, "restore", path)
	if count := strings.Count(d.readLog(relay), "reason=store_changed"); count < loopCount && !strings.Contains(output, "have not reported") {
		t.Errorf("the restore returned when %d of %d loops had adopted its store", count, loopCount)
	}
}

func TestWaitingMemberChangeEndsWithRemovalOfItsMember(t *testing.T) {
	d := startDeployment(t, layout{memberCount: 3, brokerCount: 1, fanout: 1})
	admin, err := adminclient.Load(d.ClusterFile, d.getCredentialsPath("admin"))
	requireNoError(t, err)
	for _, isReplacement := range []bool{false, true} {
		ctx, cancel := context.WithCancel(d.Ctx)
		defer cancel()
		added, isRemoved := config.Member{Name: "kv4", Address: d.reserveAddress()}, false
		removeMember := func(condition string) {
			if isRemoved {
				cancel()
			} else if isRemoved = strings.Contains(condition, "to start and catch up"); isRemoved {
				d.runAdminCommand(0, "member", "remove", added.Name)
			}
		}
		if isReplacement {
			_, err = admin.ReplaceMember(ctx, "kv1", added, removeMember)
		} else {
			_, err = admin.AddMember(ctx, added, removeMember)
		}
		if err == nil || !strings.Contains(err.Error(), "was removed while this command waited") {
			t.Errorf("with isReplacement %t, the change returned %v, expected a refusal", isReplacement, err)
		}
	}
}
