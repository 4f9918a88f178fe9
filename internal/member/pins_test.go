package member

import (
	"errors"
	"testing"
	"time"

	"holloway.example/rootcast/internal/member/peernet"
	"holloway.example/rootcast/internal/member/pinshare"
	"holloway.example/rootcast/internal/model/kv"
	"holloway.example/rootcast/internal/model/wire"
)

// renewPin keeps version pinned for duration, as a client would.
func (m *testMember) renewPin(version uint64, duration time.Duration) {
	m.cluster.t.Helper()
	for range duration / time.Second {
		_, err := m.replica.History().Pin(version, m.loop.Now())
		m.cluster.requireNoError(err)
		m.cluster.world.Run(time.Second)
	}
}

func (m *testMember) forwardFetch(message *wire.Fetch) (reply *pinshare.Reply, err error) {
	m.replica.ForwardFetch(message, kv.ErrSnapshotExpired, func(result *pinshare.Reply, cause error) { reply, err = result, cause })
	m.cluster.waitUntil("the fetch ends", func() bool { return reply != nil || err != nil })
	return reply, err
}

func TestAdoptedPinHasItsReader(t *testing.T) {
	const user = 1001
	c := startTestCluster(t, 1, 3)
	first := c.waitForLeader()
	held, released := first.put("key", []byte("held")), first.put("key", []byte("released"))
	_, heldErr := first.replica.History().PinForHolder(held, nil, user, first.loop.Now())
	_, releasedErr := first.replica.History().PinForRead(released, user+1, first.loop.Now())
	c.requireNoError(errors.Join(heldErr, releasedErr))
	c.world.Run(time.Second)
	for _, m := range c.listOthers(first) {
		if pins := m.replica.History().ListPins(m.loop.Now()); len(pins) != 2 || pins[0].Reader != user || pins[1].Reader != user+1 {
			t.Errorf("%s has the pins %+v, expected one each of the users %d and %d", m.name, pins, user, user+1)
		}
	}
}

func TestPinOutlivesItsMemberAndEndsWithItsRenewals(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	first := c.waitForLeader()
	others := c.listOthers(first)
	version := first.put("key", []byte("old"))
	first.put("key", []byte("new"))
	first.renewPin(version, 2*wire.PinDuration)
	first.cutPower()
	c.world.Run(wire.PinDuration / 2)
	first.start() // Its pings show that it has lost its readers.
	for _, m := range others {
		m.renewPin(version, 2*wire.PinDuration)
	}
	c.world.Run(wire.PinDuration)
	for _, m := range others {
		if _, isRetained := m.replica.History().Lookup(version); isRetained {
			t.Errorf("%s retains version %d for %s after the last renewal, expected its expiry", m.name, version, wire.PinDuration)
		}
	}
}

func TestPinOfACutOffMemberLastsForABoundedTime(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	leader := c.waitForLeader()
	holder, version := c.listOthers(leader)[0], leader.put("key", []byte("old"))
	leader.put("key", []byte("new"))
	c.world.Run(time.Second)
	holder.renewPin(version, time.Second)
	c.setIsolated(holder, true)
	holder.renewPin(version, pinshare.MaxSilentPinDuration)
	if _, isRetained := leader.replica.History().Lookup(version); !isRetained {
		t.Errorf("the leader has dropped version %d, which a cut-off member renews", version)
	}
	c.world.Run(wire.PinDuration)
	if _, isRetained := leader.replica.History().Lookup(version); isRetained {
		t.Errorf("the leader retains version %d, expected its expiry after %s of silence", version, pinshare.MaxSilentPinDuration)
	}
}

func TestRestartedMemberForwardsToAHolder(t *testing.T) {
	// The report that answers the first ping is lost if the holder still has a link to the previous process.
	// The member sends its second ping at the fifth tick at the latest, and a round trip takes less than a tick.
	const reportTimeout = 6 * DefaultTickInterval
	c := startTestCluster(t, 1, 3)
	leader := c.waitForLeader()
	restarted := c.listOthers(leader)[0]
	version := leader.put("key", []byte("old"))
	content, err := leader.replica.History().Pin(version, leader.loop.Now())
	c.requireNoError(err)
	unpinnedVersion := leader.put("key", []byte("new"))
	restarted.kill(false)
	restarted.start()
	startTime, isReported := c.world.Now(), false
	handleReport := restarted.replica.network.Handlers[peernet.FramePins]
	restarted.replica.network.Handlers[peernet.FramePins] = func(inbound *peernet.Inbound, body []byte) error {
		isReported = true
		return handleReport(inbound, body)
	}
	c.waitUntil("the member serves", func() bool { return restarted.health.IsServing })
	reportDeadline := c.world.Now() + 500*time.Millisecond
	for !isReported && c.world.Now()-startTime < reportTimeout {
		if _, err := restarted.forwardFetch(&wire.Fetch{Version: version}); !errors.Is(err, kv.ErrUnavailable) {
			c.requireNoError(err)
		}
		c.world.RunUntil(time.Millisecond, func() bool { return isReported })
	}
	if !isReported {
		t.Fatalf("no peer reported its pins within %s of the restart", reportTimeout)
	}

	// From the first report on, neither a fetch of nodes nor a pin needs a retry.
	fetch := &wire.Fetch{Version: version, Locators: []wire.Locator{{Hash: content.Root(), Key: []byte("key")}}}
	reply, err := restarted.forwardFetch(fetch)
	c.requireNoError(err)
	if reply.Pin.Root.Hash != content.Root() || len(reply.Fetch.Nodes) != 1 {
		t.Errorf("the reply has root %x and %d nodes, expected root %x and 1 node", reply.Pin.Root.Hash, len(reply.Fetch.Nodes), content.Root())
	}
	_, err = restarted.forwardFetch(&wire.Fetch{Version: version})
	c.requireNoError(err)
	requireFailure := func(message *wire.Fetch, expected error) {
		t.Helper()
		if _, err := restarted.forwardFetch(message); !errors.Is(err, expected) {
			t.Errorf("the fetch returned %v, expected %v", err, expected)
		}
	}
	c.world.Run(max(reportDeadline-c.world.Now(), 0)) // Every peer has reported its pins.
	requireFailure(&wire.Fetch{Version: unpinnedVersion}, kv.ErrSnapshotExpired)
	requireFailure(&wire.Fetch{Version: version, Locators: []wire.Locator{{Key: []byte("key")}}}, kv.ErrInvalidArgument)
	c.setIsolated(restarted, true)
	requireFailure(fetch, kv.ErrUnavailable)
	c.world.Run(wire.PinDuration / 2)
	requireFailure(fetch, kv.ErrUnavailable)
	c.world.Run(wire.PinDuration)
	requireFailure(fetch, kv.ErrSnapshotExpired)
}

