package operations

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/harness/testcluster"
)

func TestBackupUnderLoadAndRestore(t *testing.T) {
	d := startDeployment(t, chainLayout)
	session := d.openSession(d.Brokers[1])
	for index := range 6 { // Several chunks of a backup, and several steps of a restore.
		d.CommitOperations(session, client.PutOperation(fmt.Sprint("data/", index), bytes.Repeat([]byte{byte(index)}, 400<<10)))
	}
	d.runAdminCommand(0, "grant", "4321", "job/granted/", "--rate", "700")
	lease, err := session.GrantLease(d.Ctx, time.Hour)
	requireNoError(t, err)
	lease.Close()
	loadStart := d.CommitOperations(session, client.PutWithLeaseOperation("leased", nil, lease.ID()))
	expected := d.listStore(session)
	d.openBarrierRound("job/1/1/start")
	background := d.startLoad(d.Brokers...)
	path := filepath.Join(t.TempDir(), "backup")
	roundCount := uint64(background.roundCount.Load())
	saved := parseLastToken(t, d.runAdminCommand(0, "backup", path))
	if saved.Store != loadStart.Store || saved.Version < loadStart.Version+roundCount {
		t.Fatalf("the backup has token %s, but %d commits after %s were acknowledged before it", saved, roundCount, loadStart)
	}
	background.waitForProgress()
	background.stop()
	// Each commit after loadStart incremented the counter.
	expected = append(expected, listedEntry{[]byte(background.key), strconv.AppendUint(nil, saved.Version-loadStart.Version, 10), saved.Version})
	d.runAdminCommand(0, "revoke", "4321", "job/granted/")
	d.checkBackupFile(path, saved)
	lostLease, err := session.GrantLease(d.Ctx, time.Hour)
	requireNoError(t, err)
	lostLease.Close()
	requireContains(t, d.runAdminCommand(2, "restore", path), "nothing was restored", "is not empty", saved.Store.String())

	nextBatch, stopWatch := iter.Pull2(session.Watch(d.Ctx, client.WatchKey("data/0")))
	defer stopWatch()
	_, err, _ = nextBatch()
	requireNoError(t, err)
	d.restartMembersEmpty()
	d.checkRefusedRestores(path)
	first := parseLastToken(t, d.runAdminCommand(0, "restore", path))
	d.requireRestoredStore(first, saved, session.Token(), expected)
	_, watchErr, _ := nextBatch()
	_, readErr := session.Get(d.Ctx, "data/0")
	_, writeErr := session.Put(d.Ctx, "data/0", nil)
	for _, err := range []error{watchErr, readErr, writeErr} {
		if !errors.Is(err, client.ErrWrongStore) {
			t.Errorf("a session of the old store got %v, expected %v", err, client.ErrWrongStore)
		}
	}

	// The open round of size 3 would refuse this arrival. The lease still owns its key.
	session = d.openSession(d.Brokers[1])
	_, err = session.Barrier(d.Ctx, "job/1/1/start", 0, 1)
	requireNoError(t, err)
	newLease, err := session.GrantLease(d.Ctx, time.Hour)
	requireNoError(t, err)
	newLease.Close()
	if newLease.ID() <= lostLease.ID() {
		t.Errorf("the restored store granted lease %d, expected an ID above %d of the replaced store", newLease.ID(), lostLease.ID())
	}
	_, err = session.RevokeLease(d.Ctx, lease.ID())
	requireNoError(t, err)
	d.WaitForAbsence(session, "leased")
	changed := d.listStore(session)
	d.KillNodes(d.Members...)
	d.StartNodes(d.Members[1:]...)
	requireEqualEntries(t, d.listStore(session), changed)

	t.Run("into another cluster", func(t *testing.T) {
		other := initDeployment(t, layout{memberCount: 1, brokerCount: 1, fanout: 1})
		other.StartNodes(other.Nodes()...)
		second := parseLastToken(t, other.runAdminCommand(0, "restore", path))
		if second.Store == first.Store {
			t.Fatalf("two restores created the same store %s", first.Store)
		}
		other.requireRestoredStore(second, saved, session.Token(), expected)
		// A sole member is the leader, and sends the backup itself.
		if token := parseLastToken(t, other.runAdminCommand(0, "backup", path+".second")); token != second {
			t.Errorf("the backup of the restored store has token %s, expected %s", token, second)
		}
	})
}

func parseLastToken(t *testing.T, output string) client.Token {
	t.Helper()
	token, err := client.ParseToken(output[strings.LastIndex(output, "\n")+1:])
	requireNoError(t, err)
	return token
}

