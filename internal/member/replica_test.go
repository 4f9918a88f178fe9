package member

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/peernet"
	"holloway.example/rootcast/internal/member/proposal"
	"holloway.example/rootcast/internal/member/storage"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/state/statemachine"
)

func TestEveryMemberCommitsGapFreeVersions(t *testing.T) {
	for _, voterCount := range []int{1, 3, 5} {
		c := newTestCluster(t, 1, voterCount, 1)
		c.startAll()
		expected := c.waitForLeader().snapshot.Version
		for _, m := range c.members {
			expected++
			if version := m.put(m.name, []byte("value")); version != expected {
				t.Errorf("write through %s has version %d, expected %d", m.name, version, expected)
			}
		}
		c.requireConvergence()
	}
}

func TestProposalsShareEntriesAndSyncs(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	leader := c.waitForLeader()
	leader.put("first", nil)
	counters := leader.replica.Counters()
	entryCount, syncCount := counters.ProposedEntries.Load(), counters.LogSyncs.Load()
	var proposals []*testProposal
	for index := range 100 {
		proposals = append(proposals, leader.propose(fmt.Sprint(index), nil))
	}
	for _, proposed := range proposals {
		_, err := proposed.waitForResult()
		c.requireNoError(err)
	}
	if entries, syncs := counters.ProposedEntries.Load()-entryCount, counters.LogSyncs.Load()-syncCount; entries != 1 || syncs != 1 {
		t.Errorf("100 batches took %d entries and %d syncs, expected 1 of each", entries, syncs)
	}
}

func TestCommitsResumeAfterLeaderDeath(t *testing.T) {
	t.Parallel()
	limits := map[bool]time.Duration{false: 400 * time.Millisecond, true: time.Second}
	for _, isSilent := range []bool{false, true} {
		var durations []time.Duration
		for seed := range uint64(40) {
			c := startTestCluster(t, seed, 3+2*int(seed%2))
			leader := c.waitForLeader()
			leader.putMany("key", 5)
			c.world.Run(c.world.DrawDuration(0, time.Second))
			leader.kill(isSilent)
			startTime := c.world.Now()
			c.listOthers(leader)[0].put("after", nil)
			durations = append(durations, c.world.Now()-startTime)
			c.requireConvergence()
		}
		slices.Sort(durations)
		t.Logf("isSilent=%t: median %v, maximum %v", isSilent, durations[len(durations)/2], slices.Max(durations))
		if slices.Max(durations) > limits[isSilent] {
			t.Errorf("isSilent=%t: failovers took %v of simulated time, expected at most %v", isSilent, durations, limits[isSilent])
		}
	}
}

func TestWritesAreRefusedWithoutMajority(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	leader := c.waitForLeader()
	leader.put("key", nil)
	for _, m := range c.listOthers(leader) {
		m.kill(false)
	}
	for range 20 {
		c.world.Run(50 * time.Millisecond)
		if _, err := leader.propose("refused", nil).waitForResult(); !errors.Is(err, kv.ErrUnavailable) {
			t.Fatalf("proposal returned %v, expected ErrUnavailable", err)
		}
	}
	status := leader.collectStatus()
	if count := len(slices.DeleteFunc(status.Members, func(m kv.MemberStatus) bool { return m.Role != kv.RoleUnreachable })); count != 2 {
		t.Errorf("status has %d unreachable members, expected 2", count)
	}
	for _, m := range c.listOthers(leader) {
		m.start()
	}
	c.requireConvergence()
	if _, item := leader.snapshot.Tree.Value([]byte("refused")); item.Version != 0 {
		t.Errorf("a refused write was applied at version %d", item.Version)
	}
}

func TestBacklogIsBounded(t *testing.T) {
	c := newTestCluster(t, 1, 1, 0)
	c.checkpointLogBytes = 0
	c.startAll()
	m, garbage := c.members[0], make([]byte, 1<<20)
	var refusals []error
	for range base.MaxBacklogBytes>>20 + 3 {
		m.replica.Propose(garbage, func(err error) { refusals = append(refusals, err) })
	}
	m.replica.Propose(make([]byte, proposal.MaxBatchBytes+1), func(err error) { refusals = append(refusals, err) })
	c.waitUntil("the oversized batch is refused", func() bool {
		return slices.ContainsFunc(refusals, func(err error) bool { return errors.Is(err, kv.ErrTooLarge) })
	})
	if count := len(slices.DeleteFunc(refusals, func(err error) bool { return !errors.Is(err, kv.ErrOverloaded) })); count < 3 {
		t.Errorf("%d batches got ErrOverloaded, expected at least 3", count)
	}
}

