package operations

import (
	"archive/zip"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
	"holloway.example/rootcast/internal/member"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/node/config"
	"holloway.example/rootcast/internal/node/rosterfile"
	"holloway.example/rootcast/internal/state/statemachine"
)

// A fixture is a ZIP archive of the data directories and witnesses that a release's three members
// left after SIGKILL, and of these files.
const (
	fixtureContentsName = "expected.json" // a fixtureContents
	fixtureBackupName   = "backup"        // a backup of the final state; release 0.1.0 has none
	fixtureClusterName  = "cluster.toml"  // the cluster file, from release 0.4.0 on
	fixtureSessionName  = "session"       // the session file of the last commit, from release 0.4.0 on
	fixtureRosterName   = "roster.json"   // the broker's roster file, from release 0.9.0 on
)

// fixtureQuotaBytes is the quota of each phase's "granted/" prefix.
const fixtureQuotaBytes = 1024

// fixtureContents is what the release that wrote a fixture reported.
type fixtureContents struct {
	Status  client.Status
	Entries []listedEntry
	// Phases has one element for the state in the checkpoint, and one for the log after it.
	Phases []fixturePhase
}

// fixturePhase describes the state under Prefix that a listing does not show.
type fixturePhase struct {
	Prefix string
	Lease  client.LeaseID
	// CommitBody was applied at CommitVersion, and has a deduplication record.
	CommitBody    []byte
	CommitVersion uint64
	// BarrierSession has the unresolved round that was released with BarrierToken.
	BarrierSession client.SessionState
	BarrierToken   client.Token
	// User can write under "granted/", can read under "keys/", and owns UserLease. It is 0 for release 0.1.0.
	User      uint32
	UserLease client.LeaseID
}

type listedEntry struct {
	Key, Value []byte
	Version    uint64
}

func TestReleasedDataDirectoriesOpen(t *testing.T) {
	t.Parallel()
	for _, archive := range listFixtures(t) {
		t.Run(filepath.Base(archive), func(t *testing.T) {
			files, expected := openFixture(t, archive)
			checkStoredRounds(t, files, expected)
			testcluster.BuildBinary(t)
			startTime := time.Now()
			d := startFromFixture(t, files)
			d.checkServedRounds(expected, startTime)
			status := d.waitForEqualRoots()
			if old := expected.Status; status.StoreID != old.StoreID || status.Version != old.Version ||
				status.RootHash != old.RootHash || status.KeyCount != old.KeyCount {
				t.Fatalf("status is %+v, expected %+v", status, old)
			}
			for index, old := range expected.Status.Members {
				if member := status.Members[index]; member.Name != old.Name || member.Address != old.Address || member.IsVoter != old.IsVoter {
					t.Errorf("member %d is %+v, expected %+v", index, member, old)
				}
			}
			requireEqualEntries(t, d.listStore(d.openSession(d.Brokers[0])), expected.Entries)
			if expected.Status.FeatureLevel >= uint32(statemachine.LevelIsolation) {
				d.checkFixtureFiles(files, expected.Status)
			}
			if expected.Status.FeatureLevel >= uint32(statemachine.LevelCapacity) {
				d.checkFixtureRoster(files)
			}
			for _, phase := range expected.Phases {
				d.completeFixtureRound(phase.Prefix+"open", expected)
				d.checkFixturePhase(phase)
				d.checkFixturePolicy(phase)
			}
			// A member that could not read its own files would have copied a peer's state.
			for _, member := range d.waitForEqualRoots().Members {
				if member.Counters["recoveries"]+member.Counters["installed_checkpoints"]+member.Counters["digest_mismatches"] > 0 {
					t.Errorf("%s did not use its own data directory: %v", member.Name, member.Counters)
				}
			}
		})
	}
}

