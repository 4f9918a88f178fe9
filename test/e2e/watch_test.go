package e2e

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"iter"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/testcluster"
	"holloway.example/rootcast/internal/model/tree"
)

// mirror applies a watch's batches to a map. The watch is stalled between calls.
type mirror struct {
	f        *fixture
	next     func() (client.WatchBatch, error, bool)
	values   map[string]string
	snapshot client.Token
}

func (f *fixture) openMirror(batches iter.Seq2[client.WatchBatch, error]) *mirror {
	next, stop := iter.Pull2(batches)
	f.T.Cleanup(stop)
	return &mirror{f: f, next: next, values: map[string]string{}}
}

func (m *mirror) applyBatch() client.WatchBatch {
	m.f.T.Helper()
	batch, err, _ := m.next()
	requireNoError(m.f.T, err)
	if !m.snapshot.IsZero() && batch.Snapshot.Version <= m.snapshot.Version {
		m.f.T.Fatalf("batch %s follows batch %s", batch.Snapshot, m.snapshot)
	}
	if m.snapshot = batch.Snapshot; batch.IsReset {
		clear(m.values)
	}
	for _, entry := range batch.Entries {
		if m.values[entry.Key] = string(entry.Value); !entry.Found {
			delete(m.values, entry.Key)
		}
	}
	return batch
}

// requireState applies batches up to token, and compares the result with expected.
func (m *mirror) requireState(token client.Token, expected map[string]string) {
	m.f.T.Helper()
	for m.snapshot.Version < token.Version {
		m.applyBatch()
	}
	if !maps.Equal(m.values, expected) {
		m.f.T.Fatalf("the watcher has %d keys at %s, expected %d: %.300v", len(m.values), m.snapshot, len(expected), fmt.Sprint(m.values))
	}
}

func (f *fixture) putValues(session *client.Session, values map[string]string) client.Token {
	f.T.Helper()
	var txn client.Txn
	for key, value := range values {
		txn.Operations = append(txn.Operations, client.PutOperation(key, []byte(value)))
	}
	result, err := session.Commit(f.Ctx, txn)
	requireNoError(f.T, err)
	return result.Token
}

func TestWatchDeliversStateAndChanges(t *testing.T) {
	options := describeSmallTree()
	options.AnnounceDelay = "1h"
	f := startFixture(t, options)
	writer, reader := f.openSession(1), f.openSession(2)
	first := f.putValue(writer, "job/1/a", "1")
	prefix, key := f.openMirror(reader.Watch(f.Ctx, client.WatchPrefix("job/1/"))), f.openMirror(reader.Watch(f.Ctx, client.WatchKey("job/1/b")))
	prefix.requireState(first, map[string]string{"job/1/a": "1"})
	key.requireState(first, map[string]string{})

	large := strings.Repeat("large", 200_000)
	second := f.putValues(writer, map[string]string{"job/1/b": large, "job/1/bb": "", "job/10/a": "other"})
	prefix.requireState(second, map[string]string{"job/1/a": "1", "job/1/b": large, "job/1/bb": ""})
	key.requireState(second, map[string]string{"job/1/b": large})
	if reader.Token() != second {
		t.Errorf("the session has token %s, expected %s", reader.Token(), second)
	}

	lease := f.grantWithKeys(writer, client.MinLeaseTTL*5, "job/1/alive")
	prefix.requireState(writer.Token(), map[string]string{"job/1/a": "1", "job/1/b": large, "job/1/bb": "", "job/1/alive": "up"})
	lease.Close()
	if batch := prefix.applyBatch(); len(batch.Entries) != 1 || batch.Entries[0].Found {
		t.Errorf("the lease's expiry has %d entries, expected one deletion", len(batch.Entries))
	}
	third, err := writer.DeletePrefix(f.Ctx, "job/")
	requireNoError(t, err)
	prefix.requireState(third, map[string]string{})
	key.requireState(third, map[string]string{})
}

func TestWatchOfHugeCommits(t *testing.T) {
	f := startFixture(t, describeSmallTree())
	session := f.openSession(2)
	start := f.putValue(session, "other", "")
	live := f.openMirror(session.Watch(f.Ctx, client.WatchPrefix("huge/")))
	live.applyBatch()
	values := map[string]string{}
	for index := range 20_000 {
		values[fmt.Sprint("huge/", index)] = fmt.Sprint(index)
	}
	token := f.putValues(session, values)
	late := f.openMirror(session.WatchAfter(f.Ctx, client.WatchPrefix("huge/"), start))
	for _, m := range []*mirror{live, late, f.openMirror(session.Watch(f.Ctx, client.WatchPrefix("huge/")))} {
		m.applyBatch()
		m.requireState(token, values)
	}
	token, err := session.DeletePrefix(f.Ctx, "huge/")
	requireNoError(t, err)
	live.applyBatch()
	live.requireState(token, map[string]string{})
}

