package flow_test

import (
	"testing"
	"time"

	"holloway.example/rootcast/internal/flow"
)

func TestLargeCommitsMayDelaySmallOnesMoreThanACatchUp(t *testing.T) {
	const usualLatency, bytesPerMillisecond = 10 * time.Millisecond, 100_000
	for expectedLatency, requestBytes := range map[time.Duration]func(*flow.Credit, int, time.Duration) int{
		flow.AddMargin(usualLatency): (*flow.Credit).RequestBytes,
		3 * usualLatency:             (*flow.Credit).RequestStagedBytes,
	} {
		var credit flow.Credit
		latency := usualLatency
		for now := time.Hour; now < time.Hour+5*time.Second; now += latency {
			credit.ObserveProposal(now)
			credit.ObserveCommit(latency, now)
			requestBytes(&credit, flow.MaxCreditBytes, now)
			credit.RecordSent(credit.GetLimit(now))
			latency = usualLatency + time.Duration(credit.GetLimit(now))*time.Millisecond/bytesPerMillisecond
		}
		if latency < expectedLatency*4/5 || latency > expectedLatency*11/10 {
			t.Errorf("small commits take %v, expected about %v", latency, expectedLatency)
		}
	}
}
