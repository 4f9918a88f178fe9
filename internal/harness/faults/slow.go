package faults

import (
	"context"
	"slices"
	"time"

	"holloway.example/rootcast/internal/cli/devcluster"
	"holloway.example/rootcast/internal/harness/checker"
	"holloway.example/rootcast/internal/platform/poll"
)

const (
	// slowOutputLatency is clearly slow on a busy machine, and far below the timeouts of links and elections.
	slowOutputLatency   = 80 * time.Millisecond
	largeCommitInterval = 40 * time.Millisecond
)

func (f *activeFault) isFromTarget(sender, _ string) bool { return sender == f.target.Name }

// disconnectSlowRelay makes the target refuse commits after they were hedged, and before the hedges are answered.
func (f *activeFault) disconnectSlowRelay(ctx context.Context) {
	isUplink := func(sender, receiver string) bool {
		return sender == f.target.Name && slices.Contains(f.target.Parents, receiver)
	}
	isOtherDownlink := func(sender, receiver string) bool {
		return sender != f.target.Name && slices.ContainsFunc(f.nodes, func(child *node) bool {
			return child.Name == receiver && child.Depth > f.target.Depth
		})
	}
	defer f.network.AddRule(&devcluster.Rule{Matches: isOtherDownlink, Latency: 2 * slowOutputLatency})()
	defer f.network.AddRule(&devcluster.Rule{Matches: isUplink, IsBlocked: true})()
	f.network.ResetConnections(isUplink)
	// Between the stalls, retries are refused at once, so none is in flight at its call's deadline.
	for endTime := time.Now().Add(f.Duration); ctx.Err() == nil && time.Now().Before(endTime); poll.Sleep(ctx, 2*slowOutputLatency) {
		unblock := f.network.AddRule(&devcluster.Rule{Matches: f.isFromTarget, IsBlocked: true})
		poll.Sleep(ctx, 3*slowOutputLatency/2)
		unblock()
	}
}

func (f *activeFault) sendLargeCommits(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, f.Duration)
	defer cancel()
	for l := f.load; ctx.Err() == nil; poll.Sleep(ctx, largeCommitInterval) {
		request := l.workload.DrawLargeCommit(checker.MaxLargeValueBytes)
		if operation := l.beginCall(l.allocateSessionID(), request, time.Second); operation != nil {
			l.executeCall(drawElement(f.random, l.allClients).NewSession(), operation)
		}
	}
}
