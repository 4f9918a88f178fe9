package simulation

import (
	"time"

	"holloway.example/rootcast/internal/client/clientcore"
	"holloway.example/rootcast/internal/harness/checker"
	"holloway.example/rootcast/internal/model/kv"
)

// watcherCount clients watch. The first two have the same target, so that they share feeds at different versions.
const watcherCount = 3

// startWatchersAndLeases adds the clients that do not follow the workload.
func (l *load) startWatchersAndLeases() {
	for index := range watcherCount {
		mirrors := l.workload.NewMirrors()
		if index == watcherCount-1 {
			mirrors[0] = choose(l.random, mirrors...)
		}
		l.addClient(func(c *client) { l.runWatcher(c, mirrors[0], index == 0) })
	}
	l.addClient(func(c *client) { l.runLeases(c, false) })
}

func (l *load) runWatcher(c *client, mirror *checker.Mirror, commitsLastChange bool) {
	current := l.newSession(c)
	current.watch, current.mirror = current.NewWatch(mirror.Target, clientcore.Requirement{}, kv.Token{}), mirror
	for !l.isStopped && !c.isClosed {
		if l.drawChance(16) {
			c.preferBroker(l.random.IntN(len(l.brokers)))
		}
		l.runCall(current, mirror.BuildRequest())
		if l.drawChance(8) {
			c.sleepBetweenCalls(choose(l.random, 10*time.Millisecond, 100*time.Millisecond, time.Second))
		}
	}
	if !commitsLastChange {
		return
	}
	lastChange := l.runCall(l.newSession(c), l.workload.BuildFinalWatchedWrite())
	for deadline := l.world.Now() + healedCallTimeout; mirror.Snapshot.Version < lastChange.Token.Version && !c.isClosed; {
		// This error is final and takes no simulated time, so the deadline would never pass.
		if l.runCall(current, mirror.BuildRequest()).Code == kv.CodeWrongStore {
			l.addFailure("a watcher at version %d reached a broker of another store", mirror.Snapshot.Version)
			return
		}
		if l.world.Now() > deadline {
			l.addFailure("a watcher is at version %d, %v after a change at version %d", mirror.Snapshot.Version, healedCallTimeout, lastChange.Token.Version)
			return
		}
	}
}

// runLeases ends only when its last lease has, so a lease that never expires makes the schedule time out.
func (l *load) runLeases(c *client, usesMoves bool) {
	script, current := checker.NewLeaseScript(l.newRandom(), usesMoves), l.newSession(c)
	for (!l.isStopped || !script.IsIdle()) && !c.isClosed {
		script.Learn(l.runCall(current, script.Next(l.isStopped)))
		c.sleepBetweenCalls(l.world.DrawDuration(0, checker.LeaseCallInterval))
	}
}
