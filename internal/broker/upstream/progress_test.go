package upstream

import (
	"testing"
	"time"

	"holloway.example/rootcast/internal/server"
)

func TestLinkIsLateFromALateProbeUntilATimelyReply(t *testing.T) {
	var p requestProgress
	var now time.Duration
	for index, step := range []struct {
		latency                 time.Duration
		isProbe, isLateExpected bool
	}{
		{490 * time.Millisecond, true, false},
		{600 * time.Millisecond, false, false},
		{510 * time.Millisecond, true, true},
		{490 * time.Millisecond, true, true},
		{490 * time.Millisecond, false, true},
		{200 * time.Millisecond, true, false},
	} {
		id := uint64(index + 1)
		p.startWait(id, now)
		p.isProbing = step.isProbe
		for offset := 100 * time.Millisecond; offset < step.latency; offset += server.HeartbeatInterval {
			p.recordHeartbeat(now + offset)
		}
		now += step.latency
		if p.recordReply(id, id, 0, now); p.isLate() != step.isLateExpected {
			t.Errorf("isLate is %t after reply %d with latency %v, expected %t", p.isLate(), id, step.latency, step.isLateExpected)
		}
	}
}
