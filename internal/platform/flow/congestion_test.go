package flow_test

import (
	"testing"
	"time"

	"holloway.example/rootcast/internal/platform/flow"
)

func TestLargeCommitsMayDelaySmallOnesMoreThanACatchUp(t *testing.T) {
	const usualLatency, bytesPerMillisecond = 10 * time.Millisecond, 100_000
	for expectedLatency, requestBytes := range map[time.Duration]func(*flow.CongestionWindow, int, time.Duration) int{
		flow.AddMargin(usualLatency): (*flow.CongestionWindow).RequestBytes,
		3 * usualLatency:             (*flow.CongestionWindow).RequestStagedBytes,
	} {
		var congestionWindow flow.CongestionWindow
		latency := usualLatency
		for now := time.Hour; now < time.Hour+5*time.Second; now += latency {
			congestionWindow.ObserveProposal(now)
			congestionWindow.ObserveCommit(latency, now)
			requestBytes(&congestionWindow, flow.MaxCongestionWindowBytes, now)
			congestionWindow.RecordSent(congestionWindow.GetLimit(now))
			latency = usualLatency + time.Duration(congestionWindow.GetLimit(now))*time.Millisecond/bytesPerMillisecond
		}
		if latency < expectedLatency*4/5 || latency > expectedLatency*11/10 {
			t.Errorf("small commits take %v, expected about %v", latency, expectedLatency)
		}
	}
}