// etcd 15220: a watch that resumes must not lose the changes that it had not received.
func TestWatchLosesNothingAcrossFailures(t *testing.T) {
	f := startFixture(t, devcluster.Options{BrokerCount: 4, Fanout: 2, LinkDelay: "20ms+20ms"})
	writer := f.openSession(2)
	m := f.openMirror(f.openSession(3).Watch(f.Ctx, client.WatchPrefix("job/")))
	m.applyBatch()
	leader, expected := f.FindLeader(), map[string]string{}
	for round, injectFault := range []func(){
		func() { f.KillNodes(f.getBroker(3)); f.StartNodes(f.getBroker(3)) },
		func() { requireNoError(t, f.getBroker(1).Pause()) },
		func() { f.KillNodes(leader) },
		func() { f.KillNodes(f.getBroker(1)) },
	} {
		for step := range 6 {
			if step == 3 {
				injectFault()
			}
			key, previous := fmt.Sprintf("job/%d/%d", round, step), fmt.Sprintf("job/%d/%d", round-1, step)
			_, err := writer.Commit(f.Ctx, client.Txn{Operations: []client.Operation{
				client.PutOperation(key, []byte("1")), client.DeleteOperation(previous), client.PutOperation("job/last", []byte(key)),
			}})
			requireNoError(t, err)
			expected[key], expected["job/last"] = "1", key
			if delete(expected, previous); step%2 == 1 {
				m.requireState(writer.Token(), expected)
			}
		}
	}
}

// etcd 16839: no server keeps anything for a stalled watcher, which resumes even without the history.
func TestStalledWatcherResumesWithoutHistory(t *testing.T) {
	f := startFixture(t, describeSmallTree())
	writer := f.openSession(1)
	start := f.putValues(writer, map[string]string{"job/kept": "1", "job/changed": "1", "job/deleted": "1"})
	stalled := f.openMirror(f.openSession(2).Watch(f.Ctx, client.WatchPrefix("job/")))
	stalled.applyBatch()
	f.putValues(writer, map[string]string{"job/changed": "2", "job/added": "2"})
	end, err := writer.Delete(f.Ctx, "job/deleted")
	requireNoError(t, err)
	late := f.openSession(2)
	waitUntil(f.Ctx, t, func() error {
		if batch := f.openMirror(late.WatchAfter(f.Ctx, client.WatchKey("job/changed"), start)).applyBatch(); !batch.IsReset {
			return fmt.Errorf("snapshot %s is still in the history", start)
		}
		return nil
	})

	expected := map[string]string{"job/kept": "1", "job/changed": "2", "job/added": "2"}
	if batch := stalled.applyBatch(); batch.IsReset || len(batch.Entries) != 3 {
		t.Errorf("the watcher resumed with %+v, expected only the 3 differences", batch)
	}
	stalled.requireState(end, expected)
	f.openMirror(late.WatchAfter(f.Ctx, client.WatchPrefix("job/"), start)).requireState(end, expected)
}

// etcd 16028: a watcher must learn that the store has lost history.
func TestForcedRecoveryEndsWatchesAndLeases(t *testing.T) {
	f := startFixture(t, describeSmallTree())
	session := f.openSession(2)
	lease := f.grantWithKeys(session, 30*client.MinLeaseTTL, "job/alive")
	m := f.openMirror(session.Watch(f.Ctx, client.WatchPrefix("job/")))
	m.applyBatch()
	watchErr := make(chan error, 1)
	go func() {
		_, err, _ := m.next()
		watchErr <- err
	}()
	f.waitForConvergence(session.Token())
	f.KillNodes(f.Members[1:]...)
	requireNoError(t, os.RemoveAll(f.Members[1].DataDirectory))
	f.StartNodes(f.Members[1])
	waitUntil(f.Ctx, t, func() error { return tryRootcast(f.Ctx, t, "member", "force-recover", "--cluster", f.ClusterFile) })

	requireError(t, <-watchErr, client.ErrWrongStore)
	_, err, _ := f.openMirror(f.openSession(2).WatchAfter(f.Ctx, client.WatchPrefix("job/"), m.snapshot)).next()
	requireError(t, err, client.ErrWrongStore)
	<-lease.Done()
	_, err = session.ResumeLease(f.Ctx, lease.ID())
	requireError(t, err, client.ErrWrongStore)
}

