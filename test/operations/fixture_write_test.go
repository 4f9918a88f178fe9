package operations

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/node/rosterfile"
)

var fixtureOutput = flag.String("write-fixture", "", "`FILE` to which TestWriteFixture archives a store of -previous-binary")

// TestWriteFixture adds a release to testdata. Never replace the archive of an earlier release.
func TestWriteFixture(t *testing.T) {
	if *fixtureOutput == "" || *previousBinary == "" {
		t.Skip("needs -write-fixture and -previous-binary")
	}
	var expected fixtureContents
	options := devcluster.Options{Binary: *previousBinary, Directory: testcluster.CreateDirectory(t), BrokerCount: 1}
	options.ExtraMemberArguments = []string{"--checkpoint-bytes", "16384"}
	d := startDevDeployment(t, options)
	expected.Phases = append(expected.Phases, d.writeFixturePhase("checkpoint/", 54321))
	d.addAndRemoveLearner()
	d.waitForCheckpoints()
	// The next checkpoints add runs to the bases that the earlier ones wrote.
	d.CommitOperations(d.openSession(d.Brokers[0]), client.DeletePrefixOperation("checkpoint/copied/"), client.DeleteOperation("checkpoint/keys/0/008"))
	d.waitForCheckpoints()
	d.stopNodes(d.Members...)

	// The default threshold leaves the second phase in the log.
	for _, node := range d.Members {
		node.Argv = slices.Concat(node.Argv[:slices.Index(node.Argv, "--checkpoint-bytes")], []string{devcluster.MetricsOffArgument})
	}
	d.StartNodes(d.Members...)
	expected.Phases = append(expected.Phases, d.writeFixturePhase("log/", 54322))
	d.addAndRemoveLearner()
	session := d.openSession(d.Brokers[0])
	d.CommitOperations(session, client.DeletePrefixOperation("checkpoint/keys/1/"), client.AppendOperation("checkpoint/chunked", []byte("tail")))
	staging := t.TempDir()
	testcluster.RunCommand(t, 0, *previousBinary, "put", fixtureSessionName, "written",
		"--endpoint", d.Brokers[0].Endpoint, "--session", filepath.Join(staging, fixtureSessionName))
	d.writeFile(filepath.Join(staging, fixtureClusterName), d.readFile(d.ClusterFile))
	rosterPath := filepath.Join(filepath.Dir(d.Brokers[0].Endpoint), d.Brokers[0].Name+rosterfile.Extension)
	d.writeFile(filepath.Join(staging, fixtureRosterName), d.readFile(rosterPath))
	expected.Entries = d.listStore(session)
	expected.Status = d.waitForEqualRoots()
	d.runPreviousAdminCommand(0, "backup", filepath.Join(staging, fixtureBackupName))
	for _, node := range d.Members {
		requireNoError(t, node.Kill())
	}
	for _, node := range d.Members {
		requireNoError(t, os.CopyFS(filepath.Join(staging, "data", node.Name), os.DirFS(node.DataDirectory)))
		requireNoError(t, os.CopyFS(filepath.Join(staging, "witness", node.Name), os.DirFS(node.WitnessDirectory)))
	}
	contents, err := json.Marshal(expected)
	requireNoError(t, errors.Join(err, os.WriteFile(filepath.Join(staging, fixtureContentsName), contents, 0o600)))
	var archive bytes.Buffer
	writer := zip.NewWriter(&archive)
	requireNoError(t, errors.Join(writer.AddFS(os.DirFS(staging)), writer.Close()))
	requireNoError(t, os.WriteFile(*fixtureOutput, archive.Bytes(), 0o644))
}

func (d *deployment) runPreviousAdminCommand(expectedStatus int, arguments ...string) string {
	d.T.Helper()
	return testcluster.RunCommand(d.T, expectedStatus, slices.Concat([]string{*previousBinary}, arguments, []string{"--cluster", d.ClusterFile})...)
}

// addAndRemoveLearner commits two membership changes and a denial. The learner never starts.
func (d *deployment) addAndRemoveLearner() {
	original := d.readFile(d.ClusterFile)
	d.writeFile(d.ClusterFile, original+fmt.Sprintf("\n[[members]]\nname = \"learner\"\naddress = %q\nlearner = true\n", d.reserveAddress()))
	d.waitForVoters(d.Members...)
	requireContains(d.T, d.runPreviousAdminCommand(retryableStatus, "member", "add", "learner", "--timeout", "3s"), "Waiting for the learner")
	d.runPreviousAdminCommand(0, "member", "remove", "learner")
	d.runPreviousAdminCommand(0, "cert", "deny", "learner")
	d.writeFile(d.ClusterFile, original)
}

// writeFixturePolicy gives phase.User its grants, its quota and a lease with one key.
func (d *deployment) writeFixturePolicy(phase *fixturePhase) {
	user := fmt.Sprint(phase.User)
	d.runPreviousAdminCommand(0, "grant", user, phase.Prefix+"granted/", "--quota", fmt.Sprint(fixtureQuotaBytes))
	d.runPreviousAdminCommand(0, "grant", user, phase.Prefix+"keys/", "--read-only")
	d.runPreviousAdminCommand(0, "grant", user, phase.Prefix+"limited/", "--rate", "1000")
	session := d.openUserSession(phase.User)
	lease, err := session.GrantLease(d.Ctx, time.Hour)
	requireNoError(d.T, err)
	lease.Close()
	phase.UserLease = lease.ID()
	d.CommitOperations(session, client.PutWithLeaseOperation(phase.Prefix+"granted/leased", nil, lease.ID()))
}

