package simulation

import (
	"time"

	"holloway.example/rootcast/internal/harness/checker"
)

const (
	// burstWriterCount exceeds a relay's least send window.
	burstWriterCount = 140
	wideReaderCount  = 6
	largeWriterCount = 2
	// maxLargeValueBytes takes a dozen fragments at the least congestion window.
	maxLargeValueBytes = 108 << 10
	// Bursts start at multiples of these, and all the clients of one use the same broker.
	commitBurstInterval = 2 * time.Second
	largeCommitInterval = 200 * time.Millisecond
	wideReadInterval    = 250 * time.Millisecond
)

// startBursts adds the clients that send bursts of commits and of wide reads.
func (l *load) startBursts() {
	// One burst overruns a small deduplication window, so its retries may end as unknown even in a healthy store.
	stopsAtHealing := l.settings.Limits.CommitRecordCount != 0
	for range burstWriterCount {
		l.addClient(func(c *client) { l.runBursts(c, commitBurstInterval, stopsAtHealing, l.workload.DrawCommit) })
	}
	for range wideReaderCount {
		l.addClient(func(c *client) { l.runBursts(c, wideReadInterval, false, l.workload.DrawWideRead) })
	}
}

// startLargeCommits adds the clients whose commits are staged.
func (l *load) startLargeCommits() {
	drawCommit := func() checker.Request { return l.workload.DrawLargeCommit(maxLargeValueBytes) }
	for range largeWriterCount {
		l.addClient(func(c *client) { l.runBursts(c, largeCommitInterval, false, drawCommit) })
	}
}

func (l *load) runBursts(c *client, interval time.Duration, stopsAtHealing bool, drawRequest func() checker.Request) {
	current := l.newSession(c)
	for {
		c.sleepBetweenCalls(interval - l.world.Now()%interval)
		if l.isStopped || c.isClosed || stopsAtHealing && l.faults.isStopped {
			return
		}
		c.preferBroker(int(l.world.Now() / interval))
		l.runCall(current, drawRequest())
	}
}
