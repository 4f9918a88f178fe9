package member

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"holloway.example/rootcast/internal/event"
	"holloway.example/rootcast/internal/statemachine"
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
	conns     []*throttledConn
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
		return m.replica.AcceptPeer(conn, remote)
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
	m.cluster.world.Schedule(time.Duration(partBytes)*throttledByteTime, func() { m.loop.Post(deliverPart) })
}

// startWithSlowLink starts three members, and throttles the link from the leader to slow.
func startWithSlowLink(t *testing.T) (c *testCluster, leader, slow, fast *testMember) {
	c = newTestCluster(t, 1, 3, 0)
	c.checkpointLogBytes = 4 * largeValueBytes
	c.startAll()
	leader = c.waitForLeader()
	c.waitUntil("the feature level has risen", func() bool { return leader.snapshot.Level >= statemachine.LevelIsolation })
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

func TestSlowLinkDeliversCheckpoint(t *testing.T) { checkSlowCheckpoint(t, false) }

func TestSlowLinkDeliversCheckpointToEmptyMember(t *testing.T) { checkSlowCheckpoint(t, true) }

func checkSlowCheckpoint(t *testing.T, isDiskEmpty bool) {
	c, leader, slow, _ := startWithSlowLink(t)
	slow.kill(false)
	if isDiskEmpty {
		slow.disk = vfs.NewCrashableMem()
	}
	for index := range 40 {
		leader.put(fmt.Sprint("key/", index%2), make([]byte, largeValueBytes))
		c.world.Run(time.Second)
	}
	slow.start()
	c.waitUntil("the end of the transfer", func() bool { return slow.replica.Counters().InstalledCheckpoints.Load() > 0 })
}

func TestSlowConnectionIsReplacedAgainAfterADelivery(t *testing.T) {
	c, leader, slow, fast := startWithSlowLink(t)
	fast.kill(false)
	leader.put("first", make([]byte, largeValueBytes))
	leader.put("second", nil)
	slow.throttle = nil
	startTime := c.world.Now()
	leader.put("third", make([]byte, largeValueBytes))
	if duration, slowDuration := c.world.Now()-startTime, largeValueBytes*throttledByteTime; duration >= slowDuration {
		t.Errorf("the commit took %s, expected less than the %s of the slow connection", duration, slowDuration)
	}
}

func TestSlowLinkIsClosedOnceNoBytesArrive(t *testing.T) {
	c, leader, slow, _ := startWithSlowLink(t)
	leader.put("key", make([]byte, largeValueBytes))
	c.world.Run(10 * time.Second)
	if (backpressureConn{throttle: slow.throttle}).QueuedBytes() < throttledPartBytes {
		t.Fatal("the transfer has ended, expected it to be in progress")
	}
	slow.throttle.isStalled = true
	previousCount := len(slow.throttle.conns)
	c.world.Run(2 * time.Second)
	if dialCount := len(slow.throttle.conns) - previousCount; dialCount != 1 {
		t.Errorf("the leader dialed %d connections in 2 s without progress, expected 1", dialCount)
	}
}

// The slow link is already on its second connection when commits stall, so it is not closed during the stall.
func TestLeaderCountsOpenSlowLinkAsFailed(t *testing.T) {
	c, leader, _, fast := startWithSlowLink(t)
	leader.put("key", make([]byte, largeValueBytes))
	c.world.Run(6 * time.Second)
	leader.dropBulkOutput(fast)
	fast.requireCommit(7 * time.Second)
}