func TestReadIndexCoversAcknowledgedCommits(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	deposed := c.waitForLeader()
	deposed.put("key", nil)
	deposed.process.SetPaused(true)
	c.setIsolated(deposed, true)
	writer, reader := c.listOthers(deposed)[0], c.listOthers(deposed)[1]
	writer.put("key", nil)
	expected := writer.snapshot.Index
	if index, err := reader.confirm(); err != nil || index < expected {
		t.Errorf("ReadIndex returned (%d, %v), expected at least index %d", index, err, expected)
	}
	deposed.process.SetPaused(false)
	if index, err := deposed.confirm(); !errors.Is(err, kv.ErrUnavailable) {
		t.Errorf("ReadIndex on a deposed leader returned (%d, %v), expected ErrUnavailable", index, err)
	}
	if deposed.health.QuorumAge < time.Second {
		t.Errorf("QuorumAge of a deposed leader is %v, expected at least 1s", deposed.health.QuorumAge)
	}
}

func TestSoleVoterConfirmsOnlyAfterReplay(t *testing.T) {
	for seed := range uint64(10) {
		c := startTestCluster(t, seed, 1)
		m := c.members[0]
		m.put("key", nil)
		expected := m.snapshot.Index
		m.kill(false)
		m.start()
		c.waitUntil("the member serves", func() bool { return m.health.IsServing })
		if index, err := m.confirm(); err != nil || index < expected {
			t.Errorf("ReadIndex returned (%d, %v), expected at least index %d", index, err, expected)
		}
	}
}

func TestRestartOfAllMembersKeepsWrites(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	c.members[0].putMany("key", 300)
	for _, m := range c.members {
		if m.replica.Counters().Checkpoints.Load() < 2 || m.replica.disk.Store.FirstIndex() <= 2 {
			t.Errorf("%s has not truncated its log", m.name)
		}
		m.kill(true)
	}
	c.startAll()
	c.requireConvergence()
}

func TestLaggingMemberCatchesUp(t *testing.T) {
	// The first lag exceeds the in-memory log, and the second the log on disk.
	for writeCount, expectedTransfers := range map[int]uint64{100: 0, 1000: 1} {
		c := newTestCluster(t, 1, 3, 0)
		c.checkpointLogBytes = 32 << 10
		c.startAll()
		leader := c.waitForLeader()
		lagging := c.listOthers(leader)[0]
		lagging.kill(false)
		leader.putMany("key", writeCount)
		if leader.replica.supervisor.Node.Log.TailStart < 10 {
			t.Errorf("the in-memory log starts at index %d, expected a compaction", leader.replica.supervisor.Node.Log.TailStart)
		}
		lagging.start()
		leader.putMany("concurrent", 50)
		c.requireConvergence()
		if count := lagging.replica.Counters().InstalledCheckpoints.Load(); count != expectedTransfers {
			t.Errorf("a lag of %d writes took %d transfers, expected %d", writeCount, count, expectedTransfers)
		}
		lagging.kill(false)
		lagging.start()
		c.requireConvergence()
	}
}

func TestFullDiskStopsAcknowledgingAndRecovers(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	full := c.waitForLeader()
	full.putMany("before", 20)
	full.isDiskFull = true
	others := c.listOthers(full)
	others[0].putMany("during", 20)
	c.world.Run(3 * time.Second)
	if full.health.IsLeader || full.health.IsServing {
		t.Errorf("health with a full disk is %+v", full.health)
	}
	others[1].kill(false)
	if version, err := others[0].propose("unacknowledged", nil).waitForResult(); err == nil {
		t.Errorf("version %d was committed with one working disk", version)
	}
	full.isDiskFull = false
	c.requireConvergence()
}

func TestSlowDisksStillElectAndCommit(t *testing.T) {
	for _, latency := range []time.Duration{700 * time.Millisecond, 2100 * time.Millisecond} {
		c := newTestCluster(t, 1, 3, 0)
		c.world.WorkLatency = func(string) time.Duration { return latency }
		c.startAll()
		c.requireConvergence()
	}
}

func TestLeaderWithStalledDiskHandsOver(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	c.requireConvergence()
	stalled := c.waitForLeader()
	c.stallWorkers(stalled)
	c.listOthers(stalled)[0].put("key", nil)
	c.world.Run(2 * time.Second)
	if leader := c.waitForLeader(); leader == stalled {
		t.Errorf("%s still leads with a stalled disk", leader.name)
	}
}

func TestApplyLagRaisesQuorumAge(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	leader := c.waitForLeader()
	slow := c.listOthers(leader)[0]
	c.requireConvergence()
	c.stallWorkers(slow)
	leader.put("key", nil)
	c.world.Run(3 * time.Second)
	if !slow.health.HasLeader || slow.health.QuorumAge < 2*time.Second || leader.health.QuorumAge > time.Second {
		t.Errorf("health is %+v with a stalled disk, and %+v on the leader", slow.health, leader.health)
	}
}