func (d *deployment) checkBackupFile(path string, saved client.Token) {
	t := d.T
	before, err := os.Stat(path)
	requireNoError(t, err)
	requireContains(t, d.runAdminCommand(2, "backup", path), "already exists")
	brokerCredentials := d.getCredentialsPath(d.Brokers[0].Name)
	requireContains(t, d.runAdminCommand(2, "backup", path+".denied", "--credentials", brokerCredentials), `expected "admin"`)
	after, err := os.Stat(path)
	requireNoError(t, err)
	if files, _ := os.ReadDir(filepath.Dir(path)); len(files) != 1 || !os.SameFile(before, after) || after.Mode() != 0o600 {
		t.Errorf("the directory has %v, and the backup has mode %s; expected only the first backup, with mode 0600", files, after.Mode())
	}
	if verified := parseLastToken(t, runRootcast(t, 0, "backup", "--verify", path)); verified != saved {
		t.Errorf("--verify printed %s, expected %s", verified, saved)
	}
}

func (d *deployment) restartMembersEmpty() {
	for _, node := range d.Members {
		requireNoError(d.T, errors.Join(node.Kill(), os.RemoveAll(node.DataDirectory)))
	}
	d.StartNodes(d.Members...)
}

// checkRefusedRestores needs running members with absent data directories, and leaves them so.
func (d *deployment) checkRefusedRestores(path string) {
	t := d.T
	contents, err := os.ReadFile(path)
	requireNoError(t, err)
	changed := slices.Clone(contents)
	changed[len(changed)-100] ^= 1
	for fragment, invalid := range map[string][]byte{"truncated": contents[:len(contents)-1], "checksum": changed, "not a Rootcast backup": nil} {
		invalidPath := filepath.Join(t.TempDir(), "invalid")
		requireNoError(t, os.WriteFile(invalidPath, invalid, 0o600))
		requireContains(t, runRootcast(t, 2, "backup", "--verify", invalidPath), fragment)
		requireContains(t, d.runAdminCommand(2, "restore", invalidPath), fragment)
	}
	memberCredentials := d.getCredentialsPath(d.Members[0].Name)
	requireContains(t, d.runAdminCommand(2, "restore", path, "--credentials", memberCredentials), `expected "admin"`)

	occupied := d.Members[len(d.Members)-1].DataDirectory
	requireNoError(t, os.MkdirAll(filepath.Join(occupied, "notes"), 0o700))
	requireContains(t, d.runAdminCommand(2, "restore", path), "is not empty", `"notes"`)
	requireNoError(t, os.RemoveAll(occupied))
	for _, node := range d.Members {
		if _, err := os.Stat(node.DataDirectory); !errors.Is(err, os.ErrNotExist) {
			t.Fatalf("a refused restore created %q: %v", node.DataDirectory, err)
		}
	}
}

// requireRestoredStore checks that the brokers, which were not restarted, serve the backup's snapshot under a new store ID.
// replaced is a late token of the previous store, whose versions, and so lease IDs, must not be reused.
func (d *deployment) requireRestoredStore(restored, saved, replaced client.Token, expected []listedEntry) {
	t := d.T
	if restored.Store == saved.Store || restored.Version <= replaced.Version {
		t.Fatalf("a restore of %s printed %s, expected another store, and a higher version than %s", saved, restored, replaced)
	}
	for _, broker := range d.Brokers {
		connection := testcluster.Dial(t, broker)
		waitUntil(d.Ctx, t, func() error { return connection.NewSession().WaitForVersion(d.Ctx, restored) })
		requireEqualEntries(t, d.listStore(connection.NewSession()), expected)
	}
	requireContains(t, d.runAdminCommand(0, "grants"), "4321", "job/granted/", "700/s")
	if status := d.waitForEqualRoots(); status.StoreID != restored.Store.String() || status.Version != restored.Version {
		t.Fatalf("status is %+v, expected token %s", status, restored)
	}
}

// The restored store's only running member has no witness, so its lineage alone can stop the machine with the old disk.
func TestRestoreRecordsStoresCreatedAfterItsBackup(t *testing.T) {
	d := startDeployment(t, layout{memberCount: 3, brokerCount: 1, fanout: 1})
	stale, reporter, absent := d.Members[0], d.Members[1], d.Members[2]
	path := filepath.Join(t.TempDir(), "backup")
	d.runAdminCommand(0, "backup", path)
	for _, origin := range []string{".bootstrap", ".restore", ".force"} {
		if origin == ".force" {
			d.rebootWithoutQuorum(reporter, absent)
			d.forceRecovery()
		}
		d.KillNodes(stale)
		requireNoError(t, os.Rename(stale.DataDirectory, stale.DataDirectory+origin))
		d.restartMembersEmpty()
		d.runAdminCommand(0, "restore", path)
	}
	d.runClientCommand(d.Brokers[0], 0, "put", "key", "value")
	d.waitForEqualRoots()
	d.rebootWithoutQuorum(reporter, absent)
	for index, origin := range []string{".restore", ".force"} {
		d.KillNodes(stale)
		requireNoError(t, errors.Join(os.RemoveAll(stale.DataDirectory), os.Rename(stale.DataDirectory+origin, stale.DataDirectory)))
		d.StartNodes(stale)
		d.waitForLog(stale, "the member's store was replaced", index+1)
	}
}