func TestReleasedBackupsRestore(t *testing.T) {
	t.Parallel()
	for _, archive := range listFixtures(t) {
		files, expected := openFixture(t, archive)
		contents, err := fs.ReadFile(files, fixtureBackupName)
		if expected.Status.FeatureLevel == 0 {
			continue // release 0.1.0
		}
		requireNoError(t, err)
		t.Run(filepath.Base(archive), func(t *testing.T) {
			d := initDeployment(t, layout{memberCount: 1, brokerCount: 1, fanout: 1})
			backupPath := filepath.Join(d.Directory, fixtureBackupName)
			d.writeFile(backupPath, string(contents))
			d.StartNodes(d.Nodes()...)
			oldVersion := expected.Status.Version
			if verified := parseLastToken(t, runRootcast(t, 0, "backup", "--verify", backupPath)); verified.Version != oldVersion {
				t.Errorf("--verify printed %s, expected version %d", verified, oldVersion)
			}
			first := parseLastToken(t, d.runAdminCommand(0, "restore", backupPath))
			if first.Version <= oldVersion || first.Version >= 1<<53 {
				t.Errorf("the first restored version is %d, expected one above %d and below 2^53", first.Version, oldVersion)
			}
			if status, old := d.waitForEqualRoots(), expected.Status; status.Version != first.Version || status.RootHash != old.RootHash {
				t.Fatalf("status is %+v, expected the version of %s and the root hash of %+v", status, first, old)
			}
			requireEqualEntries(t, d.listStore(d.openSession(d.Brokers[0])), expected.Entries)
			for _, phase := range expected.Phases {
				d.checkFixturePolicy(phase)
			}
		})
	}
}

func listFixtures(t *testing.T) []string {
	archives, err := filepath.Glob("testdata/release-*.zip")
	if err != nil || len(archives) == 0 {
		t.Fatalf("found no fixture in testdata: %v", err)
	}
	return archives
}

func openFixture(t *testing.T, archivePath string) (fs.FS, fixtureContents) {
	archive, err := zip.OpenReader(archivePath)
	requireNoError(t, err)
	t.Cleanup(func() { _ = archive.Close() })
	var expected fixtureContents
	contents, err := fs.ReadFile(archive, fixtureContentsName)
	requireNoError(t, errors.Join(err, json.Unmarshal(contents, &expected)))
	return archive, expected
}

func startFromFixture(t *testing.T, archive fs.FS) *deployment {
	replaceDirectory := func(directory, source string) error {
		files, err := fs.Sub(archive, source)
		return errors.Join(err, os.RemoveAll(directory), os.Mkdir(directory, 0o700), os.CopyFS(directory, files))
	}
	return startDevDeployment(t, devcluster.Options{BrokerCount: 1, BeforeStart: func(cluster *devcluster.Cluster) (err error) {
		for _, node := range cluster.Members {
			err = errors.Join(err, replaceDirectory(node.DataDirectory, path.Join("data", node.Name)),
				replaceDirectory(node.WitnessDirectory, path.Join("witness", node.Name)))
			// A member list of format 2 has the ports of the run that wrote it, which this test has not reserved.
			for _, peer := range cluster.Members {
				if peer != node {
					node.Argv = append(node.Argv, "--peer-address", peer.Name+"="+peer.Address)
				}
			}
		}
		return err
	}})
}

// checkFixturePolicy checks the grants, the quota and the lease of phase.User.
func (d *deployment) checkFixturePolicy(phase fixturePhase) {
	if phase.User == 0 {
		return
	}
	session := d.openUserSession(phase.User)
	_, readErr := session.Get(d.Ctx, phase.Prefix+"keys/0/000")
	_, revokeErr := session.RevokeLease(d.Ctx, phase.UserLease)
	requireNoError(d.T, errors.Join(readErr, revokeErr))
	d.WaitForAbsence(session, phase.Prefix+"granted/leased")
	for key, expected := range map[string]error{"granted/large": client.ErrQuotaExceeded, "keys/new": client.ErrPermissionDenied} {
		if _, err := session.Put(d.Ctx, phase.Prefix+key, make([]byte, fixtureQuotaBytes)); !errors.Is(err, expected) {
			d.T.Errorf("Put of %q as user %d returned %v, expected %v", phase.Prefix+key, phase.User, err, expected)
		}
	}
}

// openUserSession returns a session on the first broker that has only the grants of uid.
func (d *deployment) openUserSession(uid uint32) *client.Session {
	d.T.Helper()
	connection, err := client.DialAsUser(d.Ctx, uid, d.Brokers[0].Endpoint)
	requireNoError(d.T, err)
	d.T.Cleanup(func() { _ = connection.Close() })
	return connection.NewSession()
}

// extractFile returns the path of a copy of a file in archive.
func (d *deployment) extractFile(archive fs.FS, name string) string {
	contents, err := fs.ReadFile(archive, name)
	requireNoError(d.T, err)
	extractedPath := filepath.Join(d.T.TempDir(), name)
	d.writeFile(extractedPath, string(contents))
	return extractedPath
}

