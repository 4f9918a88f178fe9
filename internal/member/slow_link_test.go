package member

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holloway.example/rootcast/internal/member/base"
	"holloway.example/rootcast/internal/member/peernet"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/event/simulated"
	"holloway.example/rootcast/internal/state/statemachine"
)

const (
	// A throttled connection carries 100 kB/s.
	throttledPartBytes, throttledByteTime = 10_000, 10 * time.Microsecond
	largeValueBytes                       = 1 << 20
)

// inputThrottle delays the frames of each connection that a member accepts from source.
type inputThrottle struct {
	source *testMember
	// isStalled stops large frames.
	isStalled bool
	// slowdown, unless zero, divides the rate.
	slowdown int
	conns    []*throttledConn
}

// Dial makes the frames that a throttle holds count as unwritten, as full socket buffers would.
func (l interceptedLoop) Dial(endpoint event.Endpoint, handler event.Handler) event.Conn {
	conn := l.Loop.Dial(endpoint, handler)
	for _, target := range l.member.cluster.members {
		if target.name == endpoint.Name && target.throttle != nil && target.throttle.source == l.member {
			return backpressureConn{conn, target.throttle}
		}
	}
	return conn
}

type backpressureConn struct {
	event.Conn
	throttle *inputThrottle
}

func (c backpressureConn) QueuedBytes() (byteCount int) {
	for _, conn := range c.throttle.conns {
		for _, frame := range conn.frames {
			byteCount += len(frame)
		}
	}
	return byteCount
}

func (m *testMember) acceptPeer(conn event.Conn, remote event.Peer) event.Handler {
	if m.throttle == nil || remote.Name != m.throttle.source.name {
		return &mtuHandler{Handler: m.replica.AcceptPeer(conn, remote), member: m, source: remote.Name}
	}
	throttled := &throttledConn{Conn: conn, member: m, throttle: m.throttle}
	throttled.handler = m.replica.AcceptPeer(throttled, remote)
	m.throttle.conns = append(m.throttle.conns, throttled)
	return throttled
}

type throttledConn struct {
	event.Conn
	member   *testMember
	throttle *inputThrottle
	handler  event.Handler
	frames   [][]byte
}

func (c *throttledConn) Close() {
	c.frames = nil
	c.Conn.Close()
}

func (c *throttledConn) HandleClose(err error) { c.handler.HandleClose(err) }

func (c *throttledConn) HandleFrame(frame []byte) {
	if c.frames = append(c.frames, slices.Clone(frame)); len(c.frames) == 1 {
		c.schedulePart(len(frame))
	}
}

// schedulePart delivers the next part of the first frame, which lacks missingBytes.
func (c *throttledConn) schedulePart(missingBytes int) {
	m, partBytes := c.member, min(missingBytes, throttledPartBytes)
	deliverPart := func() {
		switch {
		case len(c.frames) == 0:
		case partBytes == missingBytes:
			frame := c.frames[0]
			if c.frames = c.frames[1:]; len(c.frames) > 0 {
				c.schedulePart(len(c.frames[0]))
			}
			c.handler.HandleFrame(frame)
		case !c.throttle.isStalled:
			c.handler.(event.PartialFrameHandler).HandlePartialFrame(partBytes, missingBytes-partBytes)
			c.schedulePart(missingBytes - partBytes)
		}
	}
	m.cluster.world.Schedule(time.Duration(partBytes*max(c.throttle.slowdown, 1))*throttledByteTime, func() { m.loop.Post(deliverPart) })
}

// startWithSlowLink starts three members, and throttles the link from the leader to slow.
func startWithSlowLink(t *testing.T) (c *testCluster, leader, slow, fast *testMember) {
	c = newTestCluster(t, 1, 3, 0)
	c.checkpointLogBytes = 4 * largeValueBytes
	c.startAll()
	leader = c.waitForLeader()
	c.waitUntil("the feature level has risen", func() bool { return leader.snapshot.Level == statemachine.NewestLevel })
	c.requireConvergence()
	slow, fast = c.listOthers(leader)[0], c.listOthers(leader)[1]
	slow.kill(false)
	slow.throttle = &inputThrottle{source: leader}
	slow.start()
	c.requireConvergence()
	return c, leader, slow, fast
}

