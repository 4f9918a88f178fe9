package member

import (
	"bytes"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holloway.example/rootcast/internal/member/backup"
	"holloway.example/rootcast/internal/model/admin"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
)

const restoredStore kv.StoreID = 0xbac

// streamRecorder is the administrator's end of a backup or a restore.
type streamRecorder struct {
	closeRecorder
	cluster        *testCluster
	loop           event.Loop
	conn           event.Conn
	data           []byte
	dataFrameCount int
	reply          wire.Error
}

func (s *streamRecorder) HandleFrame(frame []byte) {
	if frame[0] == admin.FrameData {
		s.data, s.dataFrameCount = append(s.data, frame[1:]...), s.dataFrameCount+1
	} else if frame[0] != admin.FrameRosterStamp {
		s.cluster.requireNoError(new(wire.Codec).Parse(frame, &s.reply))
	}
}

func openAdminStream(m *testMember, request admin.Request) *streamRecorder {
	return connectAdmin(m).sendRequest(request)
}

func connectAdmin(m *testMember) *streamRecorder {
	s := &streamRecorder{cluster: m.cluster, reply: *wire.NewError(errNoResult)}
	s.loop = m.cluster.world.NewProcess(event.Peer{Role: event.RoleAdmin, Name: m.cluster.adminName}).NewLoop()
	s.loop.Post(func() {
		s.conn = s.loop.Dial(event.Endpoint{Name: m.name, Address: m.name, Service: event.ServiceAdmin}, s)
	})
	return s
}

func (s *streamRecorder) sendRequest(request admin.Request) *streamRecorder {
	frame, err := admin.NewRequestFrame(request)
	s.cluster.requireNoError(err)
	s.sendFrame(frame)
	return s
}

func (s *streamRecorder) sendFrame(message wire.Layout) {
	s.loop.Post(func() { s.conn.Send(new(wire.Codec).Append(nil, message)) })
}

func (s *streamRecorder) waitForReply() error {
	s.cluster.t.Helper()
	s.cluster.waitUntil("the call ends", func() bool { return s.isClosed })
	if s.reply.Cause.Code == kv.CodeOK {
		return nil
	}
	return &s.reply.Cause
}

func (m *testMember) downloadBackup() (*backup.Reader, error) {
	stream := openAdminStream(m, admin.BackupRequest{})
	if err := stream.waitForReply(); err != nil {
		return nil, err
	}
	return backup.NewReader(bytes.NewReader(stream.data))
}

func TestBackupOfLaggingFollowerCoversAcknowledgedCommits(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	leader := c.waitForLeader()
	follower := c.listOthers(leader)[0]
	leader.putMany("early", 50)
	if _, err := leader.downloadBackup(); !kv.IsRetryable(err) {
		t.Errorf("a backup from the leader without AllowLeader returned %v, expected a retryable error", err)
	}
	c.world.WorkLatency = func(name string) time.Duration {
		if name == follower.name {
			return 100 * time.Millisecond
		}
		return time.Millisecond
	}
	version := leader.put("late", nil)
	if follower.snapshot.Version >= version {
		t.Fatalf("the follower does not lag behind version %d", version)
	}
	reader, err := follower.downloadBackup()
	c.requireNoError(err)
	if err := reader.Verify(); err != nil || reader.Description.Token.Version < version {
		t.Fatalf("the backup is %+v, %v; expected version %d", reader.Description, err, version)
	}
	c.setIsolated(follower, true)
	if _, err := follower.downloadBackup(); !kv.IsRetryable(err) {
		t.Errorf("a backup from an isolated follower returned %v, expected a retryable error", err)
	}
}