// flux-core 2547: an append that is retried across a failure must appear once.
func TestFollowReadsEachAppendOnce(t *testing.T) {
	f := startFixture(t, describeSmallTree())
	writer, reader := f.openSession(1), f.openSession(2)
	records := make([][]byte, 60)
	for index := range records {
		records[index] = make([]byte, 1+index*index*7)
		_, _ = rand.Read(records[index])
	}
	leader, appendErr := f.FindLeader(), make(chan error, 1)
	go func() {
		var err error
		for _, record := range records {
			if err == nil {
				_, err = writer.Commit(f.Ctx, client.Txn{Operations: []client.Operation{client.AppendOperation("log", record)}})
			}
		}
		appendErr <- err
	}()
	expected := slices.Concat(records...)
	var followed []byte
	for entry, err := range reader.Follow(f.Ctx, "log", 0) {
		if len(followed) == len(expected) {
			requireError(t, err, client.ErrNotFound)
			break
		}
		requireNoError(t, err)
		if len(followed) == 0 {
			f.KillNodes(leader)
		}
		if followed = append(followed, entry.Value...); !bytes.HasPrefix(expected, followed) {
			t.Fatalf("the %d followed bytes differ from the appended ones", len(followed))
		}
		if len(followed) == len(expected) {
			requireNoError(t, <-appendErr)
			f.checkSuffixes(reader, expected)
			_, err = writer.Delete(f.Ctx, "log")
			requireNoError(t, err)
		}
	}
}

// flux-core 7649: following a large log must not transfer what the follower already has.
func TestFollowFetchesOnlyTheLastChunks(t *testing.T) {
	const logBytes, appendCount = 4 << 20, 5
	f := startFixture(t, describeSmallTree())
	session := f.openSession(2)
	f.putValue(session, "log", strings.Repeat("1234567", logBytes)[:logBytes])
	next, stop := iter.Pull2(session.Follow(f.Ctx, "log", logBytes))
	defer stop()
	for index := range appendCount {
		record := fmt.Append(nil, index)
		_, err := session.Commit(f.Ctx, client.Txn{Operations: []client.Operation{client.AppendOperation("log", record)}})
		requireNoError(t, err)
		if entry, err, _ := next(); err != nil || !bytes.Equal(entry.Value, record) {
			t.Fatalf("Follow returned %.64q and error %v, expected %q", entry.Value, err, record)
		}
	}
	var fetchedCount uint64
	for _, member := range f.waitForConvergence(session.Token()).Members {
		fetchedCount += member.Counters["fetched_nodes"]
	}
	// Each append needs a manifest and a chunk, and a failover may repeat them.
	if fetchedCount == 0 || fetchedCount > 4*appendCount {
		t.Errorf("the members sent %d nodes, expected 1 to %d", fetchedCount, 4*appendCount)
	}
}

func TestFollowNeverJoinsTwoValues(t *testing.T) {
	f := startFixture(t, describeSmallTree())
	session := f.openSession(2)
	replacements := map[string]func(key string, value []byte) []client.Operation{
		"put": func(key string, value []byte) []client.Operation {
			return []client.Operation{client.PutOperation(key, value)}
		},
		"delete and append": func(key string, value []byte) []client.Operation {
			return []client.Operation{client.DeleteOperation(key), client.AppendOperation(key, value)}
		},
	}
	for name, buildOperations := range replacements {
		for _, size := range []int{3, 2047, 2048, tree.ChunkBytes - 1, tree.ChunkBytes + 1, 20 * tree.ChunkBytes} {
			for _, offset := range []int{0, size / 8, size - 1} {
				for _, growth := range []int{5, 0, -1} {
					key := fmt.Sprintf("%s, size %d, offset %d, growth %d", name, size, offset, growth)
					value := make([]byte, size+6)
					_, _ = rand.Read(value)
					next, stop := iter.Pull2(session.Follow(f.Ctx, key, offset))
					requireBytes := func(expected []byte) {
						if entry, err, _ := next(); err != nil || !bytes.Equal(entry.Value, expected) {
							t.Fatalf("%s: Follow returned %.16q and error %v, expected %.16q", key, entry.Value, err, expected)
						}
					}
					f.CommitOperations(session, client.PutOperation(key, value[:size]))
					requireBytes(value[offset:size])
					f.CommitOperations(session, client.AppendOperation(key, value[size:size+1]))
					requireBytes(value[size : size+1])

					value[0]++
					f.CommitOperations(session, buildOperations(key, value[:size+1+growth])...)
					_, err, _ := next()
					requireError(t, err, client.ErrValueReplaced, key)
					requireError(t, err, client.ErrInvalidArgument)
					stop()
				}
			}
		}
	}
}