// checkFixtureRoster requires the roster file of archive to load, with the denial of addAndRemoveLearner.
func (d *deployment) checkFixtureRoster(archive fs.FS) {
	file := rosterfile.File{Path: d.extractFile(archive, fixtureRosterName)}
	requireNoError(d.T, json.Unmarshal([]byte(d.readFile(file.Path)), &file)) // sets Scope
	roster, err := file.Load()
	if err != nil || roster == nil || len(roster.Members) != len(d.Members) || len(roster.Denials) != 1 {
		d.T.Errorf("Load of the roster file returned %+v, %v; expected %d members and one denial", roster, err, len(d.Members))
	}
}

// checkFixtureFiles checks the cluster file and the session file of archive.
func (d *deployment) checkFixtureFiles(archive fs.FS, status client.Status) {
	cluster, err := config.Load(d.extractFile(archive, fixtureClusterName))
	requireNoError(d.T, err)
	for index, old := range status.Members {
		if member := cluster.Members[index]; member.Name != old.Name || member.Address != old.Address {
			d.T.Errorf("member %d of the cluster file is %+v, expected %+v", index, member, old)
		}
	}
	requireContains(d.T, testcluster.RunCommand(d.T, 0, testcluster.BuildBinary(d.T), "get", fixtureSessionName,
		"--endpoint", d.Brokers[0].Endpoint, "--session", d.extractFile(archive, fixtureSessionName)), "written")
}

// listMissingRanks returns the ranks that the stored rounds of openBarrierRound lack.
func (c fixtureContents) listMissingRanks() []uint32 {
	if c.Status.FeatureLevel >= uint32(statemachine.LevelIsolation) {
		return []uint32{1, 2} // Rank 1 timed out, which withdrew its arrival.
	}
	return []uint32{2}
}

// checkStoredRounds requires each data directory of archive to hold the rounds of openBarrierRound, with their arrivals.
func checkStoredRounds(t *testing.T, archive fs.FS, expected fixtureContents) {
	directory := t.TempDir()
	requireNoError(t, os.CopyFS(directory, archive))
	for _, old := range expected.Status.Members {
		state, err := member.ReadDataDirectory(vfs.Default, filepath.Join(directory, "data", old.Name), slog.New(slog.DiscardHandler))
		requireNoError(t, err)
		for _, phase := range expected.Phases {
			inspection, err := state.InspectPrefix(phase.Prefix, 0)
			requireNoError(t, err)
			expected.checkOpenRounds(t, old.Name, phase, inspection.Barriers)
		}
	}
}

// checkServedRounds is checkStoredRounds for the members that run since startTime.
// From LevelIsolation on, the stored arrivals expire, but not within half of their TTL.
func (d *deployment) checkServedRounds(expected fixtureContents, startTime time.Time) {
	connection := testcluster.Dial(d.T, d.Brokers[0])
	for _, phase := range expected.Phases {
		inspection, err := connection.InspectPrefix(d.Ctx, phase.Prefix)
		requireNoError(d.T, err)
		mayHaveExpired := expected.Status.FeatureLevel >= uint32(statemachine.LevelIsolation) && time.Since(startTime) >= wire.MaxArrivalSetTTL/2
		if len(inspection.Barriers) > 0 || !mayHaveExpired {
			expected.checkOpenRounds(d.T, "the running store", phase, inspection.Barriers)
		}
	}
}

func (c fixtureContents) checkOpenRounds(t *testing.T, holder string, phase fixturePhase, rounds []kv.OpenBarrier) {
	missingRanks := c.listMissingRanks()
	if len(rounds) != 1 || rounds[0].Name != phase.Prefix+"open" || rounds[0].Size != 3 || !slices.Equal(rounds[0].MissingRanks, missingRanks) {
		t.Errorf("%s has the open rounds %+v under %q, expected one of size 3 that lacks ranks %d", holder, rounds, phase.Prefix, missingRanks)
	}
}

// completeFixtureRound releases the round of openBarrierRound. From LevelFencing on,
// a stored arrival whose caller has gone completes no round, so every rank arrives again.
func (d *deployment) completeFixtureRound(name string, expected fixtureContents) {
	waitUntil(d.Ctx, d.T, func() error {
		if level := d.waitForEqualRoots().FeatureLevel; level < uint32(statemachine.LevelFencing) {
			return fmt.Errorf("the store has feature level %d", level)
		}
		return nil
	})
	for _, ranks := range slices.CompactFunc([][]uint32{{2}, expected.listMissingRanks()}, slices.Equal) {
		for _, err := range d.arriveAtFixtureRound(testcluster.NewContext(d.T, time.Second), name, ranks) {
			if !errors.Is(err, client.ErrBarrierAborted) && !errors.Is(err, context.DeadlineExceeded) {
				d.T.Fatalf("barrier %q returned %v to one of ranks %d, expected a timeout", name, err, ranks)
			}
		}
	}
	requireNoError(d.T, errors.Join(d.arriveAtFixtureRound(d.Ctx, name, []uint32{0, 1, 2})...))
}

