package upstream

import (
	"testing"
	"time"

	"holloway.example/rootcast/internal/model/wire"
	"holloway.example/rootcast/internal/platform/event"
	"holloway.example/rootcast/internal/platform/event/simulated"
	"holloway.example/rootcast/internal/platform/transport"
	"holloway.example/rootcast/internal/server"
)

func TestOnlyAProbeMeasuresTheLatencyOfALink(t *testing.T) {
	var p requestProgress
	var now time.Duration
	for index, step := range []struct {
		latency  time.Duration
		isProbe  bool
		expected time.Duration
	}{
		{490 * time.Millisecond, true, 490 * time.Millisecond},
		{600 * time.Millisecond, false, 490 * time.Millisecond},
		{510 * time.Millisecond, true, 510 * time.Millisecond},
		{490 * time.Millisecond, true, 490 * time.Millisecond},
		{400 * time.Millisecond, false, 490 * time.Millisecond},
		{200 * time.Millisecond, true, 200 * time.Millisecond},
	} {
		id := uint64(index + 1)
		p.startWait(id, now)
		p.isProbing = step.isProbe
		for offset := 100 * time.Millisecond; offset < step.latency; offset += server.HeartbeatInterval {
			p.recordHeartbeat(now + offset)
		}
		now += step.latency
		if p.recordReply(id, id, 0, now); p.getLatency() != step.expected {
			t.Errorf("getLatency returned %v after reply %d with latency %v, expected %v", p.getLatency(), id, step.latency, step.expected)
		}
	}
}

func TestTimelyReplyReplacesAProbe(t *testing.T) {
	const step = 10 * time.Millisecond
	for name, test := range map[string]struct {
		knownLatency, replyLatency, idleTime, limit time.Duration
		expectsProbe                                bool
	}{
		"timely reply": {0, lateLinkLatency/2 - step, linkProbeDelay - step, lateLinkLatency, false},
		"late reply":   {0, lateLinkLatency / 2, step, lateLinkLatency, true},
		"idle link":    {0, step, linkProbeDelay, lateLinkLatency, true},
		"comparison":   {0, step, step, lateLinkLatency / 2, true},
		"slow link":    {lateLinkLatency, step, step, lateLinkLatency, true},
	} {
		world := simulated.NewWorld(1)
		loop := world.NewProcess(event.Peer{Name: "relay"}).NewLoop()
		l := &Link{dialer: &dialer{loop: loop}, conn: discardingConn{}, calls: map[uint64]pendingCall{}}
		runAfter := func(delay time.Duration, action func()) {
			world.Run(delay)
			loop.Post(action)
			world.Run(time.Millisecond)
		}
		l.progress.latency = test.knownLatency
		runAfter(0, func() { Call(l, &wire.ReadIndex{}, func(*wire.ReadIndexReply, error) {}) })
		runAfter(test.replyLatency/2, func() { l.progress.recordHeartbeat(loop.TurnTime()) })
		runAfter(test.replyLatency/2, func() { l.progress.recordReply(l.lastID, l.lastID, 0, loop.TurnTime()) })
		runAfter(test.idleTime, func() { l.isSlowerThan(test.limit) })
		if hasProbed := l.lastID > 1; hasProbed != test.expectsProbe {
			t.Errorf("%s: hasProbed is %t, expected %t", name, hasProbed, test.expectsProbe)
		}
	}
}

func TestOnlyABulkLinkWaitsForThePeersInputBudget(t *testing.T) {
	for name, test := range map[string]struct {
		kind       linkKind
		frameBytes int
		expected   time.Duration
	}{
		"budgeted frame":                 {bulkLink, transport.MaxUnbudgetedFrameBytes + 1, inputBudgetTimeout},
		"unbudgeted frame":               {bulkLink, transport.MaxUnbudgetedFrameBytes, stalledProbeTimeout},
		"budgeted frame on a parentLink": {parentLink, transport.MaxUnbudgetedFrameBytes + 1, stalledProbeTimeout},
	} {
		loop := simulated.NewWorld(1).NewProcess(event.Peer{Name: "relay"}).NewLoop()
		l := &Link{dialer: &dialer{loop: loop}, kind: test.kind, conn: discardingConn{}, calls: map[uint64]pendingCall{}}
		p := &l.progress
		p.recordSentFrame(test.frameBytes)
		l.sendProbe()
		for !p.isStalled() {
			p.recordHeartbeat(p.updateTime + server.HeartbeatInterval)
		}
		if age := p.measureProbeAge(); age < test.expected || age >= test.expected+server.HeartbeatInterval {
			t.Errorf("%s: the link stalled at a probe age of %v, expected %v", name, age, test.expected)
		}
	}
}

type discardingConn struct{ event.Conn }

func (discardingConn) Send([]byte)      {}
func (discardingConn) QueuedBytes() int { return 0 }