func TestSlowLinkDeliversLargeAppends(t *testing.T) {
	for _, hasFastFollower := range []bool{false, true} {
		c, leader, slow, fast := startWithSlowLink(t)
		node := leader.replica.supervisor.Node
		term := node.HardState.GetTerm()
		if !hasFastFollower {
			fast.kill(false)
		}
		leader.put("first", make([]byte, largeValueBytes))
		version := leader.put("second", make([]byte, largeValueBytes))
		c.waitUntil("the slow follower has both commits", func() bool { return slow.snapshot.Version >= version })
		if node.HardState.GetTerm() != term {
			t.Errorf("hasFastFollower=%t: the term is %d, expected %d", hasFastFollower, node.HardState.GetTerm(), term)
		}
	}
}

func TestSlowLinkDeliversCheckpoint(t *testing.T) { checkSlowCheckpoint(t, false, 1) }

func TestSlowLinkDeliversCheckpointToEmptyMember(t *testing.T) { checkSlowCheckpoint(t, true, 1) }

func TestSlowLinkDeliversChunkThatOutlastsItsTimeout(t *testing.T) { checkSlowCheckpoint(t, true, 4) }

func checkSlowCheckpoint(t *testing.T, isDiskEmpty bool, slowdown int) {
	c, leader, slow, _ := startWithSlowLink(t)
	slow.throttle.slowdown = slowdown
	slow.kill(false)
	if isDiskEmpty {
		slow.disk = vfs.NewCrashableMem()
	}
	for index := range 40 {
		leader.put(fmt.Sprint("key/", index%2), make([]byte, largeValueBytes))
		c.world.Run(time.Second)
	}
	slow.start()
	c.world.Run(time.Duration(slowdown-1) * 20 * time.Second)
	c.waitUntil("the end of the transfer", func() bool { return slow.replica.Counters().InstalledCheckpoints.Load() > 0 })
}

// checkSmallCommitsPass commits a large value through m, which takes throttle's link, beside a small commit each second.
func checkSmallCommitsPass(t *testing.T, m *testMember, throttle *inputThrottle) {
	t.Helper()
	c, connCount := m.cluster, len(throttle.conns)
	large, startTime := m.propose("large", make([]byte, 2*largeValueBytes)), c.world.Now()
	for range 15 {
		c.world.Run(time.Second)
		smallTime := c.world.Now()
		if m.put("small", nil); c.world.Now()-smallTime > 500*time.Millisecond {
			t.Errorf("a small commit took %s, expected at most 500ms", c.world.Now()-smallTime)
		}
	}
	_, err := large.waitForResult()
	c.requireNoError(err)
	if duration, limit := c.world.Now()-startTime, 2*largeValueBytes*throttledByteTime*5/4; duration > limit {
		t.Errorf("the large commit took %s, expected at most %s", duration, limit)
	}
	if dialCount := len(throttle.conns) - connCount; dialCount != 0 {
		t.Errorf("the slow link was dialed %d times, expected 0", dialCount)
	}
}

func TestSmallCommitsPassLargeCommitOnSlowLinkFromLeader(t *testing.T) {
	_, leader, slow, fast := startWithSlowLink(t)
	fast.kill(false)
	checkSmallCommitsPass(t, leader, slow.throttle)
}

// startWithSlowForwards starts three members, and throttles the link from follower to the leader.
func startWithSlowForwards(t *testing.T) (c *testCluster, leader, follower *testMember) {
	c, leader = startStagingCluster(t)
	follower = c.listOthers(leader)[0]
	follower.kill(false)
	leader.throttle = &inputThrottle{source: follower}
	follower.start()
	c.requireConvergence()
	follower.put("first", nil)
	return c, leader, follower
}

func TestSmallCommitsPassLargeCommitOnSlowLinkToLeader(t *testing.T) {
	_, leader, follower := startWithSlowForwards(t)
	checkSmallCommitsPass(t, follower, leader.throttle)
}

