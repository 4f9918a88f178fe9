package upstream

import (
	"testing"
	"time"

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