func TestFollowCommandFailsAtAPut(t *testing.T) {
	f := startFixture(t, describeSmallTree())
	session := f.openSession(1)
	f.putValue(session, "log", "first")
	command := exec.CommandContext(f.Ctx, testcluster.BuildBinary(t), "get", "log", "--follow", "--endpoint", f.getBroker(2).Endpoint)
	var diagnostics strings.Builder
	command.Stderr = &diagnostics
	output, err := command.StdoutPipe()
	requireNoError(t, err)
	requireNoError(t, command.Start())
	buffer := make([]byte, len("first"))
	_, err = io.ReadFull(output, buffer)
	requireNoError(t, err)

	f.putValue(session, "log", "second value")
	if count, _ := output.Read(buffer); count > 0 {
		t.Fatalf("get --follow printed %q after the put, expected nothing", buffer[:count])
	}
	if err := command.Wait(); command.ProcessState.ExitCode() != 2 {
		t.Errorf("get --follow ended with %v, expected exit status 2", err)
	}
	requireContains(t, diagnostics.String(), "was replaced")
}

func (f *fixture) checkSuffixes(session *client.Session, value []byte) {
	f.T.Helper()
	for _, offset := range []int{0, 1, 32 << 10, len(value) - 1, len(value)} {
		if entry, err := session.GetFrom(f.Ctx, "log", offset); err != nil || !bytes.Equal(entry.Value, value[offset:]) {
			f.T.Errorf("GetFrom(%d) returned %d bytes and error %v, expected the last %d", offset, len(entry.Value), err, len(value)-offset)
		}
	}
	_, err := session.GetFrom(f.Ctx, "log", len(value)+1)
	requireError(f.T, err, client.ErrInvalidArgument, "offset")
}

func TestWatchCommands(t *testing.T) {
	f := startFixture(t, describeSmallTree())
	endpoint := "--endpoint=" + f.getBroker(2).Endpoint
	requireOutput := func(expected string, arguments ...string) {
		t.Helper()
		if output := runRootcast(t, 0, append(arguments, endpoint)...); output != expected {
			t.Errorf("%q printed %q, expected %q", arguments, output, expected)
		}
	}
	first := runRootcast(t, 0, "put", "job/a", "x\ny", "log", "abc", endpoint)
	requireOutput(first+"\treset\n"+first+"\tput\tjob/a\t\"x\\ny\"", "watch", "--prefix", "job/", "--count=1")
	requireOutput(`{"token":"`+first+`","is_reset":true,"entries":[]}`, "watch", "absent", "--count=1", "--json")
	second := runRootcast(t, 0, "delete", "job/a", endpoint)
	requireContains(t, runRootcast(t, 0, "watch", "job/a", "--after", first, "--count=1", endpoint), second+"\t")
	runRootcast(t, 75, "watch", "job/a", "--after", second, "--timeout=1s", endpoint)
	requireContains(t, runRootcast(t, 2, "watch", "job/a", "--after=0000000000000001.1", endpoint), "wrong store")
	requireContains(t, runRootcast(t, 2, "watch", endpoint), "either a key or --prefix")

	requireOutput("bc", "get", "log", "--offset=1")
	requireContains(t, runRootcast(t, 2, "get", "log", "--offset=4", "--follow", endpoint), "offset 4 is outside the 3 bytes")
	requireContains(t, runRootcast(t, 1, "get", "absent", "--offset=1", "--follow", endpoint), "not found")
	requireContains(t, runRootcast(t, 75, "get", "log", "--follow", "--timeout="+refusalTimeout.String(), endpoint), "abc")
}

func tryRootcast(ctx context.Context, t *testing.T, arguments ...string) error {
	t.Helper()
	if output, err := exec.CommandContext(ctx, testcluster.BuildBinary(t), arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%q: %w: %s", arguments, err, output)
	}
	return nil
}

func TestTimeoutOfIdleStreamIsNoFailureOfTheBroker(t *testing.T) {
	f := startFixture(t, describeSmallTree())
	f.putValue(f.openSession(1), "log", "abc")
	for _, arguments := range [][]string{{"watch", "log"}, {"get", "log", "--follow"}} {
		argv := slices.Concat([]string{"rootcast"}, arguments, []string{"--timeout=3s"})
		// On a busy machine, the broker's last reply can miss the timeout.
		waitUntil(f.Ctx, t, func() error {
			idle := f.startProgram(1, argv...)
			if idle.requireExit(75); !strings.Contains(idle.getOutput(), "the broker reported no further change") {
				return fmt.Errorf("%q printed %q", arguments, idle.getOutput())
			}
			return nil
		})

		stream := f.startProgram(1, argv...)
		stream.waitForOutput("abc")
		f.runWithPausedBroker(func() { stream.requireExit(75, "no reply from endpoint") })
	}
}