func TestFollowerRefusesSmallCommitsBeyondRateOfLink(t *testing.T) {
	c, _, follower := startWithSlowForwards(t)
	var proposals []*testProposal
	for range 200 { // At twice the link's rate.
		proposals = append(proposals, follower.propose("key", make([]byte, 20_000)))
		c.world.Run(100 * time.Millisecond)
	}
	c.world.Run(4 * time.Second)
	for index, proposed := range proposals {
		if _, err := proposed.getResult(); err != nil && kv.CodeOf(err) != kv.CodeOverloaded {
			t.Fatalf("commit %d has error %v 4 s after the load, expected success or an overload", index, err)
		}
	}
}

func TestForwardIsAbandonedOnceNoBytesArrive(t *testing.T) {
	for name, injectFault := range map[string]func(leader, follower *testMember){
		"to the leader":   func(leader, follower *testMember) { follower.dropBulkOutput(leader) },
		"from the leader": func(leader, follower *testMember) { leader.dropBulkOutput(follower) },
	} {
		c, leader := startStagingCluster(t)
		follower := c.listOthers(leader)[0]
		injectFault(leader, follower)
		startTime := c.world.Now()
		_, err := follower.propose("key", make([]byte, largeValueBytes)).waitForResult()
		if duration := c.world.Now() - startTime; err == nil || duration > 2*time.Second {
			t.Errorf("without bytes %s, the commit returned %v after %s, expected a failure within 2s", name, err, duration)
		}
	}
}

// startWithLimitedMachines limits the output of the leader and that of the followers.
func startWithLimitedMachines(t *testing.T, leaderBytesPerSecond, followerBytesPerSecond float64) (c *testCluster, leader *testMember) {
	c = newTestCluster(t, 1, 3, 0)
	c.checkpointLogBytes, c.world.Machines = 0, map[string]*simulated.Machine{}
	for _, m := range c.members {
		c.world.Machines[m.name] = &simulated.Machine{BytesPerSecond: followerBytesPerSecond}
	}
	c.startAll()
	c.world.Run(10 * time.Second)
	leader = c.waitForLeader()
	c.world.Machines[leader.name].BytesPerSecond = leaderBytesPerSecond
	return c, leader
}

func TestLeaderWithSlowLinkHandsOverDuringLargeCommit(t *testing.T) {
	for _, bytesPerSecond := range []float64{60e3, 800e3} {
		c, leader := startWithLimitedMachines(t, bytesPerSecond, 1e9)
		startTime := c.world.Now()
		c.listOthers(leader)[0].put("key", make([]byte, 8*largeValueBytes))
		if duration := c.world.Now() - startTime; duration > 8*time.Second || leader.health.IsLeader {
			t.Errorf("at %.0f bytes/s, the commit took %s and IsLeader is %t, expected at most 8s and false", bytesPerSecond, duration, leader.health.IsLeader)
		}
	}
}

func TestLeaderStaysIfAllLinksAreEquallySlow(t *testing.T) {
	t.Parallel()
	for _, bytesPerSecond := range []float64{400e3, 800e3, 4e6} {
		c, leader := startWithLimitedMachines(t, bytesPerSecond, bytesPerSecond)
		large := leader.propose("key", make([]byte, 4*int(bytesPerSecond)))
		for range 100 {
			leader.put("small", nil)
			c.world.Run(50 * time.Millisecond)
		}
		if _, err := large.waitForResult(); err != nil || leader.health.LossCount != large.lossCount {
			t.Errorf("at %.0f bytes/s, the commit returned %v, expected success in the same term", bytesPerSecond, err)
		}
	}
}

func TestSlowLeaderStartsNoHandoverToVoterWithHungDisk(t *testing.T) {
	t.Parallel()
	for index := range 2 {
		c, leader := startWithLimitedMachines(t, 800e3, 1e9)
		hung, healthy := c.listOthers(leader)[index], c.listOthers(leader)[1-index]
		hung.hangDisk()
		c.world.Machines[healthy.name].BytesPerSecond = 800e3
		if _, err := leader.propose("key", make([]byte, 8*largeValueBytes)).waitForResult(); err != nil {
			t.Errorf("beside the hung disk of %s, the commit failed: %v", hung.name, err)
		}
	}
}