// arriveAtFixtureRound calls the barrier concurrently for ranks, and returns their results.
func (d *deployment) arriveAtFixtureRound(ctx context.Context, name string, ranks []uint32) []error {
	var calls sync.WaitGroup
	results := make([]error, len(ranks))
	for index, rank := range ranks {
		session := d.openSession(d.Brokers[0])
		calls.Go(func() { _, results[index] = session.Barrier(ctx, name, int(rank), 3) })
	}
	calls.Wait()
	return results
}

func (d *deployment) checkFixturePhase(phase fixturePhase) {
	t, session := d.T, d.openSession(d.Brokers[0])
	requireNoError(t, session.Restore(phase.BarrierSession))
	if token, err := session.Barrier(d.Ctx, phase.Prefix+"released", 0, 1); err != nil || token != phase.BarrierToken {
		t.Errorf("a retry of the released barrier under %q returned %s, %v; expected %s", phase.Prefix, token, err, phase.BarrierToken)
	}
	if reply := d.sendCommitBody(phase.CommitBody); reply.Version != phase.CommitVersion || !slices.Equal(reply.Results, []int64{1}) {
		t.Errorf("a retry of the commit at version %d returned %+v", phase.CommitVersion, reply)
	}
	_, err := session.RevokeLease(d.Ctx, phase.Lease)
	requireNoError(t, err)
	if _, err := session.Get(d.Ctx, phase.Prefix+"leased"); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("Get of a revoked lease's key under %q returned %v, expected %v", phase.Prefix, err, client.ErrNotFound)
	}
}

// listStore returns the whole store, at Latest.
func (d *deployment) listStore(session *client.Session) (entries []listedEntry) {
	d.T.Helper()
	for _, entry := range d.ListEntries(session, "", client.Latest()) {
		entries = append(entries, listedEntry{Key: []byte(entry.Key), Value: entry.Value, Version: entry.ModifiedVersion})
	}
	return entries
}

func requireEqualEntries(t *testing.T, actual, expected []listedEntry) {
	t.Helper()
	for index, entry := range actual[:min(len(actual), len(expected))] {
		if other := expected[index]; !bytes.Equal(entry.Key, other.Key) || !bytes.Equal(entry.Value, other.Value) || entry.Version != other.Version {
			t.Fatalf("entry %d is %q = %.64q at version %d, expected %q = %.64q at version %d",
				index, entry.Key, entry.Value, entry.Version, other.Key, other.Value, other.Version)
		}
	}
	if len(actual) != len(expected) {
		t.Fatalf("the store has %d keys, expected %d", len(actual), len(expected))
	}
}

// sendCommitBody sends attempts of one encoded transaction until the state machine answers.
func (d *deployment) sendCommitBody(body []byte) (reply wire.CommitReply) {
	d.T.Helper()
	waitUntil(d.Ctx, d.T, func() error {
		return d.exchangeMessage(wire.ProtocolVersion, &wire.Commit{Timeout: testcluster.Timeout, Body: body}, &reply)
	})
	if reply.Result != kv.CodeOK {
		d.T.Fatalf("commit failed: %+v", reply)
	}
	return reply
}

// exchangeMessage sends request to the first broker without the client package, which would choose a new commit ID.
func (d *deployment) exchangeMessage(protocol uint32, request, reply wire.Message) error {
	conn, err := net.Dial("unix", d.Brokers[0].Endpoint)
	if err != nil {
		return err
	}
	defer conn.Close()
	var codec wire.Codec
	var output []byte
	for id, message := range []wire.Message{&wire.Hello{Protocol: protocol}, request} {
		frame := codec.AppendFrame(nil, uint64(id), message)
		output = wire.AppendWithLength(output, frame)
	}
	deadline, _ := d.Ctx.Deadline()
	_, err = conn.Write(output)
	err = errors.Join(err, conn.SetDeadline(deadline))
	for reader := wire.NewFrameReader(conn); err == nil; {
		var frame []byte
		if frame, err = reader.ReadFrame(); err != nil {
			break
		}
		switch messageType, _, body, _ := wire.SplitFrame(frame); messageType {
		case reply.Type():
			return codec.Parse(body, reply)
		case wire.TypeError:
			var refusal wire.Error
			return errors.Join(codec.Parse(body, &refusal), &refusal.Cause)
		}
	}
	return err
}