func TestDivergedMemberStops(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	c.requireConvergence()
	diverged := c.waitForLeader()
	diverged.mayDiverge = true
	_, batch := diverged.buildPut("phantom", nil)
	diverged.replica.applier.Machine.Apply(diverged.snapshot.Index+1, statemachine.EncodeEntry(0, batch))
	c.listOthers(diverged)[0].put("key", nil)
	c.waitUntil("the diverged member stops", func() bool { return diverged.fatalErr != nil })
	requireBackupAdvice(t, diverged.fatalErr)
	c.listOthers(diverged)[0].putMany("after", 300)
	for _, m := range c.members {
		if m.health.IsServing == (m == diverged) {
			t.Errorf("%s has health %+v and error %v", m.name, m.health, m.fatalErr)
		}
	}
}

func TestBarrierExpiresOnIdleStore(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	m := c.members[0]
	m.put("key", nil)
	round, _ := m.replica.DescribeBarrier("barrier", false)
	arrive := wire.Arrive{Name: "barrier", Round: round, Size: 2, Timeout: 5 * time.Second, Ranks: []uint32{0}}
	m.replica.Propose(statemachine.AppendArrival(nil, 1000, &arrive), func(err error) { t.Error(err) })
	startTime := c.world.Now()
	c.waitUntil("the round ends", func() bool { return len(m.barriers) == 2 })
	if elapsed := c.world.Now() - startTime; elapsed < arrive.Timeout || elapsed > arrive.Timeout+time.Second {
		t.Errorf("the round ended after %v, expected %v", elapsed, arrive.Timeout)
	}
}

func TestStopHandsOverLeadership(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	leader := c.waitForLeader()
	leader.putMany("key", 50)
	isStopped := false
	leader.loop.Post(func() { leader.replica.Stop(func() { isStopped = true }) })
	c.waitUntil("Stop finishes", func() bool { return isStopped })
	if !slices.ContainsFunc(c.listOthers(leader), func(m *testMember) bool { return m.health.IsLeader }) {
		t.Error("no other member leads when Stop finishes")
	}
	leader.process.Kill(false)
	leader.start() // The same file system: Stop must have released the lock.
	c.requireConvergence()
}

func TestDirectoryMisuseIsRefused(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	m := c.members[0]
	if _, err := OpenReplica(m.loop, m.buildConfig()); !errors.Is(err, storage.ErrLocked) {
		t.Errorf("opening a directory in use returned %v, expected ErrLocked", err)
	}
	m.kill(false)
	if err := Bootstrap(m.buildConfig(), testStore, statemachine.DefaultLimits()); !errors.Is(err, storage.ErrNotEmpty) {
		t.Errorf("a second Bootstrap returned %v, expected ErrNotEmpty", err)
	}
	config := m.buildConfig()
	config.Name = "m2"
	if _, err := OpenReplica(m.loop, config); err == nil || !strings.Contains(err.Error(), `belongs to member "m1"`) {
		t.Errorf("opening another member's directory returned %v", err)
	}
}

type closeRecorder struct{ isClosed bool }

func (*closeRecorder) HandleFrame([]byte)  {}
func (r *closeRecorder) HandleClose(error) { r.isClosed = true }

func TestPeerConnectionsAreValidated(t *testing.T) {
	store := startTestCluster(t, 1, 3).firstStore // The seed determines it.
	hello := slices.Clone(new(peernet.Codec).Encode(peernet.FrameHello, &peernet.Hello{
		Protocol: peernet.ProtocolVersion, Identity: peernet.Identity{Store: store, RaftID: 3},
	}))
	revision := []byte{byte(peernet.FrameStatus), 0, 1, wire.Revision}
	member := event.Peer{Role: event.RoleMember, Name: "m3"}
	cases := map[string]struct {
		peer   event.Peer
		frames [][]byte
	}{
		"broker":                      {event.Peer{Role: event.RoleBroker, Name: "m3"}, [][]byte{hello}},
		"unknown name":                {event.Peer{Role: event.RoleMember, Name: "m9"}, [][]byte{hello, {byte(peernet.FramePing)}}},
		"unknown name without a ping": {event.Peer{Role: event.RoleMember, Name: "m9"}, [][]byte{hello, {byte(peernet.FrameStatus), 0, 0}}},
		"no hello":                    {member, [][]byte{{byte(peernet.FramePing)}}},
		"other protocol":              {member, [][]byte{{byte(peernet.FrameHello), peernet.ProtocolVersion + 1}}},
		"unknown frame":               {member, [][]byte{hello, revision, {0xff}}},
		"garbage":                     {member, [][]byte{hello, revision, {byte(peernet.FrameRaft), 0, 0, 2, 0xff, 0xff}}},
		"stray chunk":                 {member, [][]byte{hello, revision, {byte(peernet.FrameChunk), 0, 1}}},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, 1, 3)
			c.members[2].kill(false)
			loop, recorder := c.world.NewProcess(testCase.peer).NewLoop(), new(closeRecorder)
			loop.Post(func() {
				conn := loop.Dial(event.Endpoint{Name: "m1", Address: "m1", Service: event.ServicePeer}, recorder)
				for _, frame := range testCase.frames {
					conn.Send(frame)
				}
			})
			c.waitUntil("the connection is closed", func() bool { return recorder.isClosed })
			c.requireConvergence()
		})
	}
}