// prepareRestore backs up a new cluster, and restarts its members with empty disks.
func prepareRestore(t *testing.T) (c *testCluster, records [][]byte) {
	c = startTestCluster(t, 1, 3)
	leader := c.waitForLeader()
	leader.putMany("key", 50)
	reader, err := c.listOthers(leader)[0].downloadBackup()
	c.requireNoError(err)
	c.requireNoError(reader.VisitRecords(func(record []byte) error {
		records = append(records, bytes.Clone(record))
		return nil
	}))
	for _, m := range c.members {
		m.kill(false)
	}
	for _, m := range c.members {
		m.disk = vfs.NewCrashableMem()
		m.start()
	}
	return c, records
}

// uploadRecords returns once the member has verified records, or has ended the call.
func (m *testMember) uploadRecords(records [][]byte) *streamRecorder {
	m.cluster.world.Run(time.Second)
	s := openAdminStream(m, admin.RestoreRequest{Store: restoredStore, Generation: 1, Members: map[string]bool{"m1": true, "m2": true, "m3": true}})
	s.sendFrame(&admin.RestoreStep{Action: admin.RestoreImport, Records: records})
	s.sendFrame(&admin.RestoreStep{Action: admin.RestoreVerify})
	m.cluster.waitUntil("the records are verified", func() bool { return s.dataFrameCount == 3 || s.isClosed })
	return s
}

func TestMemberThatMissesTheCommitOfARestoreRecovers(t *testing.T) {
	c, records := prepareRestore(t)
	var streams []*streamRecorder
	for _, m := range c.members {
		streams = append(streams, m.uploadRecords(records))
	}
	c.members[2].cutPower()
	for _, stream := range streams[:2] {
		stream.sendFrame(&admin.RestoreStep{Action: admin.RestoreCommit})
		c.requireNoError(stream.waitForReply())
	}
	c.members[2].start()
	c.requireConvergence()
	for _, m := range c.members {
		if m.snapshot.Store != restoredStore {
			t.Errorf("%s has store %s, expected %s", m.name, m.snapshot.Store, restoredStore)
		}
	}
}

func TestAbandonedRestoreReleasesTheMember(t *testing.T) {
	c, records := prepareRestore(t)
	m := c.members[0]
	if err := m.uploadRecords(records[:len(records)-1]).waitForReply(); !errors.Is(err, kv.ErrInvalidArgument) {
		t.Errorf("a restore that lacks a leaf returned %v, expected %v", err, kv.ErrInvalidArgument)
	}
	otherVoters := admin.RestoreRequest{Store: restoredStore, Generation: 1, Members: map[string]bool{"m1": true, "m2": false, "m3": false}}
	if err := openAdminStream(m, otherVoters).waitForReply(); !errors.Is(err, kv.ErrInvalidArgument) {
		t.Errorf("a restore with other voters returned %v, expected %v", err, kv.ErrInvalidArgument)
	}
	stalled := m.uploadRecords(records)
	if err := m.uploadRecords(records).waitForReply(); !kv.IsRetryable(err) {
		t.Errorf("a concurrent restore returned %v, expected a retryable error", err)
	}
	c.world.Run(admin.StallTimeout)
	if err := stalled.waitForReply(); err == nil || !strings.Contains(err.Error(), "no progress") {
		t.Errorf("a stalled restore returned %v, expected a timeout", err)
	}
	if m.uploadRecords(records).isClosed {
		t.Fatal("the member refused a restore after the earlier ones had ended")
	}
	isStopped := false
	m.loop.Post(func() { m.replica.Stop(func() { isStopped = true }) })
	c.waitUntil("the member stops during a restore", func() bool { return isStopped })
	if names, _ := m.disk.List("/data"); len(names) > 0 {
		t.Errorf("the data directory has %q, expected no files", names)
	}
}

func TestRestoreRefusesOtherSpares(t *testing.T) {
	c, _ := prepareRestore(t)
	request := admin.RestoreRequest{
		Store: restoredStore, Generation: 1, Members: map[string]bool{"m1": true, "m2": true, "m3": true}, Spares: map[string]bool{"m1": false, "m2": false, "m3": true},
	}
	requireRefusal(t, openAdminStream(c.members[0], request).waitForReply(), "name:spare")
}