// The window of the fast link is in flight when that slows down.
func TestLeaderWhoseLinkSlowsDownAbruptlyIsReplaced(t *testing.T) {
	for _, bytesPerSecond := range []float64{60e3, 800e3} {
		c, leader := startWithLimitedMachines(t, 1e9, 1e9)
		leader.put("first", make([]byte, 4*largeValueBytes))
		c.world.Machines[leader.name].BytesPerSecond = bytesPerSecond
		leader.propose("second", make([]byte, 8*largeValueBytes))
		c.world.Run(9 * time.Second)
		if leader.health.IsLeader {
			t.Errorf("the leader still leads after 9 s at %.0f bytes/s", bytesPerSecond)
		}
		c.listOthers(leader)[0].requireCommit(time.Second)
	}
}

func TestSlowLinkIsClosedOnceNoBytesArrive(t *testing.T) {
	c, leader, slow, _ := startWithSlowLink(t)
	leader.put("key", make([]byte, largeValueBytes))
	c.world.Run(6 * time.Second)
	if (backpressureConn{throttle: slow.throttle}).QueuedBytes() < throttledPartBytes {
		t.Fatal("the transfer has ended, expected it to be in progress")
	}
	slow.throttle.isStalled = true
	previousCount := len(slow.throttle.conns)
	c.world.Run(2 * time.Second)
	dialCount := 0
	for _, conn := range slow.throttle.conns[previousCount:] {
		if conn.handler.(*peernet.Inbound).Hello.Channel == peernet.ChannelBulk {
			dialCount++
		}
	}
	if dialCount != 1 {
		t.Errorf("the leader dialed %d bulk links in 2 s without progress, expected 1", dialCount)
	}
}

func TestLeaderCountsOpenSlowLinkAsFailed(t *testing.T) {
	c, leader, slow, fast := startWithSlowLink(t)
	leader.put("key", make([]byte, 2*largeValueBytes))
	c.world.Run(6 * time.Second)
	leader.dropBulkOutput(fast)
	fast.requireCommit(7 * time.Second)
	if byteCount := (backpressureConn{throttle: slow.throttle}).QueuedBytes(); byteCount > throttledPartBytes {
		t.Errorf("the former leader's link still holds %d bytes, expected its appends to be discarded", byteCount)
	}
}

// The last fragment often shows a low rate, and either follower often lags.
func TestLeaderStaysIfAllLinksStallAlike(t *testing.T) {
	t.Parallel()
	const bytesPerSecond = 300e3
	c, _ := startWithLimitedMachines(t, bytesPerSecond, bytesPerSecond)
	var stallLinks func()
	stallLinks = func() {
		for _, machine := range c.world.Machines {
			machine.StallOutput(220*time.Millisecond, c.world.Now())
		}
		c.world.Schedule(1030*time.Millisecond, stallLinks)
	}
	stallLinks()
	for range 8 {
		c.waitForLeader().put("key", make([]byte, 1_200_000))
		c.world.Run(6 * time.Second)
	}
	// A stall behind the first window can still delay the heartbeats for an election timeout.
	for _, m := range c.members {
		counters := m.replica.Counters()
		if count := counters.SlowLeaderHandovers.Load() + counters.LeaderChanges[base.ReasonNoQuorum]; count > 0 {
			t.Errorf("%s gave up leadership %d times, expected 0", m.name, count)
		}
	}
}

func TestLargeCommitOutlastsAbandonedHandover(t *testing.T) {
	c, leader := startWithLimitedMachines(t, 4e6, 4e6)
	stopped, node := c.listOthers(leader)[0], leader.replica.supervisor.Node
	stoppedID := stopped.replica.supervisor.Node.RaftID
	stopped.kill(false)
	large := leader.propose("key", make([]byte, 4*largeValueBytes))
	c.world.Run(200 * time.Millisecond)
	leader.loop.Post(func() { node.HandOverTo(stoppedID) })
	_, err := large.waitForResult()
	c.requireNoError(err)
}
