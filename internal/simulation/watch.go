package simulation

import (
	"errors"
	"time"

	"holloway.example/rootcast/internal/checker"
	"holloway.example/rootcast/internal/kv"
	"holloway.example/rootcast/internal/wire"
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
	l.addClient(l.runLeases)
}

func (l *load) runWatcher(c *client, mirror *checker.Mirror, sendsProbe bool) {
	current := l.newSession()
	current.mirror = mirror
	for !l.isStopped && !c.isClosed {
		if l.drawChance(16) {
			c.brokerIndex = l.random.IntN(len(l.brokers))
		}
		l.runCall(c, current, mirror.BuildRequest())
		if l.drawChance(8) {
			c.sleep(choose(l.random, 10*time.Millisecond, 100*time.Millisecond, time.Second))
		}
	}
	if !sendsProbe {
		return
	}
	probe := l.runCall(c, l.newSession(), l.workload.BuildWatchProbe())
	for deadline := l.world.Now() + healedCallTimeout; mirror.Snapshot.Version < probe.Token.Version && !c.isClosed; {
		if l.runCall(c, current, mirror.BuildRequest()); l.world.Now() > deadline {
			l.addFailure("a watcher is at version %d, %v after a change at version %d", mirror.Snapshot.Version, healedCallTimeout, probe.Token.Version)
			return
		}
	}
}

// runLeases ends only when its last lease has, so a lease that never expires makes the schedule time out.
func (l *load) runLeases(c *client) {
	script, current := checker.NewLeaseScript(l.newRandom()), l.newSession()
	for (!l.isStopped || !script.IsIdle()) && !c.isClosed {
		script.Learn(l.runCall(c, current, script.Next(l.isStopped)))
		c.sleep(l.world.DrawDuration(0, checker.LeaseCallInterval))
	}
}

func (c *client) renewLease(id kv.LeaseID) error {
	var reply wire.RenewReply
	err := c.runAttempts(func(conn *connection, timeout time.Duration) error {
		return conn.roundTrip(&wire.Renew{Timeout: timeout, Leases: []kv.LeaseID{id}}, &reply)
	})
	if err == nil && reply.TTLs[0] == 0 {
		return kv.ErrLeaseExpired
	}
	return err
}

// readBatch applies the next batch to the session's mirror. Unlike package client, it
// also reports an empty one, so that the checker sees progress that overtakes a change.
func (c *client) readBatch(request *checker.Request) (response checker.Response, err error) {
	mirror := c.session.mirror
	err = c.restartOnExpiry(requirement{}, func() (err error) {
		required := requirement{Freshness: wire.Freshness{Version: mirror.Snapshot.Version}}
		if !mirror.Snapshot.IsZero() {
			if response, err = c.pollChanges(mirror); !errors.Is(err, kv.ErrSnapshotExpired) {
				return err
			}
			c.schedule.coverage["watch resumed from the whole state"]++
			required.Version++
		}
		if mirror.Target.IsPrefix {
			response, err = c.listPrefix(request, required)
		} else {
			response, err = c.readKeys(request, required)
		}
		if err == nil {
			response = mirror.ApplyBatch(response.Token, true, response.Entries)
		}
		return err
	})
	return response, err
}

func (c *client) pollChanges(mirror *checker.Mirror) (checker.Response, error) {
	request := wire.Watch{Target: mirror.Target, Since: mirror.Snapshot.Version}
	var changes []kv.Entry
	for {
		var reply wire.WatchReply
		if err := c.runAttempts(func(conn *connection, timeout time.Duration) error {
			request.Timeout = timeout
			return conn.roundTrip(&request, &reply)
		}); err != nil {
			return checker.Response{}, err
		}
		if !reply.IsContinuous {
			c.schedule.coverage["watch compared snapshots"]++
		}
		for _, entry := range reply.Entries {
			value, err := c.readValue(entry.Key, entry.Item, reply.Version)
			if err != nil {
				return checker.Response{}, err
			}
			changes = append(changes, kv.Entry{Key: string(entry.Key), Value: value, Found: entry.Item.Exists(), ModifiedVersion: entry.Item.Version})
		}
		if request.Since, request.Until, request.Start = reply.Base, reply.Version, reply.Next; len(reply.Next) == 0 {
			return mirror.ApplyBatch(c.session.advance(reply.Version, false), false, changes), nil
		}
	}
}
