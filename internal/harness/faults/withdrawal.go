package faults

import (
	"context"
	"fmt"
	"sync"
	"time"

	"holloway.example/rootcast/client"
	"holloway.example/rootcast/internal/harness/checker"
	"holloway.example/rootcast/internal/platform/poll"
)

// abandonedWaitDuration is how long each call of abandonArrivals waits.
const abandonedWaitDuration = 500 * time.Millisecond

// abandonArrivals exercises checker.RuleBarrierWithdrawal on each broker of a healed cluster:
// rank 0 cancels its call, and rank 1 calls once that arrival must have been withdrawn.
func (l *Load) abandonArrivals(ctx context.Context) {
	var brokers sync.WaitGroup
	for index, direct := range l.directClients {
		brokers.Go(func() {
			name := fmt.Sprintf("%sabandoned/%d/%d", keyPrefix, l.config.Clock, index)
			l.abandonArrival(direct, checker.Barrier{Name: name, Rank: 0, Size: 2})
			poll.Sleep(ctx, checker.ComputeWithdrawalDelay(deadlineSlack))
			l.waitForCommit(ctx, l.config.RecoveryTimeout)
			// On the same broker, the hold of rank 1 would replace that of rank 0.
			l.abandonArrival(l.directClients[(index+1)%len(l.directClients)], checker.Barrier{Name: name, Rank: 1, Size: 2})
		})
	}
	brokers.Wait()
}

// abandonArrival cancels its call long before the deadline, at which a hold would expire without a withdrawal.
func (l *Load) abandonArrival(direct *client.Client, barrier checker.Barrier) {
	operation := l.recorder.Begin(l.allocateSessionID(), checker.Request{Kind: checker.KindBarrier, Barrier: barrier}, time.Minute)
	ctx, cancel := l.newCallContext(operation)
	defer cancel()
	defer time.AfterFunc(abandonedWaitDuration, cancel).Stop()
	l.recorder.Finish(operation, executeRequest(ctx, direct.NewSession(), operation.Request))
}