func TestExpiryIsRetryableWhileAPausedPeerMayHaveThePin(t *testing.T) {
	for _, shouldRestart := range []bool{false, true} {
		c := startTestCluster(t, 1, 3)
		leader := c.waitForLeader()
		holder, asked := c.listOthers(leader)[0], c.listOthers(leader)[1]
		pin := &wire.Fetch{Version: leader.put("key", []byte("old"))}
		leader.put("key", []byte("new"))
		c.world.Run(time.Second)
		_, err := holder.replica.History().Pin(pin.Version, holder.loop.Now())
		c.requireNoError(err)
		holder.process.SetPaused(true)
		if shouldRestart {
			asked.kill(false)
			asked.start()
		}
		c.world.Run(3 * time.Second)
		if _, err := asked.forwardFetch(pin); !errors.Is(err, kv.ErrUnavailable) {
			t.Fatalf("with shouldRestart %t, the pin returned %v during the pause, expected %v", shouldRestart, err, kv.ErrUnavailable)
		}
		holder.process.SetPaused(false)
		for _, err = asked.forwardFetch(pin); errors.Is(err, kv.ErrUnavailable); _, err = asked.forwardFetch(pin) {
			c.world.Run(time.Millisecond)
		}
		c.requireNoError(err)

		holder.process.SetPaused(true)
		c.world.Run(wire.PinDuration)
		if _, err := asked.forwardFetch(&wire.Fetch{Version: pin.Version + 1}); !errors.Is(err, kv.ErrSnapshotExpired) {
			t.Errorf("an unpinned version returned %v after a pause of %s, expected %v", err, wire.PinDuration, kv.ErrSnapshotExpired)
		}
	}
}

func TestForwardedFetchDoesNotPromoteATransientPin(t *testing.T) {
	for _, wasReported := range []bool{false, true} {
		c := startTestCluster(t, 1, 3)
		holder := c.waitForLeader()
		version := holder.put("key", []byte("old"))
		holder.put("key", []byte("new"))
		if wasReported { // The last report outlasts the ordinary pin.
			holder.renewPin(version, time.Second)
		}
		for range wire.PinDuration/time.Second + 2 {
			_, err := holder.replica.History().PinTransiently(version, holder.loop.Now())
			c.requireNoError(err)
			c.world.Run(time.Second)
		}
		if _, err := c.listOthers(holder)[0].forwardFetch(&wire.Fetch{Version: version}); !errors.Is(err, kv.ErrSnapshotExpired) {
			t.Errorf("wasReported=%t: the fetch returned %v, expected %v", wasReported, err, kv.ErrSnapshotExpired)
		}
		if pins := holder.replica.History().ListPins(holder.loop.Now()); len(pins) > 0 {
			t.Errorf("wasReported=%t: the holder reports the pins %v, expected none", wasReported, pins)
		}
	}
}

func TestMembersShareTheVersionOfAFinishedRead(t *testing.T) {
	c := startTestCluster(t, 1, 3)
	holder := c.waitForLeader()
	version := holder.put("key", []byte("old"))
	holder.put("key", []byte("new"))
	_, err := holder.replica.History().PinForRead(version, 1001, holder.loop.Now())
	c.requireNoError(err)
	c.world.Run(wire.PinDuration - time.Second)
	for _, other := range c.listOthers(holder) {
		if _, isRetained := other.replica.History().Lookup(version); !isRetained {
			t.Errorf("a peer has not adopted version %d", version)
		}
		_, err := other.forwardFetch(&wire.Fetch{Version: version})
		c.requireNoError(err)
	}
	for _, m := range c.members {
		if pins := m.replica.History().ListPins(m.loop.Now()); len(pins) != 1 || pins[0].RequestedFor > 0 && !pins[0].IsReleased {
			t.Errorf("a member reports the pins %v, expected one that no reader holds", pins)
		}
	}
}