// writeFixturePhase creates every kind of replicated state under prefix.
func (d *deployment) writeFixturePhase(prefix string, uid uint32) fixturePhase {
	t, session := d.T, d.openSession(d.Brokers[0])
	phase := fixturePhase{Prefix: prefix, User: uid}
	var puts []client.Operation
	for index := range 200 {
		puts = append(puts, client.PutOperation(fmt.Sprintf("%skeys/%d/%03d", prefix, index%4, index), bytes.Repeat([]byte("v"), index)))
	}
	d.CommitOperations(session, puts...)
	d.CommitOperations(session, client.PutOperation(prefix+"chunked", []byte(strings.Repeat(prefix, 70_000/len(prefix)))),
		client.PutOperation(prefix+"binary\x00\xff", []byte{0, 0xff}))
	for range 3 {
		d.CommitOperations(session, client.AppendOperation(prefix+"appended", []byte(strings.Repeat("event\n", 200))))
	}
	d.CommitOperations(session, client.DeletePrefixOperation(prefix+"keys/2/"),
		client.DeleteRawPrefixOperation(prefix+"keys/3/01"), client.DeleteOperation(prefix+"keys/0/004"))
	_, err := session.Commit(d.Ctx, client.Txn{Conditions: []client.Condition{client.IfAbsent(prefix + "chunked")}, Operations: puts[:1]})
	if !errors.Is(err, client.ErrConditionFailed) {
		t.Fatalf("Commit returned %v, expected %v", err, client.ErrConditionFailed)
	}

	lease, err := session.GrantLease(d.Ctx, time.Hour)
	requireNoError(t, err)
	lease.Close()
	lease, err = session.ResumeLease(d.Ctx, lease.ID()) // logs a renewal
	requireNoError(t, err)
	lease.Close()
	phase.Lease = lease.ID()
	d.CommitOperations(session, client.PutWithLeaseOperation(prefix+"leased", nil, lease.ID()),
		client.PutWithTTLOperation(prefix+"unexpired", nil, time.Hour), client.PutWithTTLOperation(prefix+"expired", nil, time.Millisecond))
	d.WaitForAbsence(session, prefix+"expired")

	body := wire.CommitBody{Txn: client.Txn{Operations: []client.Operation{client.AddOperation(prefix+"counter", 1)}}}
	copy(body.ID.Client[:], prefix)
	phase.CommitBody = new(wire.Codec).Append(nil, &body)
	phase.CommitVersion = d.sendCommitBody(phase.CommitBody).Version

	requireNoError(t, session.PrepareBarrier(d.Ctx, prefix+"released", 0, 1))
	phase.BarrierSession = session.State()
	phase.BarrierToken, err = session.Barrier(d.Ctx, prefix+"released", 0, 1)
	requireNoError(t, err)
	d.writeFixtureCollections(prefix)
	d.openBarrierRound(prefix + "open")
	d.writeFixturePolicy(&phase)
	return phase
}

// writeFixtureCollections uses the operations and the kinds of round that feature level 7 added.
func (d *deployment) writeFixtureCollections(prefix string) {
	session := d.openSession(d.Brokers[0])
	d.CommitOperations(session, client.PutSequentialOperation(prefix+"queue/", []byte("first")), client.PutSequentialOperation(prefix+"queue/", []byte("second")),
		client.PutIfAbsentOperation(prefix+"chunked", nil), client.PutIfPresentOperation(prefix+"keys/0/012", []byte("replaced")))
	d.CommitOperations(session, client.MoveOperation(prefix+"queue/", prefix+"moved/", 1))
	d.CommitOperations(session, client.CopyOperation(prefix+"keys/0/", prefix+"copied/", 5))
	d.CommitOperations(session, client.DeleteRangeOperation(prefix+"keys/3/100", prefix+"keys/3/120"))
	var ranks errgroup.Group
	for rank := range 2 {
		session := d.openSession(d.Brokers[0])
		ranks.Go(func() error {
			_, fenceErr := session.Fence(d.Ctx, prefix+"fence", rank, 2, client.AddOperation(prefix+"fenced", 1))
			_, gatherErr := session.Allgather(d.Ctx, prefix+"gather", rank, 2, []byte{byte(rank)})
			return errors.Join(fenceErr, gatherErr)
		})
	}
	requireNoError(d.T, ranks.Wait())
}

// openBarrierRound leaves a round of size 3 that lacks only rank 2.
func (d *deployment) openBarrierRound(name string) {
	waiter, prober := d.openSession(d.Brokers[0]), d.openSession(d.Brokers[0])
	go func() { _, _ = waiter.Barrier(d.Ctx, name, 0, 3) }()
	waitUntil(d.Ctx, d.T, func() error {
		_, err := prober.Barrier(testcluster.NewContext(d.T, time.Second), name, 1, 3)
		if failure, ok := errors.AsType[*client.BarrierError](err); ok && slices.Equal(failure.Missing, []int{2}) {
			return nil
		}
		return fmt.Errorf("barrier %q does not lack exactly rank 2: %w", name, err)
	})
}

// waitForCheckpoints writes until each member has completed a checkpoint that began after the call.
func (d *deployment) waitForCheckpoints() {
	session, initial := d.openSession(d.Brokers[0]), d.waitForEqualRoots()
	waitUntil(d.Ctx, d.T, func() error {
		for index, member := range d.waitForEqualRoots().Members {
			if member.Counters["checkpoints"] < initial.Members[index].Counters["checkpoints"]+2 {
				d.CommitOperations(session, client.PutOperation("filler", make([]byte, 8<<10)))
				return fmt.Errorf("%s has written %d checkpoints", member.Name, member.Counters["checkpoints"])
			}
		}
		return nil
	})
}
